package org.skyshard.testing.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Data directories on ext4 images, which can fail as a disk does. They need the mount namespace of a {@link Sandbox}. */
final class Ext4Disks {
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
    private static final Duration UNMOUNT_TIMEOUT = Duration.ofSeconds(60);

    private Ext4Disks() {}

    /** The image is in memory, beside {@code directory}. */
    static void createDisk(Sandbox sandbox, Path directory) throws IOException {
        Path image = getImage(directory);
        sandbox.mountSmallDisk(image.getParent());
        Sandbox.runProgram(new ProcessBuilder("mkfs.ext4", "-q", "-m0", "-i8192", image.toString(), "690m"));
        mountImage(Files.createDirectories(directory));
        Files.delete(directory.resolve("lost+found"));
    }

    /** Aborts the journal, as ext4 does after a write error. Reads still succeed. */
    static void makeReadOnly(Path directory) throws IOException {
        Sandbox.runProgram(new ProcessBuilder("mount", "-o", "remount,abort", directory.toString()));
    }

    /** Makes every read and write fail with EIO. */
    static void failDisk(Path directory) throws IOException {
        if (!Files.exists(getImage(directory))) {
            throw new IOException("directory=" + directory + " is not a disk of createDisk");
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = callFunction(
                    "open", new MemoryLayout[] {ADDRESS, JAVA_INT}, arena.allocateFrom(directory.toString()), 0);
            int status = callFunction(
                    "ioctl",
                    new MemoryLayout[] {JAVA_INT, JAVA_LONG, ADDRESS},
                    descriptor,
                    EXT4_IOC_SHUTDOWN,
                    arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
            callFunction("close", new MemoryLayout[] {JAVA_INT}, descriptor);
            if (status != 0) {
                throw new IOException("EXT4_IOC_SHUTDOWN failed: directory=" + directory);
            }
        }
    }

    /** Ends either fault, and loses the writes that were not synced before it. No process may use {@code directory}. */
    static void remountDisk(Path directory) throws IOException {
        // The kernel closes a killed process's files after that process has stopped counting as alive.
        await().atMost(UNMOUNT_TIMEOUT)
                .ignoreException(IOException.class)
                .untilAsserted(() -> Sandbox.runProgram(new ProcessBuilder("umount", directory.toString())));
        mountImage(directory);
    }

    private static void mountImage(Path directory) throws IOException {
        Sandbox.runProgram(
                new ProcessBuilder("mount", "-o", "loop", getImage(directory).toString(), directory.toString()));
    }

    private static Path getImage(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".image").resolve("ext4");
    }

    @SuppressWarnings("restricted")
    private static int callFunction(String name, MemoryLayout[] parameters, Object... arguments) throws IOException {
        Linker linker = Linker.nativeLinker();
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters))
                    .invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IOException("cannot call " + name, failure);
        }
    }
}

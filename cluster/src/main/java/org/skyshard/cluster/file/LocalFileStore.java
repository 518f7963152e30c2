package org.skyshard.cluster.file;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;

/** {@link FileStore} in the directory {@code files} of a data directory; {@code tmp} holds uncommitted files. */
public final class LocalFileStore implements FileStore {
    private final Path root;
    private final Path temporaryDirectory;
    private final long reservedBytes;
    private final AtomicLong temporaryFileCount = new AtomicLong();

    /** Opens the store and discards the uncommitted files of an earlier process. */
    public LocalFileStore(Path dataDirectory, long reservedBytes) {
        Path absoluteDirectory = dataDirectory.toAbsolutePath().normalize();
        root = absoluteDirectory.resolve("files");
        temporaryDirectory = absoluteDirectory.resolve("tmp");
        this.reservedBytes = reservedBytes;
        try {
            Files.createDirectories(root);
            deleteTree(temporaryDirectory);
            Files.createDirectories(temporaryDirectory);
            syncPath(absoluteDirectory);
            syncPath(absoluteDirectory.resolve(".."));
        } catch (IOException failure) {
            throw convertFailure(root.toString(), failure);
        }
    }

    /** Forces a file's contents or a directory's entries to the disk. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Deletes a file or a directory tree, if it exists, tolerating concurrent deletions. */
    public static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path child : listEntries(path)) {
                deleteTree(child);
            }
        }
        Files.deleteIfExists(path);
    }

    /** Java has no exception type for ENOSPC and EDQUOT. */
    public static boolean isDiskFull(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return failure instanceof IOException
                && (message.contains("No space left") || message.contains("quota exceeded"));
    }

    /** Classifies an I/O error on the file {@code name}. */
    static SkyshardException convertFailure(String name, IOException failure) {
        if (failure instanceof NoSuchFileException) {
            return new SkyshardException(ErrorCode.CORRUPT_DATA, "file " + name + " is missing", failure);
        }
        return new SkyshardException(
                isDiskFull(failure) ? ErrorCode.RESOURCE_EXHAUSTED : ErrorCode.UNAVAILABLE,
                "I/O error on file " + name + ": " + failure,
                failure);
    }

    /** The empty name resolves to the root of the store. */
    @Override
    public Path resolvePath(String name) {
        Path path = root.resolve(name).normalize();
        if (!path.startsWith(root)) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "file name '" + name + "' is outside the file store");
        }
        return path;
    }

    @Override
    public boolean containsFile(String name) {
        return Files.isRegularFile(resolvePath(name));
    }

    @Override
    public PendingFile createFile(String name) {
        return createFile(name, IoClass.RESULT);
    }

    PendingFile createFile(String name, IoClass ioClass) {
        try {
            return new LocalPendingFile(name, resolvePath(name), createTemporaryPath(), ioClass);
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    @Override
    public FileInfo writeFile(String name, byte[] data) {
        try (PendingFile file = createFile(name)) {
            file.write(data);
            return file.commit();
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    @Override
    public Path createTemporaryPath() {
        return temporaryDirectory.resolve(Long.toString(temporaryFileCount.incrementAndGet()));
    }

    @Override
    public FileInfo commitFile(Path temporaryPath, String name) {
        try {
            FileInfo file = readFileInfo(name, temporaryPath, IoClass.RESULT, _ -> {});
            syncPath(temporaryPath);
            moveDurably(temporaryPath, resolvePath(name));
            return file;
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    @Override
    public FileInfo computeFileInfo(String name) {
        try {
            return readFileInfo(name, resolvePath(name), IoClass.RESULT, _ -> {});
        } catch (IOException failure) {
            throw convertFailure(name, failure);
        }
    }

    /** Returns whether the file exists with the expected size. */
    public boolean hasExpectedSize(FileInfo expected) {
        try {
            return Files.size(resolvePath(expected.name())) == expected.sizeBytes();
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns whether the file is readable and has the expected checksum; {@code throttle} receives each read's size. */
    public boolean isIntact(FileInfo expected, IoClass ioClass, IntConsumer throttle) {
        try {
            return hasExpectedSize(expected)
                    && readFileInfo(expected.name(), resolvePath(expected.name()), ioClass, throttle)
                            .equals(expected);
        } catch (IOException _) {
            return false;
        }
    }

    /** Makes files durable that were written in place, and their directories. */
    public void syncFiles(Collection<FileInfo> files) {
        Set<Path> paths = new LinkedHashSet<>();
        for (FileInfo file : files) {
            for (Path path = resolvePath(file.name()); path != null && path.startsWith(root); path = path.getParent()) {
                paths.add(path);
            }
        }
        for (Path path : paths) {
            try {
                syncPath(path);
            } catch (IOException failure) {
                throw convertFailure(root.relativize(path).toString(), failure);
            }
        }
    }

    @Override
    public List<String> listDirectory(String directory) {
        try {
            return listEntries(resolvePath(directory)).stream()
                    .map(path -> path.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (IOException failure) {
            throw convertFailure(directory, failure);
        }
    }

    @Override
    public void deleteByPrefix(String prefix) {
        Path path = resolvePath(prefix);
        if (path.equals(root)) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "prefix '" + prefix + "' names the whole file store");
        }
        try {
            deleteTree(path);
        } catch (IOException failure) {
            throw convertFailure(prefix, failure);
        }
    }

    @Override
    public long getAvailableBytes() {
        return Math.max(0, root.toFile().getUsableSpace() - reservedBytes);
    }

    private static List<Path> listEntries(Path directory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            return ImmutableList.copyOf(entries);
        } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
        }
    }

    private static FileInfo readFileInfo(String name, Path path, IoClass ioClass, IntConsumer throttle)
            throws IOException {
        try (InputStream input = DiskFiles.newInputStream(path, ioClass)) {
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[Math.clamp(Files.size(path), 1, FileBlocks.BLOCK_BYTES)];
            long sizeBytes = 0;
            for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
                checksum.update(buffer, 0, count);
                sizeBytes += count;
                throttle.accept(count);
            }
            return new FileInfo(name, sizeBytes, (int) checksum.getValue());
        }
    }

    private void moveDurably(Path source, Path destination) throws IOException {
        Files.createDirectories(destination.getParent());
        Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
        // Every ancestor is synced, because a concurrent writer may have created one without having synced it yet.
        for (Path directory = destination.getParent();
                directory != null && directory.startsWith(root);
                directory = directory.getParent()) {
            syncPath(directory);
        }
    }

    private final class LocalPendingFile extends PendingFile {
        private final String name;
        private final Path destination;
        private final Path temporaryPath;
        private final FileChannel channel;
        private final CRC32C checksum = new CRC32C();

        /** After a failed write the file has a gap, so it must not be committed. */
        private boolean writeFailed;

        LocalPendingFile(String name, Path destination, Path temporaryPath, IoClass ioClass) throws IOException {
            this.name = name;
            this.destination = destination;
            this.temporaryPath = temporaryPath;
            channel = DiskFiles.openChannel(
                    temporaryPath, ioClass, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] data, int offset, int length) {
            checksum.update(data, offset, length);
            try {
                // Bounded writes, because the channel allocates a direct buffer of each write's size.
                for (int written = 0; written < length; ) {
                    written += channel.write(ByteBuffer.wrap(
                            data, offset + written, Math.min(length - written, FileBlocks.BLOCK_BYTES)));
                }
            } catch (IOException failure) {
                writeFailed = true;
                throw convertFailure(name, failure);
            }
        }

        @Override
        public FileInfo commit() {
            if (writeFailed) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "cannot commit file " + name + " after a failed write");
            }
            try {
                FileInfo file = new FileInfo(name, channel.size(), (int) checksum.getValue());
                channel.force(true);
                channel.close();
                moveDurably(temporaryPath, destination);
                return file;
            } catch (IOException failure) {
                throw convertFailure(name, failure);
            }
        }

        @Override
        public void close() {
            try {
                channel.close();
                Files.deleteIfExists(temporaryPath);
            } catch (IOException failure) {
                throw convertFailure(name, failure);
            }
        }
    }
}

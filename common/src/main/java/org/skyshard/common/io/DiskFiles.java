package org.skyshard.common.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;

/** Opens files whose reads and writes pass through their disk's {@link IoScheduler}. */
public final class DiskFiles {
    /** Bypasses the page cache. */
    public static final OpenOption DIRECT = findDirectOption();

    private DiskFiles() {}

    /** As {@link FileChannel#open(Path, OpenOption...)}. */
    public static ScheduledChannel openChannel(Path path, IoClass ioClass, OpenOption... options) throws IOException {
        boolean isWritable = List.of(options).contains(WRITE);
        FileChannel channel = isWritable
                ? executeWrite(ioClass, path, () -> FileChannel.open(path, options))
                : LoadCalls.executeCall(ioClass, path, () -> FileChannel.open(path, options));
        try {
            return new ScheduledChannel(
                    channel,
                    path,
                    IoScheduler.findScheduler(path.toAbsolutePath().resolveSibling(".")),
                    ioClass,
                    List.of(options).contains(DIRECT),
                    isWritable);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** A load finds its own hung calls. */
    static <T> T executeWrite(IoClass ioClass, Path path, LoadCalls.Call<T> call) throws IOException {
        return ioClass == IoClass.LOAD ? LoadCalls.executeCall(ioClass, path, call) : HungDisks.executeCall(path, call);
    }

    /** Opens a file for reads that bypass the page cache. Offsets, lengths and addresses must be multiples of 4,096. */
    public static ScheduledChannel openDirectChannel(Path path, IoClass ioClass) throws IOException {
        return openChannel(path, ioClass, READ, DIRECT);
    }

    public static InputStream newInputStream(Path path, IoClass ioClass) throws IOException {
        return Channels.newInputStream(openChannel(path, ioClass, READ));
    }

    /** Creates or truncates the file. */
    public static OutputStream newOutputStream(Path path, IoClass ioClass) throws IOException {
        return Channels.newOutputStream(openChannel(path, ioClass, CREATE, TRUNCATE_EXISTING, WRITE));
    }

    /** The JDK exports this option, but a direct reference causes a javac warning that cannot be suppressed. */
    private static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the JDK has no ExtendedOpenOption.DIRECT", e);
        }
    }
}

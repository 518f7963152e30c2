package org.skyshard.ingest.reader.input;

import dev.hardwood.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.exchange.task.ExecutionThreads;

/**
 * A mapped Parquet file whose ranges are first read into the page cache through the disk's scheduler. The decoder would
 * otherwise fault them in at full priority, and on the carriers of the virtual threads that also serve lookups.
 */
public final class ScheduledInputFile implements InputFile {
    private static final ExecutorService READ_EXECUTOR = ExecutionThreads.createBulkPool("parquet-read", 16);
    private static final ThreadLocal<ByteBuffer> READ_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(512 << 10));

    private final InputFile mapped;
    private final Path path;

    public ScheduledInputFile(Path path) {
        mapped = InputFile.of(path);
        this.path = path;
    }

    @Override
    public void open() throws IOException {
        mapped.open();
    }

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
        ByteBuffer range = mapped.readRange(offset, length);
        try {
            return READ_EXECUTOR
                    .submit(() -> {
                        ByteBuffer buffer = READ_BUFFER.get();
                        try (FileChannel channel = DiskFiles.openChannel(path, IoClass.LOAD, StandardOpenOption.READ)) {
                            for (long done = 0; done < length; done += buffer.capacity()) {
                                channel.read(
                                        buffer.clear().limit((int) Math.min(buffer.capacity(), length - done)),
                                        offset + done);
                            }
                        }
                        return range;
                    })
                    .get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException e) {
            throw Concurrency.restoreInterrupt(e);
        }
    }

    @Override
    public long length() throws IOException {
        return mapped.length();
    }

    @Override
    public String name() {
        return mapped.name();
    }

    @Override
    public void close() throws IOException {
        mapped.close();
    }
}

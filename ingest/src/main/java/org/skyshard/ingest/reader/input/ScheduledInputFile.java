package org.skyshard.ingest.reader.input;

import dev.hardwood.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.exchange.task.ExecutionThreads;

/**
 * A Parquet file whose ranges are copied to the heap through the disk's scheduler, and not on the carriers of the virtual
 * threads that also serve lookups. It is not mapped, because a truncated mapping ends the process in a native decompressor.
 */
public final class ScheduledInputFile implements InputFile {
    private static final ExecutorService READ_EXECUTOR = ExecutionThreads.createBulkPool("parquet-read", 16);

    /** Each thread keeps a direct buffer as large as its largest read. */
    private static final int MAXIMUM_READ_BYTES = 512 << 10;

    private final Path path;
    private final long length;

    public ScheduledInputFile(Path path) throws IOException {
        this.path = path;
        length = Files.size(path);
    }

    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int byteCount) throws IOException {
        if (offset < 0 || byteCount < 0 || byteCount > length - offset) {
            throw new EOFException();
        }
        try {
            return READ_EXECUTOR.submit(() -> copyRange(offset, byteCount)).get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException e) {
            throw Concurrency.restoreInterrupt(e);
        }
    }

    private ByteBuffer copyRange(long offset, int byteCount) throws IOException {
        ByteBuffer range = ByteBuffer.allocate(byteCount);
        if (path instanceof S3Path object) {
            object.readRange(offset, range);
            return range.flip();
        }
        try (FileChannel channel = DiskFiles.openChannel(path, IoClass.LOAD, StandardOpenOption.READ)) {
            while (range.position() < byteCount) {
                range.limit(range.position() + Math.min(MAXIMUM_READ_BYTES, byteCount - range.position()));
                if (channel.read(range, offset + range.position()) < 0) {
                    throw new EOFException();
                }
            }
        }
        return range.flip();
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public String name() {
        return String.valueOf(path.getFileName());
    }

    @Override
    public void close() {}
}

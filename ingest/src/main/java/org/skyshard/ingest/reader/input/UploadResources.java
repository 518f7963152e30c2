package org.skyshard.ingest.reader.input;

import java.nio.file.Path;
import java.util.UUID;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.MemoryBudget;

/** Lets the decoders of uploads split large Parquet pages in temporary files of {@code directory}. Thread-safe. */
public record UploadResources(Path directory) implements ExecutionContext {
    /** A coordinator deletes files with Jetty's prefix when it starts. */
    private static final String FILE_PREFIX = "MultiPart-pages-";

    /** Several uploads are decoded at once, and their pages are not part of their reservations. */
    private static final long DECODER_BYTES = 32 << 20;

    @Override
    public MemoryBudget getMemory() {
        return new MemoryBudget(DECODER_BYTES, null);
    }

    @Override
    public Path createSpillFile() {
        return directory.resolve(FILE_PREFIX + UUID.randomUUID());
    }

    @Override
    public void reserveDisk(long bytes) {
        if (directory.toFile().getUsableSpace() <= bytes) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "the disk lacks " + bytes + " bytes to split a large Parquet page of an upload");
        }
    }

    @Override
    public void checkCancelled() {
        if (Thread.currentThread().isInterrupted()) {
            throw new SkyshardException(ErrorCode.CANCELLED, "the upload was cancelled");
        }
    }

    @Override
    public TableData getTable(String table) {
        throw new UnsupportedOperationException("an upload has no tables");
    }

    @Override
    public BatchSource openInput(int stageId, int partition) {
        throw new UnsupportedOperationException("an upload has no stages");
    }
}

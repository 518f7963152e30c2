package org.skyshard.ingest.reader;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.column.GeometryValues;
import org.skyshard.ingest.reader.frame.FrameDeclarations;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/** Reads a whole file into memory, for one thread at a time. Attempts with more memory reuse the first one's inspection. */
public final class TableDecoder {
    private final TableFile file;
    private @Nullable FileLayout layout;
    private long byteCount;
    private long rowCount;

    public TableDecoder(TableFile file) {
        this.file = file;
    }

    /** Returns null if the decoded size exceeds {@code availableBytes}. Interrupting the thread cancels it. */
    public TableFiles.@Nullable Table tryReadTable(long availableBytes) {
        List<Batch> batches = new ArrayList<>();
        byteCount = 0;
        rowCount = 0;
        try {
            TableFormat format = FormatDetector.detectFormat(file);
            List<ColumnSchema> columns = new ArrayList<>(FrameDeclarations.removeConfirmedDefaults(
                    format.readWholeFile(file, () -> inspectOnce(format), batch -> {
                        rowCount += batch.rowCount();
                        file.limits().checkRowCount(rowCount);
                        byteCount += Batches.getByteSize(batch);
                        if (byteCount > availableBytes || Thread.currentThread().isInterrupted()) {
                            throw new CancellationException();
                        }
                        batches.add(batch);
                    })));
            GeometryValues.resolveColumns(columns, batches, file);
            return new TableFiles.Table(columns, batches);
        } catch (IOException | RuntimeException e) {
            if (byteCount > availableBytes) {
                return null;
            }
            throw TableFiles.describeFailure(file, e);
        }
    }

    private FileLayout inspectOnce(TableFormat format) {
        if (layout == null) {
            try {
                layout = format.inspect(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return layout;
    }
}

package org.skyshard.tap.format;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.util.List;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.parquet.RowGroupEncoder;

/** Writes Parquet, with the release and the query status in the file's key-value metadata. */
final class ParquetEncoder implements ResultEncoder {
    private final List<ColumnSchema> columns;
    private final ParquetWriter writer;

    ParquetEncoder(QueryResult result, OutputBuffer output) throws IOException {
        columns = result.getColumns();
        writer = new ParquetWriter(
                output,
                result.getColumns(),
                ImmutableMap.of(
                        "skyshard.release",
                        result.getRelease(),
                        "skyshard.query_status",
                        result.isOverflow() ? "OVERFLOW" : "OK"));
    }

    /** Returns the size of a row group before encoding. A download's buffers grow with it, and its footer with their number. */
    static int chooseSegmentBytes(QueryResult result) {
        long estimatedBytes = result.getRowCount() * result.getColumns().size() * Float.BYTES;
        return Math.clamp(estimatedBytes / 2000, 3 << 20, 32 << 20);
    }

    @Override
    public SegmentEncoder createSegmentEncoder() {
        RowGroupEncoder rowGroup = new RowGroupEncoder(columns, ParquetWriter.Layout.RESULT.pageRowCount());
        return new SegmentEncoder() {
            @Override
            public void encodeRows(List<Batch> batches) throws IOException {
                rowGroup.encodeRows(batches);
            }

            @Override
            public void appendRows() throws IOException {
                writer.appendRowGroup(rowGroup);
            }
        };
    }

    @Override
    public void encodeTrailer() throws IOException {
        writer.finish();
    }
}

package org.skyshard.tap.format;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.storage.parquet.ParquetWriter;

/** Writes Parquet, with the release and the query status in the file's key-value metadata. */
final class ParquetEncoder implements ResultEncoder {
    private final ParquetWriter writer;

    ParquetEncoder(QueryResult result, OutputBuffer output) throws IOException {
        writer = new ParquetWriter(
                output,
                result.getColumns(),
                ImmutableMap.of(
                        "skyshard.release",
                        result.getRelease(),
                        "skyshard.query_status",
                        result.isOverflow() ? "OVERFLOW" : "OK"),
                chooseLayout(result));
    }

    /** Returns the bytes of a download's buffers: the row group's builder, two steps of rows and two of output. */
    static long estimateMemory(QueryResult result) {
        return 8L * chooseLayout(result).rowGroupBytes();
    }

    /** A download's buffers grow with the size of its row groups, and its footer with their number. */
    private static ParquetWriter.Layout chooseLayout(QueryResult result) {
        long estimatedBytes = result.getRowCount() * result.getColumns().size() * Float.BYTES;
        return new ParquetWriter.Layout(
                ParquetWriter.Layout.RESULT.pageRowCount(),
                Math.clamp(estimatedBytes / 2000, 4 << 20, 32 << 20),
                false);
    }

    @Override
    public void encodeBatch(Batch batch) throws IOException {
        writer.write(batch);
    }

    @Override
    public void encodeTrailer() throws IOException {
        writer.finish();
    }
}

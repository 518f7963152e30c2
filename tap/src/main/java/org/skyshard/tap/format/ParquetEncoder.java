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

    /** A download holds about five row groups in memory, and its footer grows with their number: this balances both. */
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

package org.skyshard.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;

class LongTextBufferTest {
    private static final int BUFFER_BYTES = 16 << 20;
    private static final int TEXT_BYTES = 100_000;

    /** The heap of a load's unit is sized for one nominal buffer and its growth. */
    @Test
    void writesLongTextsBeforeTheyTakeTwiceTheNominalBuffer() throws IOException {
        CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream());
        ParquetWriter writer = new ParquetWriter(
                output,
                List.of(new ColumnSchema("t", DataType.VARCHAR)),
                Map.of(),
                new ParquetWriter.Layout(1024, BUFFER_BYTES, true));

        for (int row = 0; row < 2 * BUFFER_BYTES / TEXT_BYTES; row++) {
            ColumnBuilder texts = ColumnBuilder.create(DataType.VARCHAR);
            texts.appendObject(row + "x".repeat(TEXT_BYTES));
            writer.write(new Batch(1, List.of(texts.build())));
        }

        assertThat(output.getCount()).isPositive();
    }
}

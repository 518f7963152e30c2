package org.skyshard.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;

class RowGroupEncoderTest {
    private static final List<DataType> TYPES = List.of(
            DataType.VARCHAR, DataType.BIGINT, DataType.INTEGER, DataType.REAL, DataType.BOOLEAN, DataType.VARCHAR);
    private static final List<ColumnSchema> COLUMNS = IntStream.range(0, TYPES.size())
            .mapToObj(index -> new ColumnSchema("c" + index, TYPES.get(index)))
            .toList();

    /** A download is resumed by encoding it again, with any assignment of row groups to encoders. */
    @Test
    void writesTheSameBytesWhateverItEncodedBefore() throws IOException {
        Random random = new Random(1);
        RowGroupEncoder reused = new RowGroupEncoder(COLUMNS, 1024);
        for (int group = 0; group < 60; group++) {
            int distinctCount = new int[] {3, 200, 900, 5000}[random.nextInt(4)];
            List<Batch> batches = Stream.generate(() -> createBatch(random, distinctCount))
                    .limit(1 + random.nextInt(4))
                    .toList();
            assertThat(writeFile(reused, batches))
                    .as("group=%d", group)
                    .isEqualTo(writeFile(new RowGroupEncoder(COLUMNS, 1024), batches));
        }
    }

    private static Batch createBatch(Random random, int distinctCount) {
        BatchBuilder builder = new BatchBuilder(TYPES);
        for (int row = random.nextInt(4000); row >= 0; row--) {
            int value = random.nextInt(distinctCount) + distinctCount * 10;
            Object[] values = {
                "a" + value, (long) value * value, value, (float) value, value % 2 == 0, "b" + value % 100
            };
            values[random.nextInt(values.length)] = null;
            builder.appendObjects(values);
        }
        return builder.build();
    }

    private static byte[] writeFile(RowGroupEncoder encoder, List<Batch> batches) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(file, COLUMNS, Map.of());
        encoder.encodeRows(batches);
        writer.appendRowGroup(encoder);
        writer.finish();
        return file.toByteArray();
    }
}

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 14, 15, 16, 130})
    void assemblesTheSameFileAsTheWriterFromColumnRanges(int rowGroupCount) throws IOException {
        List<DataType> types = TYPES.subList(1, 5);
        List<ColumnSchema> columns = COLUMNS.subList(1, 5);
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        ByteArrayOutputStream actual = new ByteArrayOutputStream();
        ParquetWriter writer =
                new ParquetWriter(expected, columns, Map.of("key", "value"), new ParquetWriter.Layout(64, 1, false));
        ParquetAssembler assembler = new ParquetAssembler(actual, columns, Map.of("key", "value"));
        RowGroupEncoder encoder = new RowGroupEncoder(columns, 64);
        Random random = new Random(rowGroupCount);
        for (int group = 0; group < rowGroupCount; group++) {
            BatchBuilder rows = new BatchBuilder(types);
            while (rows.getRowCount() < 64) {
                rows.appendObjects(random.nextLong(), random.nextInt(3), random.nextFloat(), random.nextBoolean());
            }
            writer.write(rows.getBatch());
            int splitColumn = random.nextInt(1, columns.size());
            encoder.encodeColumns(List.of(rows.getBatch()), 0, splitColumn);
            assembler.appendColumns(encoder);
            encoder.encodeColumns(List.of(rows.getBatch()), splitColumn, columns.size());
            assembler.appendColumns(encoder);
        }
        writer.finish();
        assembler.serializeFooter().writeTo(actual);
        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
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
        ParquetAssembler assembler = new ParquetAssembler(file, COLUMNS, Map.of());
        encoder.encodeColumns(batches, 0, COLUMNS.size());
        assembler.appendColumns(encoder);
        assembler.serializeFooter().writeTo(file);
        return file.toByteArray();
    }
}

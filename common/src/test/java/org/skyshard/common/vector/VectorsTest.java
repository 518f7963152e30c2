package org.skyshard.common.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;

class VectorsTest {
    private static final List<DataType> TYPES = List.of(DataType.values());
    private static final List<Object> NULL_ROW = Collections.nCopies(TYPES.size(), null);

    @Test
    void copiesMatchJavaRows() {
        Random random = new Random(1);
        BatchBuilder builder = new BatchBuilder(TYPES);
        for (int iteration = 0; iteration < 60; iteration++) {
            List<List<Object>> expected = new ArrayList<>();
            for (int step = 0; step < 6; step++) {
                List<List<Object>> rows = createRows(random, 1 + random.nextInt(600));
                Batch source = Batches.fromRows(TYPES, rows);
                int firstRow = random.nextInt(rows.size());
                int count = random.nextInt(rows.size() - firstRow + 1);
                int[] indexes =
                        random.ints(count + 3, -random.nextInt(2), rows.size()).toArray();
                List<List<Object>> gathered = Arrays.stream(indexes, 3, count + 3)
                        .mapToObj(row -> row < 0 ? NULL_ROW : rows.get(row))
                        .toList();
                assertThat(Batches.toRows(Batches.gather(source, indexes, 3, count)))
                        .isEqualTo(gathered);
                assertThat(Batches.toRows(Batches.slice(source, firstRow, count)))
                        .isEqualTo(rows.subList(firstRow, firstRow + count));
                builder.appendRange(source, firstRow, count);
                builder.appendRows(source, indexes, 3, count);
                builder.appendRow(source, firstRow);
                expected.addAll(rows.subList(firstRow, firstRow + count));
                expected.addAll(gathered);
                expected.add(rows.get(firstRow));
            }
            Batch batch = random.nextBoolean() ? builder.getBatch() : builder.build();
            assertThat(Batches.toRows(batch)).isEqualTo(expected);
            assertThat(Batches.toRows(BatchCodec.decode(BatchCodec.encode(batch))))
                    .isEqualTo(expected);
            builder.clear();
        }
    }

    @Test
    void deduplicatesLowCardinalityStrings() {
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        for (int row = 0; row < 10_000; row++) {
            builder.appendObject("band" + row % 60);
        }
        assertThat(((BytesColumn) builder.build()).dictionary().size()).isEqualTo(60);
    }

    @Test
    void decodesConsecutiveAndEmptyBatches() {
        byte[] first = BatchCodec.encode(new BatchBuilder(TYPES).build());
        byte[] second = BatchCodec.encode(new Batch(7, List.of()));
        ByteBuffer buffer = ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .flip();
        assertThat(BatchCodec.decode(buffer).columns()).hasSize(TYPES.size());
        assertThat(BatchCodec.decode(buffer).rowCount()).isEqualTo(7);
        assertThat(buffer.hasRemaining()).isFalse();
    }

    @Test
    void rejectsTruncatedBatch() {
        byte[] bytes = BatchCodec.encode(Batches.fromRows(TYPES, createRows(new Random(2), 10)));
        assertThatThrownBy(() -> BatchCodec.decode(Arrays.copyOf(bytes, bytes.length - 1)))
                .isInstanceOf(SkyshardException.class)
                .hasMessageContaining("truncated");
    }

    private static List<List<Object>> createRows(Random random, int rowCount) {
        int nullPercent = random.nextBoolean() ? 0 : 20;
        int cardinality = random.nextBoolean() ? 5 : 100_000;
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            rows.add(TYPES.stream()
                    .map(type -> random.nextInt(100) < nullPercent ? null : createValue(random, type, cardinality))
                    .toList());
        }
        return rows;
    }

    private static Object createValue(Random random, DataType type, int cardinality) {
        return switch (type) {
            case BOOLEAN -> random.nextBoolean();
            case SMALLINT, INTEGER -> random.nextInt(30_000);
            case BIGINT, TIMESTAMP -> random.nextLong();
            case REAL -> random.nextFloat();
            case DOUBLE -> random.nextGaussian();
            case DECIMAL -> new BigInteger(120, random).subtract(BigInteger.TWO.pow(119));
            default -> ("é" + random.nextInt(cardinality)).repeat(random.nextInt(3) * 9);
        };
    }
}

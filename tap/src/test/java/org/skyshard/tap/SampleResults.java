package org.skyshard.tap;

import static org.skyshard.common.DataType.BIGINT;
import static org.skyshard.common.DataType.BOOLEAN;
import static org.skyshard.common.DataType.DOUBLE;
import static org.skyshard.common.DataType.INTEGER;
import static org.skyshard.common.DataType.REAL;
import static org.skyshard.common.DataType.SMALLINT;
import static org.skyshard.common.DataType.VARCHAR;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;

final class SampleResults {
    static final List<DataType> TYPES =
            List.of(BIGINT, INTEGER, SMALLINT, DOUBLE, REAL, BOOLEAN, VARCHAR, DOUBLE, VARCHAR, INTEGER);
    private static final List<String> TEXTS =
            List.of("star", "a,b", "say \"hi\"", "<b>&amp;</b>", "tab\there", "two\nlines", "]]>");

    private SampleResults() {}

    static FakeResult createSingleColumn(DataType type, Object... values) {
        BatchBuilder builder = new BatchBuilder(List.of(type));
        for (Object value : values) {
            builder.appendObjects(new Object[] {value});
        }
        return new FakeResult(List.of(new ColumnSchema("x", type)), List.of(builder.build()));
    }

    /** Returns batches of uneven sizes, with NULLs and extreme values in every column. */
    static FakeResult createRandom(int rowCount, long seed) {
        Random random = new Random(seed);
        List<Batch> batches = new ArrayList<>();
        BatchBuilder builder = new BatchBuilder(TYPES);
        for (int row = 0; row < rowCount; row++) {
            builder.appendObjects(TYPES.stream()
                    .map(type -> random.nextInt(10) == 0 ? null : createValue(type, random))
                    .toArray());
            if (random.nextInt(700) == 0) {
                batches.add(builder.build());
            }
        }
        batches.add(builder.build());
        List<ColumnSchema> columns = new ArrayList<>();
        TYPES.forEach(type -> columns.add(new ColumnSchema("c" + columns.size(), type, "deg", "", "a < b")));
        return new FakeResult(columns, batches);
    }

    /** Appends, for the first columns of a random result, an array of up to three of the values from each row on. */
    static FakeResult appendArrays(FakeResult result, int columnCount) {
        List<ColumnSchema> columns = new ArrayList<>(result.columns());
        TYPES.subList(0, columnCount)
                .forEach(type -> columns.add(new ColumnSchema("c" + columns.size(), type.getArrayType())));
        List<Batch> batches = new ArrayList<>();
        for (Batch batch : result.batches()) {
            List<ColumnVector> vectors = new ArrayList<>(batch.columns());
            for (int column = 0; column < columnCount; column++) {
                ArrayEncoder arrays = new ArrayEncoder(TYPES.get(column).getArrayType());
                for (int row = 0; row < batch.rowCount(); row++) {
                    arrays.appendElements(batch.getColumn(column), row, Math.min(batch.rowCount(), row + row % 4));
                    arrays.finishArray();
                }
                vectors.add(arrays.getVector());
            }
            batches.add(new Batch(batch.rowCount(), vectors));
        }
        return new FakeResult(columns, batches);
    }

    static List<List<Object>> getRows(List<Batch> batches) {
        return batches.stream().flatMap(batch -> Batches.toRows(batch).stream()).toList();
    }

    private static Object createValue(DataType type, Random random) {
        boolean extreme = random.nextInt(50) == 0;
        return switch (type) {
            case BIGINT -> extreme ? Long.MIN_VALUE : random.nextLong();
            case INTEGER -> extreme ? Integer.MIN_VALUE : random.nextInt();
            case SMALLINT -> extreme ? Short.MIN_VALUE + random.nextInt(64) : random.nextInt(-500, 500);
            case DOUBLE ->
                extreme ? Double.NEGATIVE_INFINITY : Math.scalb(random.nextGaussian(), random.nextInt(-60, 60));
            case REAL -> extreme ? Float.POSITIVE_INFINITY : (float) random.nextGaussian();
            case BOOLEAN -> random.nextBoolean();
            default -> TEXTS.get(random.nextInt(TEXTS.size()));
        };
    }
}

package org.skyshard.executor.spill;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;

/** Random rows, and the means to push them through an operator. */
public final class TestRows {
    public static final List<DataType> ALL_TYPES = List.of(
            DataType.BOOLEAN,
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.REAL,
            DataType.DOUBLE,
            DataType.VARCHAR,
            DataType.DECIMAL);

    private TestRows() {}

    /** Collects the selected rows. */
    public static final class Collector implements Operator {
        private final BatchBuilder builder;

        public Collector(List<DataType> types) {
            builder = new BatchBuilder(types);
        }

        public List<List<Object>> takeRows() {
            return Batches.toRows(builder.build());
        }

        @Override
        public void consume(RowBatch batch) {
            assertThat(batch.getSelection().getCount()).isPositive();
            RowCopier.appendSelected(batch, builder);
        }

        @Override
        public void finishUnit() {}

        @Override
        public void flush() {}
    }

    public static List<List<Object>> createRows(Random random, List<DataType> types, int rowCount, int cardinality) {
        return Stream.generate(() -> types.stream()
                        .map(type -> createValue(random, type, cardinality))
                        .toList())
                .limit(rowCount)
                .toList();
    }

    /** Pushes the rows in batches of random sizes, some of which also hold rows that are not selected. */
    public static void pushRows(Random random, List<DataType> types, List<List<Object>> rows, Operator operator) {
        for (int position = 0; position < rows.size(); ) {
            int[] selected = new int[Math.min(rows.size() - position, 1 + random.nextInt(700))];
            boolean sparse = random.nextBoolean();
            List<List<Object>> batchRows = new ArrayList<>();
            for (int index = 0; index < selected.length; index++) {
                if (sparse && random.nextBoolean()) {
                    batchRows.add(rows.get(random.nextInt(rows.size())));
                }
                selected[index] = batchRows.size();
                batchRows.add(rows.get(position++));
            }
            operator.consume(new PlainRowBatch(
                    Batches.fromRows(types, batchRows),
                    new RowSelection().setRows(selected, selected.length, batchRows.size())));
        }
    }

    public static PlanNode.Builder createNode(List<DataType> types) {
        return PlanNode.newBuilder()
                .addAllOutputTypes(types.stream().map(PlanTypes::toValueType).toList());
    }

    public static Expression createColumn(int index, ValueType type) {
        return Expression.newBuilder().setType(type).setColumn(index).build();
    }

    public static Expression createLess(Expression left, Expression right) {
        return Expression.newBuilder()
                .setType(ValueType.BOOLEAN)
                .setCall(Call.newBuilder()
                        .setFunction(Function.LESS)
                        .addArguments(left)
                        .addArguments(right))
                .build();
    }

    /** The reference order of values that are not NULL. */
    @SuppressWarnings("unchecked")
    public static int compareValues(Object left, Object right) {
        if (left instanceof Double || left instanceof Float) {
            return Double.compare(((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
        }
        if (left instanceof String text) {
            return Arrays.compare(
                    text.codePoints().toArray(), ((String) right).codePoints().toArray());
        }
        return ((Comparable<Object>) left).compareTo(right);
    }

    public static Comparator<List<Object>> createComparator(List<SortKey> keys) {
        Comparator<List<Object>> result = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> values = TestRows::compareValues;
            values = key.getDescending() ? values.reversed() : values;
            result = result.thenComparing(
                    row -> row.get(key.getColumn()),
                    key.getNullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return result;
    }

    public static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    private static Object createValue(Random random, DataType type, int cardinality) {
        if (random.nextInt(12) == 0) {
            return null;
        }
        int number = random.nextInt(cardinality) - cardinality / 2;
        int extreme = random.nextInt(24);
        double real = extreme < 3
                ? new double[] {-0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY}[extreme]
                : number / 8.0;
        return switch (type) {
            case BOOLEAN -> random.nextBoolean();
            case SMALLINT, INTEGER -> number;
            case BIGINT, TIMESTAMP -> extreme < 2 ? Long.MAX_VALUE + extreme : (long) number << 33;
            case REAL -> (float) real;
            case DOUBLE -> real;
            case VARCHAR, BINARY ->
                extreme < 4 ? List.of("", "\0", "\uFFFD", "\uD83D\uDE00").get(extreme) : "prefix" + number;
            case DECIMAL -> BigInteger.valueOf(number).shiftLeft(extreme * 4);
            default -> throw new IllegalArgumentException("unsupported type " + type);
        };
    }
}

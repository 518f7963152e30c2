package org.skyshard.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.executor.expression.Expressions.createCall;
import static org.skyshard.executor.expression.Expressions.createColumn;
import static org.skyshard.executor.expression.Expressions.createLiteral;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/** Expressions of texts and arrays, which are both stored as bytes. */
class BytesValuesTest {
    private static final int ROW_COUNT = 200;

    @Test
    void findsAnArrayInALongList() {
        ArrayEncoder encoder = new ArrayEncoder(DataType.BIGINT_ARRAY);
        for (int row = 0; row < ROW_COUNT; row++) {
            encoder.appendLong(row);
            encoder.finishArray();
        }
        BytesColumn arrays = encoder.getVector();
        List<Expression> arguments = new ArrayList<>(List.of(createColumn(0, ValueType.BIGINT_ARRAY)));
        IntStream.range(130, 140)
                .forEach(row -> arguments.add(createLiteral(ValueType.BIGINT_ARRAY, arrays.copyBytes(row))));

        Selection matches = new ExpressionEvaluator(createCall(ValueType.BOOLEAN, Function.IN, arguments))
                .filter(new PlainRowBatch(new Batch(ROW_COUNT, List.of(arrays))));

        assertThat(Arrays.copyOf(matches.getRows(), matches.getCount()))
                .containsExactly(IntStream.range(130, 140).toArray());
    }

    /** With some count of selected rows, the first read of the column is sparse and the second is of all rows. */
    @Test
    void keepsASparseReadWhenTheInputReusesItsCodes() {
        Expression name = createColumn(0, ValueType.VARCHAR);
        Expression prefix = createCall(
                ValueType.VARCHAR,
                Function.SUBSTRING,
                name,
                1L,
                createCall(ValueType.BIGINT, Function.CHAR_LENGTH, name));
        for (int count = 1; count < 30; count++) {
            Expression condition = Expressions.createTest(
                    Function.GREATER_OR_EQUAL, createColumn(1, ValueType.INTEGER), ROW_COUNT - count);

            ColumnVector results = new ExpressionEvaluator(
                            createCall(ValueType.VARCHAR, Function.CASE, condition, prefix, ""))
                    .evaluate(new ReusingBatch(ColumnBuilder.create(DataType.BINARY)));

            IntStream.range(ROW_COUNT - count, ROW_COUNT)
                    .forEach(row -> assertThat(results.getObject(row)).isEqualTo("J" + row));
        }
    }

    /** Column 1 is the row index. Column 0 is read into one builder, as in a table with appended files. */
    private record ReusingBatch(ColumnBuilder builder) implements RowBatch {
        @Override
        public int getRowCount() {
            return ROW_COUNT;
        }

        @Override
        public Selection getSelection() {
            return RowSelection.createAll(ROW_COUNT);
        }

        @Override
        public ColumnVector getColumn(int index) {
            return getColumn(index, getSelection());
        }

        @Override
        public ColumnVector getColumn(int index, Selection rows) {
            if (index == 1) {
                return new IntColumn(IntStream.range(0, ROW_COUNT).toArray(), null);
            }
            builder.clear();
            for (int row = 0; row < ROW_COUNT; row++) {
                builder.appendObject(Bitmaps.isSet(rows.getBitmap(), row) ? "J" + row : null);
            }
            return builder.getVector();
        }
    }
}

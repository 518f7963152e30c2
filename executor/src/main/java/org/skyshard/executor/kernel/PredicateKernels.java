package org.skyshard.executor.kernel;

import static org.skyshard.executor.kernel.Operation.CALL_NANOS;
import static org.skyshard.executor.kernel.Operation.SCALAR_NANOS;
import static org.skyshard.executor.kernel.Operation.SIMD_NANOS;

import java.util.Arrays;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/** Two-valued tests: the result is never NULL, and a comparison with NULL is FALSE. */
public final class PredicateKernels {
    private PredicateKernels() {}

    @FunctionalInterface
    private interface BitmapFunction {
        void apply(ColumnVector[] arguments, int rowCount, long[] bitmap);
    }

    /** Tests a REAL or DOUBLE against a closed range, whose bounds have the same type. */
    public static Operation createFloatingRange(double minimum, double maximum) {
        return create(SIMD_NANOS, (arguments, rowCount, bitmap) -> {
            if (arguments[0] instanceof FloatColumn(float[] values)) {
                BitmapKernels.testRange(values, (float) minimum, (float) maximum, rowCount, bitmap);
            } else {
                BitmapKernels.testRange(((DoubleColumn) arguments[0]).values(), minimum, maximum, rowCount, bitmap);
            }
        });
    }

    /**
     * Tests an integer against a closed range, which wraps around if {@code minimum > maximum}. The bounds have the
     * integer's width. A 32-bit integer is first ANDed with {@code mask}.
     */
    public static Operation createIntegerRange(int mask, long minimum, long maximum) {
        return create(SIMD_NANOS, (arguments, rowCount, bitmap) -> {
            if (arguments[0] instanceof IntColumn(int[] values, long[] nulls)) {
                BitmapKernels.testRange(values, mask, (int) minimum, (int) (maximum - minimum), rowCount, bitmap);
                Nulls.clearRows(bitmap, nulls, rowCount);
            } else {
                LongColumn column = (LongColumn) arguments[0];
                BitmapKernels.testRange(column.values(), minimum, maximum - minimum, rowCount, bitmap);
                Nulls.clearRows(bitmap, column.nulls(), rowCount);
            }
        });
    }

    /** Tests bit {@code index + 1} of a table, for an INTEGER index from -1 that is never NULL. Thread-safe. */
    public static Operation createBitLookup(long[] table) {
        return create(
                SCALAR_NANOS,
                (arguments, rowCount, bitmap) ->
                        BitmapKernels.lookUpTable(table, 1, ((IntColumn) arguments[0]).values(), rowCount, bitmap));
    }

    public static Operation createIsNotNull() {
        return create(SIMD_NANOS, (arguments, rowCount, bitmap) -> {
            Arrays.fill(bitmap, 0, Bitmaps.getWordCount(rowCount), -1L);
            switch (arguments[0]) {
                case FloatColumn column ->
                    BitmapKernels.testRange(
                            column.values(), Float.NEGATIVE_INFINITY, Float.POSITIVE_INFINITY, rowCount, bitmap);
                case DoubleColumn column ->
                    BitmapKernels.testRange(
                            column.values(), Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, rowCount, bitmap);
                case BytesColumn column ->
                    BitmapKernels.testRange(column.codes(), -1, 0, Integer.MAX_VALUE, rowCount, bitmap);
                case BooleanColumn column -> Nulls.clearRows(bitmap, column.nulls(), rowCount);
                case IntColumn column -> Nulls.clearRows(bitmap, column.nulls(), rowCount);
                case LongColumn column -> Nulls.clearRows(bitmap, column.nulls(), rowCount);
                case DecimalColumn column -> Nulls.clearRows(bitmap, column.nulls(), rowCount);
            }
        });
    }

    /** Tests whether a BOOLEAN is FALSE. */
    public static Operation createIsFalse() {
        return create(SIMD_NANOS / 8, (arguments, rowCount, bitmap) -> {
            BooleanColumn column = (BooleanColumn) arguments[0];
            invert(column.values(), rowCount, bitmap);
            Nulls.clearRows(bitmap, column.nulls(), rowCount);
        });
    }

    /** Tests whether a BOOLEAN is FALSE or NULL. */
    public static Operation createIsNotTrue() {
        return create(
                SIMD_NANOS / 8,
                (arguments, rowCount, bitmap) -> invert(((BooleanColumn) arguments[0]).values(), rowCount, bitmap));
    }

    /** Builds a three-valued BOOLEAN from the rows at which it is TRUE and those at which it is FALSE. */
    public static Operation createTruthValue() {
        Kernel kernel = (arguments, rowCount, output) -> {
            long[] trueRows = ((BooleanColumn) arguments[0]).values();
            long[] falseRows = ((BooleanColumn) arguments[1]).values();
            long[] values = output.getBitmap(rowCount);
            long[] nulls = Bitmaps.allocate(rowCount);
            for (int word = 0; word < nulls.length; word++) {
                values[word] = trueRows[word];
                nulls[word] = ~(trueRows[word] | falseRows[word]);
            }
            return new BooleanColumn(values, nulls);
        };
        return new Operation(kernel, DataType.BOOLEAN, SIMD_NANOS / 8);
    }

    /** Compares two values of the type. GREATER and GREATER_OR_EQUAL are expressed by swapping the operands. */
    public static Operation createComparison(Comparison comparison, DataType type) {
        return switch (type) {
            case DOUBLE ->
                create(
                        2 * SIMD_NANOS,
                        (arguments, rowCount, bitmap) -> compareDoubles(comparison, arguments, rowCount, bitmap));
            case BIGINT, TIMESTAMP ->
                create(
                        2 * SIMD_NANOS,
                        (arguments, rowCount, bitmap) -> compareLongs(comparison, arguments, rowCount, bitmap));
            default ->
                RowKernels.createPredicate(
                        type == DataType.VARCHAR ? CALL_NANOS / 4 : 4 * SCALAR_NANOS,
                        (arguments, row) -> !arguments[0].isNull(row)
                                && !arguments[1].isNull(row)
                                && comparison.testOrder(compareValues(arguments[0], arguments[1], row)));
        };
    }

    private static Operation create(double nanosPerRow, BitmapFunction function) {
        Kernel kernel = (arguments, rowCount, output) -> {
            long[] bitmap = output.getBitmap(rowCount);
            function.apply(arguments, rowCount, bitmap);
            return new BooleanColumn(bitmap, null);
        };
        return new Operation(kernel, DataType.BOOLEAN, nanosPerRow);
    }

    private static void invert(long[] source, int rowCount, long[] bitmap) {
        for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
            bitmap[word] = ~source[word];
        }
    }

    private static void compareDoubles(Comparison comparison, ColumnVector[] arguments, int rowCount, long[] bitmap) {
        double[] left = ((DoubleColumn) arguments[0]).values();
        double[] right = ((DoubleColumn) arguments[1]).values();
        if (comparison == Comparison.LESS) {
            BitmapKernels.testLess(left, right, rowCount, bitmap);
            return;
        }
        BitmapKernels.testLessOrEqual(left, right, rowCount, bitmap);
        if (comparison != Comparison.LESS_OR_EQUAL) {
            long[] converse = Bitmaps.allocate(rowCount);
            BitmapKernels.testLessOrEqual(right, left, rowCount, converse);
            for (int word = 0; word < converse.length; word++) {
                bitmap[word] =
                        comparison == Comparison.EQUAL ? bitmap[word] & converse[word] : bitmap[word] ^ converse[word];
            }
        }
    }

    private static void compareLongs(Comparison comparison, ColumnVector[] arguments, int rowCount, long[] bitmap) {
        LongColumn first = (LongColumn) arguments[0];
        LongColumn second = (LongColumn) arguments[1];
        long[] less = Bitmaps.allocate(rowCount);
        if (comparison != Comparison.LESS_OR_EQUAL) {
            BitmapKernels.testLess(first.values(), second.values(), rowCount, less);
        }
        if (comparison != Comparison.LESS) {
            BitmapKernels.testLess(second.values(), first.values(), rowCount, bitmap);
        }
        for (int word = 0; word < less.length; word++) {
            bitmap[word] = switch (comparison) {
                case LESS -> less[word];
                case NOT_EQUAL -> less[word] | bitmap[word];
                default -> ~(less[word] | bitmap[word]);
            };
        }
        Nulls.clearRows(bitmap, first.nulls(), rowCount);
        Nulls.clearRows(bitmap, second.nulls(), rowCount);
    }

    private static int compareValues(ColumnVector first, ColumnVector second, int row) {
        if (first instanceof BooleanColumn column) {
            return Boolean.compare(column.isTrue(row), ((BooleanColumn) second).isTrue(row));
        }
        if (first instanceof DecimalColumn column) {
            DecimalColumn other = (DecimalColumn) second;
            int order = Long.compare(column.high()[row], other.high()[row]);
            return order != 0 ? order : Long.compareUnsigned(column.low()[row], other.low()[row]);
        }
        BytesDictionary left = ((BytesColumn) first).dictionary();
        BytesDictionary right = ((BytesColumn) second).dictionary();
        int leftCode = ((BytesColumn) first).codes()[row];
        int rightCode = ((BytesColumn) second).codes()[row];
        return Arrays.compareUnsigned(
                left.data(),
                left.offsets()[leftCode],
                left.offsets()[leftCode + 1],
                right.data(),
                right.offsets()[rightCode],
                right.offsets()[rightCode + 1]);
    }
}

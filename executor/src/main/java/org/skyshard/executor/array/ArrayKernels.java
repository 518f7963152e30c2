package org.skyshard.executor.array;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.ValueOrder;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.kernel.numeric.Casts;
import org.skyshard.executor.kernel.text.ArrayTextKernel;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.PlanTypes;

/** The functions and casts of arrays. */
public final class ArrayKernels {
    /** The assumed time of a function that reads all elements of an array. */
    private static final double ARRAY_NANOS = 8 * Operation.CALL_NANOS;

    private ArrayKernels() {}

    /** Appends the elements of one row's result. */
    private interface ArrayFunction {
        void appendElements(ColumnVector[] arguments, int row, ArrayView array, ArrayEncoder result);
    }

    /** {@code sourceType} is that of the first argument. */
    public static Operation create(Function function, DataType sourceType, DataType resultType) {
        Kernel kernel = switch (function) {
            case ARRAY_CONSTRUCT ->
                (arguments, rowCount, output) -> constructArrays(arguments, rowCount, resultType, output);
            case ARRAY_ELEMENT -> (arguments, rowCount, _) -> selectElements(arguments, rowCount, sourceType);
            case CARDINALITY -> (arguments, rowCount, _) -> countElements(arguments[0], rowCount, sourceType);
            case ARRAY_CONTAINS -> (arguments, rowCount, _) -> findElements(arguments, rowCount, sourceType);
            case ARRAY_MIN -> createAggregate(AggregateFunction.MIN, sourceType, resultType);
            case ARRAY_MAX -> createAggregate(AggregateFunction.MAX, sourceType, resultType);
            case ARRAY_SUM -> createAggregate(AggregateFunction.SUM, sourceType, resultType);
            case ARRAY_AVG -> createAggregate(AggregateFunction.AVG, sourceType, resultType);
            case ARRAY_SLICE -> createStrictKernel(sourceType, ArrayKernels::appendSlice);
            case ARRAY_CONCAT -> createStrictKernel(sourceType, ArrayKernels::appendArguments);
            case ARRAY_NORMALIZE ->
                createStrictKernel(sourceType, (_, _, array, result) -> {
                    for (int index = 0; index < array.getElementCount(); index++) {
                        result.appendDouble(array.getDouble(index) + 0.0);
                    }
                });
            default -> throw new IllegalArgumentException("function " + function + " is no array function");
        };
        boolean readsOneElement = function == Function.ARRAY_ELEMENT || function == Function.CARDINALITY;
        return new Operation(
                kernel,
                resultType,
                readsOneElement ? Operation.CALL_NANOS : ARRAY_NANOS,
                FunctionRegistry.canFail(function, PlanTypes.toValueType(sourceType)));
    }

    /** Returns a cast between two array types, or between one and VARCHAR. */
    public static Operation createCast(DataType source, DataType target) {
        boolean canFail = FunctionRegistry.canCastFail(source, target);
        if (target == DataType.VARCHAR) {
            return new Operation(new ArrayTextKernel(source), target, ARRAY_NANOS, canFail);
        }
        DataType arrayType = source.getElementType().getArrayType();
        Kernel elementCast = arrayType == target
                ? null
                : Casts.create(source.getElementType(), target.getElementType()).kernel();
        Kernel kernel = (arguments, rowCount, output) -> {
            ColumnVector arrays = source.isArray() ? arguments[0] : parseArrays(arguments[0], rowCount, target);
            if (elementCast == null) {
                return arrays;
            }
            VectorBuffer scratch = new VectorBuffer(new BufferPool());
            return mapArrays(new ColumnVector[] {arrays}, rowCount, arrayType, target, (_, _, array, result) -> {
                        int count = array.getElementCount();
                        result.appendElements(
                                elementCast.apply(new ColumnVector[] {array.toVector()}, count, scratch), 0, count);
                    })
                    .getVector(output.getInts(rowCount));
        };
        return new Operation(kernel, target, ARRAY_NANOS, canFail);
    }

    /** Returns arrays of the elements' texts. */
    private static ColumnVector parseArrays(ColumnVector texts, int rowCount, DataType target) {
        ArrayEncoder result = new ArrayEncoder(DataType.VARCHAR_ARRAY);
        for (int row = 0; row < rowCount; row++) {
            if (!(texts.getObject(row) instanceof String text)) {
                result.appendNullArray();
                continue;
            }
            Preemption.countSteps(text.length());
            List<@Nullable String> words = ArrayText.parseElements(text, target.getElementType());
            if (words == null) {
                throw Casts.createError(text, target);
            }
            ColumnBuilder elements = ColumnBuilder.create(DataType.VARCHAR);
            words.forEach(elements::appendObject);
            result.appendElements(elements.getVector(), 0, words.size());
            result.finishArray();
        }
        return result.getVector();
    }

    private static Kernel createStrictKernel(DataType type, ArrayFunction function) {
        return (arguments, rowCount, output) ->
                mapArrays(arguments, rowCount, type, type, function).getVector(output.getInts(rowCount));
    }

    /** A row is NULL if any argument is. A row that repeats its predecessor's arguments shares its result. */
    private static ArrayEncoder mapArrays(
            ColumnVector[] arguments, int rowCount, DataType sourceType, DataType resultType, ArrayFunction function) {
        ArrayView array = new ArrayView(sourceType);
        ArrayEncoder result = new ArrayEncoder(resultType);
        for (int row = 0; row < rowCount; row++) {
            boolean isNull = false;
            boolean isRepeated = row > 0;
            for (ColumnVector argument : arguments) {
                isNull |= argument.isNull(row);
                isRepeated = isRepeated
                        && (argument instanceof BytesColumn column
                                ? column.codes()[row] == column.codes()[row - 1]
                                : ValueOrder.compareNullsLast(argument, row, argument, row - 1) == 0);
            }
            if (isNull) {
                result.appendNullArray();
            } else if (isRepeated) {
                result.repeatArray();
            } else {
                selectArray(array, arguments[0], row);
                function.appendElements(arguments, row, array, result);
                result.finishArray();
            }
        }
        return result;
    }

    private static ColumnVector constructArrays(
            ColumnVector[] arguments, int rowCount, DataType type, VectorBuffer output) {
        ArrayEncoder result = new ArrayEncoder(type);
        Class<?> floatingClass = type == DataType.REAL_ARRAY ? FloatColumn.class : DoubleColumn.class;
        if ((type == DataType.REAL_ARRAY || type == DataType.DOUBLE_ARRAY)
                && Arrays.stream(arguments).allMatch(floatingClass::isInstance)) {
            result.appendFloatingArrays(arguments, rowCount);
            return result.getVector(output.getInts(rowCount));
        }
        result.reserveBytes((long) rowCount * arguments.length * ArrayView.getStride(type.getElementType()));
        for (int row = 0; row < rowCount; row++) {
            for (ColumnVector argument : arguments) {
                result.appendElement(argument, row);
                if (argument instanceof BytesColumn && !argument.isNull(row)) {
                    Preemption.countSteps(countValueSteps(argument, row));
                }
            }
            result.finishArray();
        }
        return result.getVector(output.getInts(rowCount));
    }

    /** The bounds are inclusive and start at 1. A negative one counts from the end. */
    private static void appendSlice(ColumnVector[] arguments, int row, ArrayView array, ArrayEncoder result) {
        int count = array.getElementCount();
        long first = ((LongColumn) arguments[1]).values()[row];
        long last = ((LongColumn) arguments[2]).values()[row];
        int from = Math.clamp(first < 0 ? count + first : first - 1, 0, count);
        result.appendElements(array, from, Math.clamp(last < 0 ? count + last + 1 : last, from, count));
    }

    private static void appendArguments(ColumnVector[] arguments, int row, ArrayView array, ArrayEncoder result) {
        for (ColumnVector argument : arguments) {
            selectArray(array, argument, row);
            result.appendElements(array, 0, array.getElementCount());
        }
    }

    private static ColumnVector selectElements(ColumnVector[] arguments, int rowCount, DataType type) {
        ArrayView array = new ArrayView(type);
        LongColumn positions = (LongColumn) arguments[1];
        ColumnBuilder results = createBuilder(type.getElementType(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            selectArray(array, arguments[0], row);
            long position = positions.values()[row];
            if (positions.isNull(row) || position < 1 || position > array.getElementCount()) {
                results.appendNull();
            } else {
                array.copyElements((int) position - 1, (int) position, results);
            }
        }
        return results.build();
    }

    private static ColumnVector countElements(ColumnVector arrays, int rowCount, DataType type) {
        ArrayView array = new ArrayView(type);
        ColumnBuilder results = createBuilder(DataType.BIGINT, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (selectArray(array, arrays, row)) {
                results.appendLong(array.getElementCount());
            } else {
                results.appendNull();
            }
        }
        return results.build();
    }

    private static ColumnVector findElements(ColumnVector[] arguments, int rowCount, DataType type) {
        FlatArrays arrays = FlatArrays.flattenArrays(arguments[0], type, rowCount);
        ColumnBuilder results = createBuilder(DataType.BOOLEAN, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (arguments[0].isNull(row) || arguments[1].isNull(row)) {
                results.appendNull();
                continue;
            }
            int index = arrays.getStart(row);
            while (index < arrays.getEnd(row)
                    && ValueOrder.compareNullsLast(arrays.elements(), index, arguments[1], row) != 0) {
                index++;
            }
            Preemption.countSteps((long) (index - arrays.getStart(row)) * countValueSteps(arguments[1], row));
            results.appendBoolean(index < arrays.getEnd(row));
        }
        return results.build();
    }

    /** Uses the accumulator of GROUP BY, so the result has the same bits as that of the unnested rows. */
    private static Kernel createAggregate(AggregateFunction function, DataType type, DataType resultType) {
        AggregateCall call = AggregateCall.newBuilder()
                .setFunction(function)
                .addArgumentColumns(0)
                .addArgumentTypes(PlanTypes.toValueType(type.getElementType()))
                .setResultType(PlanTypes.toValueType(resultType))
                .build();
        StateDefinition definition = StateDefinition.defineStates(List.of(call)).getFirst();
        return (arguments, rowCount, _) -> {
            FlatArrays arrays = FlatArrays.flattenArrays(arguments[0], type, rowCount);
            int elementCount = arrays.segments().getPositionCount();
            RowBatch elements = new PlainRowBatch(new Batch(elementCount, List.of(arrays.elements())));
            ColumnBuilder results = createBuilder(resultType, rowCount);
            try (ArrayLease lease = new ArrayLease()) {
                ColumnVector values = elementCount == 0
                        ? createBuilder(resultType, 1).getVector()
                        : definition.aggregateSegments(
                                call, elements, InputRows.createForRuns(elements), arrays.segments(), () -> {}, lease);
                results.appendRows(values, arrays.rowSegments(), 0, rowCount);
            }
            return results.build();
        };
    }

    /** As {@link ArrayView#selectRow}, with a cancellation check. */
    private static boolean selectArray(ArrayView array, ColumnVector arrays, int row) {
        boolean isPresent = array.selectRow(arrays, row);
        Preemption.countSteps(array.getElementCount());
        return isPresent;
    }

    private static int countValueSteps(ColumnVector values, int row) {
        return values instanceof BytesColumn(int[] codes, BytesDictionary texts)
                ? 1 + texts.getLength(codes[row]) / Long.BYTES
                : 1;
    }

    private static ColumnBuilder createBuilder(DataType type, int rowCount) {
        ColumnBuilder builder = ColumnBuilder.create(type);
        builder.reserve(rowCount);
        return builder;
    }
}

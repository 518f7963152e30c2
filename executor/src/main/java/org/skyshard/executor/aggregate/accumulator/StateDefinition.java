package org.skyshard.executor.aggregate.accumulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.sample.SampleFunction;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/** The calls that share one accumulator, such as AVG(x) and STDDEV(x), and the input that it reads. */
public final class StateDefinition {
    private static final int NO_FILTER = -1;

    private final Signature signature;
    private final List<AggregateCall> calls = new ArrayList<>();
    private final int firstCallIndex;
    private final boolean hasStateColumn;

    private StateDefinition(Signature signature, int firstCallIndex, boolean hasStateColumn) {
        this.hasStateColumn = hasStateColumn;
        this.signature = signature;
        this.firstCallIndex = firstCallIndex;
    }

    /** Returns the definition of each call. Calls that share a state have the same object. */
    public static List<StateDefinition> defineStates(List<AggregateCall> calls) {
        Map<Signature, StateDefinition> definitions = new HashMap<>();
        List<StateDefinition> result = new ArrayList<>(calls.size());
        for (AggregateCall call : calls) {
            StateDefinition definition = definitions.computeIfAbsent(
                    createSignature(call), key -> new StateDefinition(key, result.size(), call.hasStateColumn()));
            definition.calls.add(call);
            result.add(definition);
        }
        return result;
    }

    /** Returns the index of the call whose column carries the serialized state. The other calls' columns are NULL. */
    int getFirstCallIndex() {
        return firstCallIndex;
    }

    public List<AggregateCall> getCalls() {
        return calls;
    }

    public List<DataType> getArgumentTypes() {
        return calls.getFirst().getArgumentTypesList().stream()
                .map(PlanTypes::toDataType)
                .toList();
    }

    public @Nullable SampleFunction getSampleFunction() {
        return signature.sampleFunction();
    }

    public boolean isDistinct() {
        return signature.distinct();
    }

    /** Returns the input columns of the texts and arrays that the state may copy for each row. */
    public List<Integer> listCopiedColumns() {
        List<DataType> types = getArgumentTypes();
        return IntStream.range(0, signature.argumentColumns().size())
                .filter(index ->
                        signature.kind() != Kind.COUNT && types.get(index).isBytes())
                .mapToObj(signature.argumentColumns()::get)
                .toList();
    }

    public boolean isArray() {
        return signature.kind() == Kind.ARRAY;
    }

    /** Returns true if the state has a bounded size, and so supports {@link Accumulator#combineGroups}. */
    public boolean isCombinable() {
        return !signature.distinct()
                && switch (signature.kind()) {
                    case COUNT,
                            MOMENTS,
                            POWER_SUMS,
                            EXTREMA,
                            BYTES_MINIMUM,
                            BYTES_MAXIMUM,
                            BITWISE,
                            ARG_MINIMUM,
                            ARG_MAXIMUM -> true;
                    case VALUES, BYTES_VALUES, ARRAY, SAMPLE, BOUNDED_HISTOGRAM, EXACT_HISTOGRAM -> false;
                };
    }

    /** Returns true if the size of a state depends on the range of the magnitudes in all groups. */
    public boolean hasExactSums() {
        return signature.kind() == Kind.MOMENTS || signature.kind() == Kind.POWER_SUMS;
    }

    /** Returns true if the state is a few numbers for each group. */
    public boolean isSmall() {
        return isAdditive() || signature.kind() == Kind.EXTREMA;
    }

    /** Returns true if the cost of a run does not depend on its length, for ordinary values. */
    public boolean isAdditive() {
        return isCombinable() && (signature.kind() == Kind.COUNT || signature.kind() == Kind.MOMENTS);
    }

    /** Returns true if, in long runs, the state reads no value of a bitmap word without a selected row. */
    boolean skipsEmptyWords() {
        return countSimpleSums() > 0
                || (!isDistinct() && signature.kind() == Kind.COUNT)
                || (signature.kind() == Kind.EXTREMA && hasRealArgument());
    }

    /** Returns 1 if the state is the count and sum of a REAL or DOUBLE, 2 if it adds the sum of a REAL's squares, and otherwise 0. */
    int countSimpleSums() {
        if (signature.kind() != Kind.MOMENTS || isDistinct() || !hasRealArgument() || hasStateColumn) {
            return 0;
        }
        return findNeededProducts() == 0 ? 1 : getValueType(calls.getFirst()) == DataType.REAL ? 2 : 0;
    }

    private boolean hasRealArgument() {
        return signature.argumentColumns().size() == 1
                && (getValueType(calls.getFirst()) == DataType.REAL
                        || getValueType(calls.getFirst()) == DataType.DOUBLE);
    }

    /** Returns true if the state retains every input value, so that holding it back reduces nothing. */
    public boolean isValueList() {
        return (signature.kind() == Kind.VALUES || signature.kind() == Kind.SAMPLE || signature.kind() == Kind.ARRAY)
                && !signature.distinct();
    }

    /** Estimates how many passes that update one word for each row the state needs if it is given no runs. */
    int estimateScatterPassCount() {
        int argumentCount = signature.argumentColumns().size();
        return switch (signature.kind()) {
            case MOMENTS -> {
                int limbCount = getValueType(calls.getFirst()) == DataType.DOUBLE ? 2 : 1;
                yield limbCount * (argumentCount + 2 * Integer.bitCount(findNeededProducts()));
            }
            case EXTREMA -> calls.size();
            case VALUES, ARRAY, SAMPLE, POWER_SUMS -> 8;
            case BOUNDED_HISTOGRAM -> argumentCount == 1 ? 8 : 0;
            case COUNT,
                    BYTES_MINIMUM,
                    BYTES_MAXIMUM,
                    BYTES_VALUES,
                    EXACT_HISTOGRAM,
                    BITWISE,
                    ARG_MINIMUM,
                    ARG_MAXIMUM -> 0;
        };
    }

    public Accumulator createAccumulator(int groupCapacity) {
        if (!isDistinct()) {
            return createAccumulatorIgnoringDistinct(groupCapacity);
        }
        Accumulator accumulator = new DistinctAccumulator(getArgumentTypes(), createAccumulatorIgnoringDistinct(0));
        accumulator.resize(groupCapacity);
        return accumulator;
    }

    public Accumulator createAccumulatorIgnoringDistinct(int groupCapacity) {
        AggregateCall call = calls.getFirst();
        Accumulator accumulator = switch (signature.kind()) {
            case COUNT -> new CountAccumulator();
            case MOMENTS -> new MomentAccumulator(call.getArgumentColumnsCount(), findNeededProducts());
            case EXTREMA -> new ExtremumAccumulator(getValueType(call), calls);
            case BYTES_MINIMUM -> new BytesExtremumAccumulator(getValueType(call), false);
            case BYTES_MAXIMUM -> new BytesExtremumAccumulator(getValueType(call), true);
            case POWER_SUMS -> new PowerSumAccumulator(calls);
            case SAMPLE -> new SampleAccumulator(Objects.requireNonNull(signature.sampleFunction()));
            case ARRAY -> new ArrayAccumulator(getArgumentTypes(), signature.sortKeys());
            case BITWISE -> new BitwiseAccumulator();
            case ARG_MINIMUM -> new ArgExtremumAccumulator(getArgumentTypes(), false);
            case ARG_MAXIMUM -> new ArgExtremumAccumulator(getArgumentTypes(), true);
            case VALUES -> new PercentileAccumulator(getValueType(call));
            case BYTES_VALUES -> new BytesPercentileAccumulator(getValueType(call));
            case BOUNDED_HISTOGRAM -> new HistogramAccumulator(getValueType(call), false);
            case EXACT_HISTOGRAM -> new HistogramAccumulator(getValueType(call), true);
        };
        accumulator.resize(groupCapacity);
        return accumulator;
    }

    /** Adds the rows that pass the calls' FILTER. */
    public void addRows(Accumulator accumulator, RowBatch batch, InputRows rows, Grouping grouping) {
        try (ArrayLease lease = new ArrayLease()) {
            accumulator.addRows(getArguments(batch), rows, grouping, applyFilter(batch, rows, lease), lease);
        }
        mergeStateColumn(accumulator, batch, rows, grouping);
    }

    private void mergeStateColumn(Accumulator accumulator, RowBatch batch, InputRows rows, Grouping grouping) {
        if (!hasStateColumn) {
            return;
        }
        BytesColumn states = (BytesColumn) batch.getColumn(calls.getFirst().getStateColumn());
        StateReader reader = new StateReader(states);
        int[] batchRows = rows.getRows();
        grouping.visitPositions((group, position) -> {
            if (!states.isNull(batchRows[position])) {
                reader.seekRow(batchRows[position]);
                accumulator.mergeState(group, reader);
            }
        });
    }

    public List<ColumnVector> getArguments(RowBatch batch) {
        List<Integer> columns = signature.argumentColumns();
        long[] indicator = signature.kind() == Kind.MOMENTS && columns.size() == 1 && !signature.distinct()
                ? batch.findIndicator(columns.getFirst())
                : null;
        return indicator == null ? RowCopier.viewColumns(batch, columns) : List.of(new BooleanColumn(indicator, null));
    }

    /** Returns the positions that pass the calls' FILTER. */
    public long[] applyFilter(RowBatch batch, InputRows rows, ArrayLease lease) {
        return signature.filterColumn() == NO_FILTER
                ? rows.createValidBitmap(lease)
                : rows.gatherBits(((BooleanColumn) batch.getColumn(signature.filterColumn())).values());
    }

    /** Returns the states of the first {@code groupCount} groups over one batch, which are valid until the lease is closed. */
    public Accumulator accumulateRows(
            RowBatch batch, InputRows rows, Grouping grouping, int groupCount, ArrayLease lease) {
        Accumulator accumulator = createAccumulator(groupCount);
        accumulator.addOnlyRows(getArguments(batch), rows, grouping, applyFilter(batch, rows, lease), lease);
        mergeStateColumn(accumulator, batch, rows, grouping);
        return accumulator;
    }

    /** Returns the result of one of the calls for each segment of {@code rows}, valid until the lease is closed. */
    public ColumnVector aggregateSegments(
            AggregateCall call,
            RowBatch batch,
            InputRows rows,
            Segments segments,
            Runnable cancellationCheck,
            ArrayLease lease) {
        int[] groups = Indexes.getIdentity(segments.count());
        return accumulateRows(
                        batch, rows, Grouping.createFromSegments(segments, groups, lease), segments.count(), lease)
                .computeResults(call, groups, segments.count(), cancellationCheck);
    }

    /** Returns a bit for each of the products (0, 0), (0, 1) and (1, 1) of the arguments that some call needs. */
    private int findNeededProducts() {
        int products = 0;
        for (AggregateCall call : calls) {
            products |= switch (call.getFunction()) {
                case SUM, AVG, REGR_AVGX, REGR_AVGY -> 0;
                case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP, REGR_SYY -> 0b001;
                case COVAR_POP, COVAR_SAMP, REGR_SXY -> 0b010;
                case REGR_SXX -> 0b100;
                case REGR_SLOPE, REGR_INTERCEPT -> 0b110;
                default -> 0b111;
            };
        }
        return products;
    }

    private static Signature createSignature(AggregateCall call) {
        Kind kind = chooseKind(call);
        boolean ignoresDuplicates = kind == Kind.EXTREMA || kind == Kind.BYTES_MINIMUM || kind == Kind.BYTES_MAXIMUM;
        return new Signature(
                kind,
                List.copyOf(call.getArgumentColumnsList()),
                call.hasFilterColumn() ? call.getFilterColumn() : NO_FILTER,
                call.getDistinct() && !ignoresDuplicates,
                ArrayAccumulator.getSortKeys(call),
                SampleFunction.findFunction(call));
    }

    private static Kind chooseKind(AggregateCall call) {
        return switch (call.getFunction()) {
            case COUNT, REGR_COUNT -> Kind.COUNT;
            case SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP, COVAR_POP, COVAR_SAMP, CORR -> Kind.MOMENTS;
            case REGR_SLOPE, REGR_INTERCEPT, REGR_R2, REGR_AVGX, REGR_AVGY, REGR_SXX, REGR_SYY, REGR_SXY ->
                Kind.MOMENTS;
            case BOOL_AND, BOOL_OR -> Kind.EXTREMA;
            case BITWISE_AND, BITWISE_OR, BITWISE_XOR -> Kind.BITWISE;
            case ARRAY_AGG -> Kind.ARRAY;
            case ARG_MIN -> Kind.ARG_MINIMUM;
            case ARG_MAX -> Kind.ARG_MAXIMUM;
            case MIN -> OrderedKeys.isSupported(getValueType(call)) ? Kind.EXTREMA : Kind.BYTES_MINIMUM;
            case MAX -> OrderedKeys.isSupported(getValueType(call)) ? Kind.EXTREMA : Kind.BYTES_MAXIMUM;
            case SKEWNESS, KURTOSIS, WEIGHTED_AVG, REDUCED_CHI2 -> Kind.POWER_SUMS;
            case MAD, STETSON_K, VON_NEUMANN_ETA, LOMB_SCARGLE_PERIOD, LOMB_SCARGLE_POWER, LEAST_SQUARES -> Kind.SAMPLE;
            case PERCENTILE_CONT, PERCENTILE_DISC, MODE -> {
                if (call.getArgumentColumnsCount() > 1) {
                    yield Kind.EXACT_HISTOGRAM;
                }
                yield OrderedKeys.isSupported(getValueType(call)) ? Kind.VALUES : Kind.BYTES_VALUES;
            }
            case PERCENTILE_LOWER_BOUND, PERCENTILE_UPPER_BOUND -> Kind.BOUNDED_HISTOGRAM;
            case UNRECOGNIZED ->
                throw new SkyshardException(
                        ErrorCode.INTERNAL, "unknown aggregate function " + call.getFunctionValue());
        };
    }

    private static DataType getValueType(AggregateCall call) {
        return PlanTypes.toDataType(call.getArgumentTypes(0));
    }

    private enum Kind {
        COUNT,
        ARRAY,
        MOMENTS,
        POWER_SUMS,
        SAMPLE,
        EXTREMA,
        BYTES_MINIMUM,
        BYTES_MAXIMUM,
        BITWISE,
        ARG_MINIMUM,
        ARG_MAXIMUM,
        VALUES,
        BYTES_VALUES,
        BOUNDED_HISTOGRAM,
        EXACT_HISTOGRAM
    }

    private record Signature(
            Kind kind,
            List<Integer> argumentColumns,
            int filterColumn,
            boolean distinct,
            List<SortKey> sortKeys,
            @Nullable SampleFunction sampleFunction) {}
}

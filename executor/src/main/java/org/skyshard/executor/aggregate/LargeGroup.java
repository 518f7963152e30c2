package org.skyshard.executor.aggregate;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.ResultBatch;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.accumulator.ValueRetainingAccumulator;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.aggregate.sample.Sample;
import org.skyshard.executor.aggregate.sample.SampleCursor;
import org.skyshard.executor.aggregate.sample.SampleFunction;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/**
 * Finalizes a single group from a spill file of its serialized states, in bounded memory. The values that a call
 * retains go through an external sort, which brings duplicates together and gives the ranks.
 */
final class LargeGroup extends ResultBatch {
    private final AggregateLayout layout;
    private final GroupTable key;
    private final SpillFile states;
    private final ExecutionContext context;
    /** The result of each call, which is computed together with the others of its state. */
    private final Map<AggregateCall, ColumnVector> results = new HashMap<>();

    LargeGroup(AggregateLayout layout, GroupTable key, SpillFile states, ExecutionContext context) {
        super(1, layout.getOutputColumnCount());
        this.layout = layout;
        this.key = key;
        this.states = states;
        this.context = context;
    }

    @Override
    public ColumnVector computeColumn(int index, Selection rows) {
        if (index < layout.getKeyCount()) {
            return key.getKeyColumn(index, new int[1], 1);
        }
        if (!results.containsKey(layout.getCall(index))) {
            StateDefinition definition = layout.getStates().get(layout.getStateIndex(index));
            Accumulator accumulator = definition.createAccumulator(1);
            if (accumulator instanceof ValueRetainingAccumulator retaining) {
                finalizeBySorting(definition, retaining);
            } else if (definition.isArray()) {
                try (LargeArrays arrays = new LargeArrays(definition, context)) {
                    readStates(definition, arrays::addState);
                    results.putAll(arrays.computeResults());
                }
            } else {
                readStates(definition, reader -> accumulator.mergeState(0, reader));
                storeResults(definition, accumulator);
            }
        }
        return Objects.requireNonNull(results.get(layout.getCall(index)));
    }

    private void finalizeBySorting(StateDefinition definition, ValueRetainingAccumulator decoder) {
        List<DataType> types = definition.getArgumentTypes();
        List<SortKey> keys =
                RowComparator.renumberKeys(Collections.nCopies(types.size(), SortKey.getDefaultInstance()));
        try (ExternalSorter sorter = new ExternalSorter(types, keys, context);
                SpillFile sortedValues = new SpillFile(context)) {
            BatchBuilder values = new BatchBuilder(types);
            Runnable addValues = () -> {
                sorter.add(new PlainRowBatch(values.build()));
            };
            readStates(
                    definition,
                    reader -> decoder.readValues(reader, values, () -> {
                        values.commitRows(1);
                        if (ValueRetainingAccumulator.isBatchFull(values)) {
                            addValues.run();
                        }
                    }));
            if (values.getRowCount() > 0) {
                addValues.run();
            }
            Accumulator accumulator = definition.createAccumulatorIgnoringDistinct(1);
            boolean ranked = accumulator instanceof ValueRetainingAccumulator;
            RowComparator comparator = definition.isDistinct() ? new RowComparator(keys) : null;
            readSorted(
                    sorter.finish(),
                    comparator,
                    ranked ? sortedValues::append : batch -> addValues(batch, accumulator));
            if (sortedValues.getRowCount() == 0) {
                storeResults(definition, accumulator);
                return;
            }
            finalizeSortedValues(definition, sortedValues);
        }
    }

    private void finalizeSortedValues(StateDefinition definition, SpillFile sortedValues) {
        SampleFunction function = definition.getSampleFunction();
        if (function == null) {
            for (AggregateCall call : definition.getCalls()) {
                results.put(
                        call,
                        call.getFunction() == AggregateFunction.MODE
                                ? findMode(sortedValues)
                                : selectPercentile(definition, call, sortedValues));
            }
            return;
        }
        double[] values = function.createEvaluator()
                .evaluateSample(
                        new Sample(sortedValues.getRowCount(), () -> new SampleCursor(sortedValues.openReader())),
                        context::checkCancelled);
        for (AggregateCall call : definition.getCalls()) {
            ColumnBuilder result = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
            function.appendResult(call.getFunction(), values, result);
            results.put(call, result.build());
        }
    }

    /** Returns the value of the first of the longest runs. */
    private static ColumnVector findMode(SpillFile sortedValues) {
        RowComparator comparator = new RowComparator(List.of(SortKey.getDefaultInstance()));
        try (BatchSource source = sortedValues.openReader()) {
            Batch previous = Objects.requireNonNull(source.readBatch());
            Batch modeBatch = previous;
            int previousRow = 0;
            int modeRow = 0;
            long runLength = 0;
            long modeCount = 0;
            for (Batch batch = previous; batch != null; batch = source.readBatch()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    runLength = comparator.compare(previous, previousRow, batch, row) == 0 ? runLength + 1 : 1;
                    previous = batch;
                    previousRow = row;
                    if (runLength > modeCount) {
                        modeCount = runLength;
                        modeBatch = batch;
                        modeRow = row;
                    }
                }
            }
            return Vectors.copyRange(modeBatch.getColumn(0), modeRow, 1);
        }
    }

    /** Reads the values at the percentile's ranks, and interpolates between them as a group of two. */
    private static ColumnVector selectPercentile(
            StateDefinition definition, AggregateCall call, SpillFile sortedValues) {
        PercentileRanks ranks = PercentileRanks.computeRanks(call, sortedValues.getRowCount());
        Accumulator neighbors = definition.createAccumulatorIgnoringDistinct(1);
        try (BatchSource source = sortedValues.openReader()) {
            for (long firstRank = 0; firstRank <= ranks.upper(); ) {
                Batch batch = Objects.requireNonNull(source.readBatch());
                long start = Math.max(0, ranks.lower() - firstRank);
                long end = Math.min(batch.rowCount(), ranks.upper() + 1 - firstRank);
                if (start < end) {
                    addValues(Batches.slice(batch, (int) start, (int) (end - start)), neighbors);
                }
                firstRank += batch.rowCount();
            }
        }
        AggregateCall interpolation = call.toBuilder()
                .setFraction(ranks.upperWeight())
                .setDescending(false)
                .build();
        return neighbors.computeResults(interpolation, new int[1], 1);
    }

    /** Passes on the sorted rows; with a comparator, only those that differ from their predecessors. */
    private static void readSorted(BatchSource source, @Nullable RowComparator comparator, Consumer<Batch> consumer) {
        Batch previous = null;
        for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
            if (comparator == null) {
                consumer.accept(batch);
                continue;
            }
            Segments runs = Segments.createSingle(batch.rowCount())
                    .splitByKeys(batch.columns(), Indexes.createSequence(0, batch.rowCount()));
            int firstRun =
                    previous != null && comparator.compare(previous, previous.rowCount() - 1, batch, 0) == 0 ? 1 : 0;
            if (firstRun < runs.count()) {
                consumer.accept(Batches.gather(batch, runs.offsets(), firstRun, runs.count() - firstRun));
            }
            previous = batch;
        }
    }

    private static void addValues(Batch batch, Accumulator accumulator) {
        InputRows rows = InputRows.createForRuns(new PlainRowBatch(batch));
        try (ArrayLease lease = new ArrayLease()) {
            accumulator.addRows(
                    batch.columns(),
                    rows,
                    Grouping.createSingleGroup(batch.rowCount()),
                    rows.createValidBitmap(lease),
                    lease);
        }
    }

    private void readStates(StateDefinition definition, Consumer<StateReader> consumer) {
        try (BatchSource source = states.openReader()) {
            for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                StateReader reader = new StateReader((BytesColumn) batch.getColumn(layout.getStateColumn(definition)));
                for (int row = 0; row < batch.rowCount(); row++) {
                    reader.seekRow(row);
                    consumer.accept(reader);
                }
            }
        }
    }

    private void storeResults(StateDefinition definition, Accumulator accumulator) {
        for (AggregateCall call : definition.getCalls()) {
            results.put(call, accumulator.computeResults(call, new int[1], 1));
        }
    }
}

package org.skyshard.executor.aggregate;

import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.expand.ExpandOperator;
import org.skyshard.executor.hash.FrequentKeys;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.PlanNode;

/**
 * A PARTIAL aggregate. It never spills: when its table is full it emits the states and starts again. If there are too many
 * groups for a table to reduce the input, and the plan allows it, the rows pass unaggregated, which is smaller than a state
 * for each. Frequent keys are still aggregated, so that they do not overload their partitions.
 */
public final class PartialAggregateOperator implements Operator {
    static final long MAXIMUM_BYTES = 48 << 20;

    /** The limit for a table whose keys recur only after more groups than {@link #MAXIMUM_BYTES} hold. */
    private static final long EXTENDED_BYTES = 256 << 20;

    /** Bounds the size of one serialized list of values. */
    private static final long VALUE_LIST_BYTES = 4 << 20;

    private static final int MAXIMUM_SAMPLE_GROUP_COUNT = 1 << 15;

    /** The repeated keys that a sample has if the total equals the plan's group limit. */
    private static final int SAMPLE_REPEAT_COUNT = 200;

    private static final int MINIMUM_ROWS_PER_GROUP = 4;
    private static final int SUFFICIENT_ROWS_PER_GROUP = 16;

    /** The rows that pass unaggregated for each row of the table that did not reduce, before the next attempt. */
    private static final int RETRY_FACTOR = 128;

    /** Merging threads' tables in pairs takes about a fifth of this, whereas the partitions of an exchange merge all at once. */
    private static final long MINIMUM_AGE_NANOS_PER_MERGED_GROUP = 5000;

    private final long creationNanos = System.nanoTime();
    private final PlanNode node;
    private final AggregateLayout layout;
    private final BatchSplitter splitter;
    private final Operator downstream;
    private final MemoryReservation memory;
    private long maximumBytes;
    private GroupStates states;
    private @Nullable Bypass bypass;
    private long rowsUntilRetry;

    /** Receives the emitted states instead of the downstream operator. */
    private @Nullable PartialAggregateOperator mergeTarget;

    private record Bypass(OperandLayout operands, FrequentKeys frequentKeys) {}

    PartialAggregateOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        this.node = node;
        this.downstream = downstream;
        layout = new AggregateLayout(node);
        splitter = new BatchSplitter(layout);
        memory = new MemoryReservation(context.getMemory());
        boolean hasValueList = layout.getStates().stream().anyMatch(StateDefinition::isValueList);
        maximumBytes = hasValueList ? VALUE_LIST_BYTES : MAXIMUM_BYTES;
        states = new GroupStates(layout);
    }

    @Override
    public void consume(RowBatch batch) {
        splitter.splitBatch(batch, this::consumePart);
    }

    private void consumePart(RowBatch batch) {
        Selection rows = batch.getSelection();
        int sampleCount = getSampleGroupCount() * 9 / 8;
        if (bypass != null || states.getRowCount() > 0 || sampleCount == 0 || rows.getCount() < 2 * sampleCount) {
            consumeRows(batch);
            return;
        }
        Selection sample = new RowSelection().setRows(rows.getRows(), sampleCount, batch.getRowCount());
        consumeRows(new SubsetRowBatch(batch, sample));
        consumeRows(new SubsetRowBatch(
                batch, new RowSelection().setDifference(rows, sample.getBitmap(), batch.getRowCount())));
    }

    /** Returns the groups from which repeated keys predict the total; 0 if the rows cannot pass unaggregated. */
    private int getSampleGroupCount() {
        long groupLimit = node.getAggregate().getPartialGroupLimit();
        return (int) Math.min(Math.min(MAXIMUM_SAMPLE_GROUP_COUNT, groupLimit), (long)
                Math.sqrt(2.0 * SAMPLE_REPEAT_COUNT * groupLimit));
    }

    private void consumeRows(RowBatch batch) {
        if (bypass == null) {
            states.addRows(batch);
        } else {
            passRows(batch, bypass);
        }
        long bytes = states.getRetainedBytes();
        boolean mayBypass = bypass == null && node.getAggregate().hasPartialGroupLimit();
        if (mayBypass
                && bytes > MAXIMUM_BYTES
                && maximumBytes == MAXIMUM_BYTES
                && !reducesBy(SUFFICIENT_ROWS_PER_GROUP)) {
            maximumBytes = EXTENDED_BYTES;
        }
        boolean isFull = bytes > maximumBytes || !memory.tryResize(bytes);
        if (mayBypass && !reducesBy(MINIMUM_ROWS_PER_GROUP) && (isFull || predictsTooManyGroups(bytes))) {
            bypass = new Bypass(new OperandLayout(node), new FrequentKeys());
            rowsUntilRetry = RETRY_FACTOR * states.getRowCount();
            emitStates();
        } else if (isFull) {
            emitStates();
        }
    }

    @Override
    public void finishUnit() {
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        if (states.getRowCount() > 0) {
            emitStates();
        }
        downstream.flush();
    }

    @Override
    public boolean prefersLargeBatches() {
        return true;
    }

    @Override
    public void close() {
        memory.close();
    }

    /** Lists of values do not shrink when they are merged, and neither do keys that hardly recur. */
    public boolean isMergeable() {
        boolean delaysQuery = (node.getAggregate().hasPartialGroupLimit() || downstream instanceof ExpandOperator)
                && states.getGroupCount() * MINIMUM_AGE_NANOS_PER_MERGED_GROUP > System.nanoTime() - creationNanos;
        return bypass == null && !delaysQuery && layout.getStates().stream().noneMatch(StateDefinition::isValueList);
    }

    /**
     * Runs {@code flush}, and merges the states that it emits into another thread's operator of the same node. Returns false
     * if that stopped because most groups were new there.
     */
    public boolean redirectStates(PartialAggregateOperator target, Runnable flush) {
        mergeTarget = target;
        try {
            flush.run();
            return mergeTarget != null;
        } finally {
            mergeTarget = null;
        }
    }

    /** Returns false if further states should not be merged. */
    private boolean mergeStates(RowBatch batch) {
        int previousCount = states.getGroupCount();
        states.mergeStates(batch);
        if (states.getRetainedBytes() > EXTENDED_BYTES || !memory.tryResize(states.getRetainedBytes())) {
            emitStates();
            return false;
        }
        return 4L * (states.getGroupCount() - previousCount) <= 3L * batch.getRowCount();
    }

    private boolean reducesBy(int rowsPerGroup) {
        return states.getRowCount() >= (long) rowsPerGroup * states.getGroupCount();
    }

    /** Among n rows that are drawn evenly from G groups, about n^2 / 2G repeat an earlier key. */
    private boolean predictsTooManyGroups(long bytes) {
        long groupLimit = node.getAggregate().getPartialGroupLimit();
        int groupCount = states.getGroupCount();
        if (groupCount < getSampleGroupCount()) {
            return false;
        }
        double rowCount = (double) states.getRowCount();
        double totalCount = rowCount * groupCount / (2 * (rowCount - groupCount));
        return Math.max(totalCount, groupCount) > groupLimit
                || totalCount / groupCount * (double) bytes > EXTENDED_BYTES;
    }

    private void passRows(RowBatch batch, Bypass current) {
        Selection rows = batch.getSelection();
        Selection frequent = current.frequentKeys()
                .findFrequentRows(RowCopier.viewColumns(batch, layout.getKeyColumns()), rows, batch.getRowCount());
        RowBatch passed = batch;
        if (frequent.getCount() > 0) {
            states.addRows(new SubsetRowBatch(batch, frequent));
            passed = new SubsetRowBatch(
                    batch, new RowSelection().setDifference(rows, frequent.getBitmap(), batch.getRowCount()));
        }
        if (passed.getSelection().getCount() > 0) {
            downstream.consume(current.operands().selectOperands(passed));
        }
        rowsUntilRetry -= rows.getCount();
        if (rowsUntilRetry <= 0) {
            bypass = null;
        }
    }

    private void emitStates() {
        states.writeStates(batch -> {
            if (mergeTarget == null) {
                downstream.consume(new PlainRowBatch(batch));
            } else if (!mergeTarget.mergeStates(new PlainRowBatch(batch))) {
                mergeTarget = null;
            }
        });
        states = new GroupStates(layout);
        memory.close();
    }
}

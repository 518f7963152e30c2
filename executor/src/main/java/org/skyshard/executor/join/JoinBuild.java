package org.skyshard.executor.join;

import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.executor.aggregate.clustered.Clusters;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Stage;

/**
 * The right input of a Join or NeighborJoin. One thread pushes the rows and seals the build with {@link #finishUnit};
 * any number of probes on any threads may then use it. Rows that exceed the memory go to disk. Every probe keeps the
 * order of its left rows, and emits unmatched right rows last.
 */
public final class JoinBuild implements Operator {
    private static final long MAXIMUM_REUSED_BYTES = 4 << 20;

    /** Spilling slows a join, and the scans that share its pass, far more than it slows a sort or an aggregate. */
    private static final long GUARANTEED_BYTES = 8 << 20;

    /** More joins in one stage divide the guaranteed and the reused bytes of this many among them. */
    private static final int MAXIMUM_GUARANTEED_JOIN_COUNT = 8;

    /** Each spilled join needs megabytes of buffers and over 100 files, whatever the budget. */
    private static final int MAXIMUM_SPILLING_JOIN_COUNT = 128;

    private final JoinDefinition definition;
    /** Whether a spilled join may collect the left rows of several slices before it reads the right rows. */
    private final boolean mergesSlices;

    private final ExecutionContext context;
    private final MemoryReservation memory;
    private final RowSelection firstRows = new RowSelection();
    private BatchBuilder rows;
    private @Nullable JoinTable table;
    private int tableRowCount;
    private @Nullable JoinSpill spill;

    private JoinBuild(PlanNode node, ExecutionContext context, int stageJoinCount, boolean mergesSlices) {
        this.mergesSlices = mergesSlices;
        definition = JoinDefinition.create(node, stageJoinCount);
        this.context = context;
        memory = new MemoryReservation(context.getMemory(), getShare(GUARANTEED_BYTES));
        rows = new BatchBuilder(definition.rightTypes());
    }

    public static JoinBuild create(PlanNode node, ExecutionContext context) {
        return new JoinBuild(node, context, 1, false);
    }

    /** Returns a build for one unit of the stage. */
    public static JoinBuild create(PlanNode node, ExecutionContext context, Stage stage) {
        return new JoinBuild(node, context, countJoins(stage.getRoot()), false);
    }

    /** Returns a build that serves every unit of the stage. */
    public static JoinBuild createShared(PlanNode node, ExecutionContext context, Stage stage) {
        // Several slices are as good as one, unless an operator above the join has another input in the slice.
        PlanNode ancestor = stage.getRoot();
        while (ancestor != node && ancestor.getInputsCount() == 1) {
            ancestor = ancestor.getInputs(0);
        }
        return new JoinBuild(
                node,
                context,
                Math.max(1, countJoins(stage.getRoot())),
                stage.getKind() == Stage.Kind.CHUNKS && ancestor == node);
    }

    /** Returns the operator for the left input. The build must be sealed while the probe consumes or finishes a unit. */
    public Operator createProbe(Operator downstream) {
        return new Probe(downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        if (spill != null) {
            Selection selection = batch.getSelection();
            spill.append(
                    RowCopier.viewColumns(batch, rows.getColumnCount()), selection.getRows(), selection.getCount());
            return;
        }
        RowCopier.appendSubset(batch, selectNeededRows(batch), rows);
        long bytes = definition.estimateTableBytes(rows);
        // All columns grow by half at once, before the reservation is checked.
        if (!memory.tryResize(bytes > GUARANTEED_BYTES ? bytes + rows.getRetainedBytes() / 2 : bytes)) {
            spillRows();
        }
    }

    @Override
    public void finishUnit() {
        if (spill != null) {
            spill.getFiles().finishWriting();
        } else {
            memory.forceResize(definition.estimateTableBytes(rows));
            tableRowCount = rows.getRowCount();
            table = definition.createTable(rows.getBatch());
        }
    }

    @Override
    public void flush() {}

    /** Discards the rows, so that the next unit's can be pushed. */
    public void reset() {
        table = null;
        rows.clear();
        // The next slice has about as many rows, so moderate arrays are worth keeping.
        if (rows.getRetainedBytes() > getShare(MAXIMUM_REUSED_BYTES)) {
            rows = new BatchBuilder(definition.rightTypes());
        }
        memory.forceResize(rows.getRetainedBytes());
        if (spill != null) {
            spill.close();
            spill = null;
        }
    }

    @Override
    public void close() {
        rows = new BatchBuilder(definition.rightTypes());
        reset();
        memory.close();
    }

    private static int countJoins(PlanNode node) {
        int count = node.hasJoin() || node.hasNeighborJoin() ? 1 : 0;
        for (PlanNode input : node.getInputsList()) {
            count += countJoins(input);
        }
        return count;
    }

    private long getShare(long bytes) {
        return bytes / Math.ceilDiv(definition.stageJoinCount(), MAXIMUM_GUARANTEED_JOIN_COUNT);
    }

    /** Of the rows with one parent ID, a semi or anti join on that ID alone needs only the first. */
    private Selection selectNeededRows(RowBatch batch) {
        RowBatch.Runs runs = definition.testsOneKey()
                ? batch.getRuns(definition.getRightKeys().getFirst())
                : null;
        if (runs == null) {
            return batch.getSelection();
        }
        Clusters clusters =
                Clusters.createFromRuns(runs, batch.getSelection(), batch.getRowCount(), ArrayLease.UNPOOLED);
        return firstRows.setRows(clusters.firstRows(), clusters.getCount(), batch.getRowCount());
    }

    private void spillRows() {
        if (definition.stageJoinCount() > MAXIMUM_SPILLING_JOIN_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the " + definition.stageJoinCount()
                            + " joins and subqueries of one stage exceed the available query memory, whose limit is "
                            + context.getMemory().getLimitBytes() + " bytes; at most " + MAXIMUM_SPILLING_JOIN_COUNT
                            + " can spill to disk");
        }
        JoinSpill files = new JoinSpill(definition.rightTypes(), definition.getRightKeys(), context);
        spill = files;
        memory.forceResize(rows.getRetainedBytes());
        Batch batch = rows.build();
        for (int start = 0; start < batch.rowCount(); start += Batch.TARGET_ROW_COUNT) {
            int[] indexes = IntStream.range(start, Math.min(batch.rowCount(), start + Batch.TARGET_ROW_COUNT))
                    .toArray();
            files.append(batch, indexes, indexes.length);
        }
        memory.close();
    }

    private final class Probe extends ForwardingOperator {
        private final PairEmitter emitter;
        private JoinTable.@Nullable PairFinder finder;
        private @Nullable SpilledJoin spilledJoin;

        Probe(Operator downstream) {
            super(downstream);
            emitter = new PairEmitter(definition, context, downstream);
        }

        @Override
        public void consume(RowBatch batch) {
            if (spill != null) {
                getSpilledJoin(spill).addLeftRows(batch);
                return;
            }
            JoinTable sealed = getSealedTable();
            if (finder == null) {
                finder = sealed.createFinder();
                emitter.startTable(tableRowCount);
            }
            emitter.joinBatch(batch, sealed, finder);
        }

        @Override
        public void finishUnit() {
            if (spill != null && mergesSlices && !getSpilledJoin(spill).hasEnoughLeftRows()) {
                downstream.finishUnit();
                return;
            }
            if (spill != null) {
                getSpilledJoin(spill).finishUnit(downstream);
            } else {
                if (finder == null) {
                    emitter.startTable(tableRowCount);
                }
                emitter.finishTable(getSealedTable(), tableRowCount);
                downstream.finishUnit();
            }
            close();
        }

        @Override
        public void flush() {
            if (spilledJoin != null) {
                spilledJoin.finishUnit(downstream);
                close();
            }
            downstream.flush();
        }

        @Override
        public void close() {
            finder = null;
            if (spilledJoin != null) {
                spilledJoin.close();
                spilledJoin = null;
            }
        }

        private JoinTable getSealedTable() {
            return Objects.requireNonNull(table, "the join's build is not sealed");
        }

        private SpilledJoin getSpilledJoin(JoinSpill rightSpill) {
            if (spilledJoin == null) {
                spilledJoin = new SpilledJoin(definition, context, rightSpill.getFiles());
            }
            return spilledJoin;
        }
    }
}

package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.executor.window.WindowOperators;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** Runs an aggregate or window operator over Java rows, in random batches with unselected rows between them. */
public final class OperatorHarness implements ExecutionContext {
    private final AtomicLong peakReservedBytes = new AtomicLong();
    private final Path spillDirectory;
    private final MemoryBudget memory;
    private final Random random;
    private final AtomicLong diskBytes = new AtomicLong();
    private int spillFileCount;

    public OperatorHarness(Path spillDirectory, long memoryLimitBytes, Random random) {
        this.spillDirectory = spillDirectory;
        this.memory = new MemoryBudget(memoryLimitBytes, null);
        this.random = random;
    }

    public static PlanNode createInput(List<DataType> types) {
        return PlanNode.newBuilder()
                .addAllOutputTypes(types.stream().map(PlanTypes::toValueType).toList())
                .build();
    }

    /** If {@code runColumn} is not negative, batches end at its changes and report its runs. */
    public List<Batch> createOutput(PlanNode node, List<List<Object>> rows, int runColumn) {
        List<DataType> types = PlanTypes.getOutputTypes(node.getInputs(0));
        List<RowBatch> batches = new ArrayList<>();
        int maximumSize = List.of(3, 200, 6000).get(random.nextInt(3));
        for (int start = 0, end; start < rows.size(); start = end) {
            end = Math.min(rows.size(), start + 1 + random.nextInt(maximumSize));
            while (runColumn >= 0 && end < rows.size() && !startsRun(rows, end, runColumn)) {
                end++;
            }
            batches.add(createBatch(types, rows.subList(start, end), runColumn));
        }
        return createOutput(node, batches);
    }

    public List<Batch> createOutput(PlanNode node, List<RowBatch> input) {
        Collector collector = new Collector(PlanTypes.getOutputTypes(node));
        try (Operator operator = node.hasWindow()
                ? WindowOperators.create(node, this, collector)
                : AggregateOperators.create(node, this, collector)) {
            for (RowBatch batch : input) {
                fillTemporaryArrays(batch.getRowCount());
                operator.consume(batch);
            }
            operator.finishUnit();
            operator.flush();
        }
        assertThat(memory.getReservedBytes()).isZero();
        assertThat(diskBytes).hasValue(0);
        return collector.batches;
    }

    public static List<List<Object>> toRows(List<Batch> batches) {
        return batches.stream().flatMap(batch -> Batches.toRows(batch).stream()).toList();
    }

    public int getSpillFileCount() {
        return spillFileCount;
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public Path createSpillFile() {
        return spillDirectory.resolve("spill-" + spillFileCount++);
    }

    @Override
    public void reserveDisk(long bytes) {
        diskBytes.addAndGet(bytes);
    }

    @Override
    public void checkCancelled() {
        peakReservedBytes.accumulateAndGet(getMemory().getReservedBytes(), Math::max);
    }

    /** Returns the largest reservation at any check for cancellation, which each access to a spill file makes. */
    public long getPeakReservedBytes() {
        return peakReservedBytes.get();
    }

    @Override
    public TableData getTable(String table) {
        throw new UnsupportedOperationException();
    }

    @Override
    public BatchSource openInput(int stageId, int partition) {
        throw new UnsupportedOperationException();
    }

    /** Leaves the worst contents that an earlier query could have left in the thread's temporary arrays. */
    private void fillTemporaryArrays(int rowCount) {
        try (ArrayLease lease = new ArrayLease()) {
            for (int count = rowCount; count > 0; count /= 4) {
                for (int copy = 0; copy < 4; copy++) {
                    Arrays.fill(lease.takeDoubles(count), random.nextBoolean() ? Double.NaN : Double.POSITIVE_INFINITY);
                    Arrays.fill(lease.takeFloats(count), random.nextBoolean() ? Float.NaN : Float.POSITIVE_INFINITY);
                    Arrays.fill(lease.takeLongs(count), random.nextLong());
                    Arrays.fill(lease.takeInts(count), random.nextInt());
                }
            }
        }
    }

    private static boolean startsRun(List<List<Object>> rows, int index, int column) {
        return index == 0
                || !Objects.equals(
                        rows.get(index).get(column), rows.get(index - 1).get(column));
    }

    private RowBatch createBatch(List<DataType> types, List<List<Object>> rows, int runColumn) {
        double unselectedProbability = random.nextBoolean() ? 0 : random.nextDouble(0.7);
        List<List<Object>> allRows = new ArrayList<>();
        int[] selected = new int[rows.size()];
        IntArrayList runOffsets = new IntArrayList();
        for (int index = 0; index < rows.size(); index++) {
            boolean newRun = runColumn >= 0 && startsRun(rows, index, runColumn);
            if (newRun) {
                runOffsets.add(allRows.size());
            }
            while (random.nextDouble() < unselectedProbability) {
                allRows.add(rows.get(random.nextInt(rows.size())));
                if (newRun && random.nextBoolean()) {
                    runOffsets.add(allRows.size());
                }
            }
            selected[index] = allRows.size();
            allRows.add(rows.get(index));
        }
        runOffsets.add(allRows.size());
        Selection selection = new RowSelection().setRows(selected, selected.length, allRows.size());
        RowBatch.Runs runs = new RowBatch.Runs(runOffsets.toIntArray(), runOffsets.size() - 1);
        return new BatchWithRuns(Batches.fromRows(types, allRows), selection, runColumn, runs);
    }

    private record BatchWithRuns(Batch batch, Selection selection, int runColumn, Runs runs) implements RowBatch {
        @Override
        public int getRowCount() {
            return batch.rowCount();
        }

        @Override
        public Selection getSelection() {
            return selection;
        }

        @Override
        public ColumnVector getColumn(int index) {
            return batch.getColumn(index);
        }

        @Override
        public Runs getRuns(int index) {
            return index == runColumn ? runs : null;
        }
    }

    /** Reads each batch in two parts, as a filter with two branches would. */
    private final class Collector implements Operator {
        private final List<DataType> types;
        private final List<Batch> batches = new ArrayList<>();

        Collector(List<DataType> types) {
            this.types = types;
        }

        @Override
        public void consume(RowBatch batch) {
            int count = batch.getSelection().getCount();
            assertThat(count).isPositive();
            int[] bounds = {0, random.nextInt(count), count};
            BatchBuilder builder = new BatchBuilder(types);
            for (int part = bounds[1] == 0 ? 1 : 0; part < 2; part++) {
                int[] rows = Arrays.copyOfRange(batch.getSelection().getRows(), bounds[part], bounds[part + 1]);
                RowCopier.appendSubset(
                        batch, new RowSelection().setRows(rows, rows.length, batch.getRowCount()), builder);
            }
            batches.add(builder.build());
        }

        @Override
        public void finishUnit() {}

        @Override
        public void flush() {}
    }
}

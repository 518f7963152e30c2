package org.skyshard.executor.scan;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.executor.expression.AdaptiveView;
import org.skyshard.executor.expression.Coalescer;
import org.skyshard.executor.expression.CoalescingView;
import org.skyshard.executor.expression.ReleaseSchedule;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.fragment.CompiledInstance;
import org.skyshard.executor.fragment.Pipeline;
import org.skyshard.executor.fragment.TableRowBatch;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.scan.SliceExecution.PipelineAddress;

/**
 * One pass over a slice for a set of pipelines. Each batch of parent rows is followed by the batches of their children,
 * which end at parent boundaries unless one parent has too many, so that the parent's results serve all of them. Orphans come last.
 */
final class ScanPass {
    /** Queries that read the same columns run one after another, while those are in the cache. */
    private static final Comparator<Consumer> COLUMN_ORDER =
            Comparator.comparing(Consumer::columns, Comparators.lexicographical(Comparator.<Integer>naturalOrder()));

    /** Very wide queries get smaller batches, so that one thread's vectors of one table stay within this size. */
    private static final int MAXIMUM_VECTOR_BYTES = 32 << 20;

    /** Keeps the results for one table's dictionary entries, over all scan threads, within a 64th of the heap. */
    private static final long MAXIMUM_DICTIONARY_BYTES =
            Runtime.getRuntime().maxMemory() / 64 / Runtime.getRuntime().availableProcessors();

    private static final int MINIMUM_BATCH_ROW_COUNT = 64;

    /** The states of this many scans of a child table leave the cache between batches anyway, so its batches are twice as large. */
    private static final int MANY_CONSUMER_COUNT = 128;

    /** The children of one parent form one batch up to this multiple of the batch size, and are divided beyond it. */
    private static final int MAXIMUM_BATCH_GROWTH = 4;

    private final int maximumBatchRowCount;

    private final BufferPool pool;
    private final TableScan parent;
    private final Map<TableKey, TableScan> tables = new LinkedHashMap<>();
    private final List<PipelineAddress> otherPipelines = new ArrayList<>();
    private BitSet activeIndexes = new BitSet();
    private @Nullable ReleaseSchedule schedule;

    /** The pipelines over one table, with the graph that they share. */
    private static final class TableScan {
        final String name;
        final ExpressionGraph graph;
        final @Nullable ParentMapping parentMapping;
        final int idColumn;
        final Coalescer coalescer = new Coalescer();
        final List<Consumer> compiledConsumers = new ArrayList<>();

        /** The text and array columns that {@link #consumers} read. */
        final Set<Integer> bytesColumns = new HashSet<>();

        /** Those of active instances, in the order of execution. */
        final List<Consumer> consumers = new ArrayList<>();

        int firstViewIndex;
        int batchRowCount;

        TableScan(String name, ExpressionGraph graph, @Nullable ParentMapping parentMapping, int idColumn) {
            this.name = name;
            this.graph = graph;
            this.parentMapping = parentMapping;
            this.idColumn = idColumn;
        }
    }

    /** A pass outlasts its queries, and a value-added table can be replaced by one with another ID column. */
    private record TableKey(String name, int idColumn) {}

    private record Consumer(
            PipelineAddress address, AdaptiveView view, List<Integer> columns, List<Integer> bytesColumns) {}

    private record ChildCursor(TableScan table, ParentMapping mapping, TableRowBatch batch) {
        int limitRowCount(int firstRow) {
            return batch.limitRowCount(table.bytesColumns, firstRow, table.batchRowCount);
        }
    }

    ScanPass(String sliceTable, int batchRowCount, BufferPool pool) {
        maximumBatchRowCount = batchRowCount;

        this.pool = pool;
        parent = new TableScan(
                sliceTable, new ExpressionGraph(pool, MAXIMUM_DICTIONARY_BYTES), null, TableSchema.NO_COLUMN);
        tables.put(new TableKey(sliceTable, TableSchema.NO_COLUMN), parent);
        parent.batchRowCount = batchRowCount;
    }

    String getSliceTable() {
        return parent.name;
    }

    /** The pipeline runs only after {@link #activatePipelines}. */
    void addPipeline(CompiledInstance instance, int instanceIndex, int pipelineIndex) {
        Pipeline pipeline = instance.getPipelines().get(pipelineIndex);
        PipelineAddress address = new PipelineAddress(instanceIndex, pipelineIndex);
        if (!pipeline.readsSlice()) {
            otherPipelines.add(address);
            return;
        }
        String name = pipeline.source().getScan().getTable();
        TableScan table = name.equals(parent.name)
                ? parent
                : tables.computeIfAbsent(
                        new TableKey(name, instance.getFragment().getContext().getIdColumn(name)),
                        key -> new TableScan(
                                name,
                                new ExpressionGraph(pool, MAXIMUM_DICTIONARY_BYTES),
                                new ParentMapping(parent.graph),
                                key.idColumn()));
        RowView view = instance.getFragment().compileView(pipeline.view(), table.graph, table.parentMapping);
        table.compiledConsumers.add(new Consumer(
                address,
                table.parentMapping == null
                        ? new AdaptiveView(view)
                        : new CoalescingView(
                                view,
                                table.parentMapping,
                                table.idColumn,
                                pipeline.source().getOutputTypesCount()),
                pipeline.source().getScan().getColumnsList(),
                TableRowBatch.findBytesColumns(pipeline.source())));
    }

    /** Selects the pipelines that {@link #execute} runs, by their instance indexes. */
    void activatePipelines(BitSet instanceIndexes) {
        activeIndexes = instanceIndexes;
        if (schedule != null) {
            schedule.clearReferences();
        }
        List<RowView> views = new ArrayList<>();
        for (TableScan table : tables.values()) {
            table.firstViewIndex = views.size();
            table.compiledConsumers.sort(COLUMN_ORDER);
            table.consumers.clear();
            table.bytesColumns.clear();
            for (Consumer consumer : table.compiledConsumers) {
                if (instanceIndexes.get(consumer.address().instanceIndex())) {
                    table.consumers.add(consumer);
                    table.bytesColumns.addAll(consumer.bytesColumns());
                }
            }
            table.consumers.forEach(consumer -> views.add(consumer.view().getView()));
        }
        schedule = new ReleaseSchedule(views);
        for (TableScan table : tables.values()) {
            int affordableRowCount = MAXIMUM_VECTOR_BYTES / Double.BYTES / (schedule.getVectorCount(table.graph) + 1);
            int growth = table.parentMapping != null && table.consumers.size() >= MANY_CONSUMER_COUNT ? 2 : 1;
            table.batchRowCount = Math.min(
                    growth * maximumBatchRowCount,
                    Math.max(MINIMUM_BATCH_ROW_COUNT, Integer.highestOneBit(affordableRowCount)));
        }
    }

    /** Leaves the arrays in the pool for the pass that replaces this one. */
    void releaseVectors() {
        tables.values().forEach(table -> table.graph.releaseVectors());
    }

    void execute(SliceExecution execution) {
        for (PipelineAddress address : otherPipelines) {
            if (activeIndexes.get(address.instanceIndex())) {
                execution.runStep(address, (instance, pipeline) -> instance.runPipeline(pipeline, 0));
            }
        }
        try {
            scanSlice(execution);
        } finally {
            tables.values().forEach(table -> table.graph.detachInput());
        }
        for (TableScan table : tables.values()) {
            for (Consumer consumer : table.consumers) {
                execution.runStep(
                        consumer.address(), (_, pipeline) -> pipeline.head().finishUnit());
            }
        }
    }

    private void scanSlice(SliceExecution execution) {
        List<ChildCursor> children = new ArrayList<>();
        for (TableScan table : tables.values()) {
            if (table.parentMapping != null && !table.consumers.isEmpty()) {
                children.add(
                        new ChildCursor(table, table.parentMapping, execution.openTable(table.name, table.idColumn)));
            }
        }
        TableRowBatch parentBatch = execution.openTable(parent.name, parent.idColumn);
        int endRow = execution.slice.endRow();
        for (int firstRow = execution.slice.firstRow(), rowCount; firstRow < endRow; firstRow += rowCount) {
            rowCount = parentBatch.limitRowCount(
                    parent.bytesColumns, firstRow, Math.min(parent.batchRowCount, endRow - firstRow));
            parentBatch.setRange(firstRow, rowCount, null);
            pushBatch(execution, parent, parentBatch);
            for (ChildCursor child : children) {
                beginCoalescing(child.table());
                scanChildren(execution, child, firstRow, firstRow + rowCount);
                endCoalescing(execution, child.table());
            }
        }
        if (execution.slice.includesOrphans()) {
            children.forEach(child -> scanOrphans(execution, child, parentBatch.getTableRowCount()));
        }
    }

    private void scanChildren(SliceExecution execution, ChildCursor child, int parentBatchStart, int parentBatchEnd) {
        int[] offsets = execution.chunk.getChildOffsets(child.table().name, parentBatchStart, parentBatchEnd);
        int parentCount = parentBatchEnd - parentBatchStart;
        int firstParent = 0;
        while (firstParent < parentCount) {
            int firstRow = offsets[firstParent];
            int batchRowCount = child.limitRowCount(firstRow);
            int endParent = firstParent + 1;
            while (endParent < parentCount && offsets[endParent + 1] - firstRow <= batchRowCount) {
                endParent++;
            }
            if (offsets[endParent] - firstRow > MAXIMUM_BATCH_GROWTH * batchRowCount) {
                scanLargeParent(execution, child, firstParent, firstRow, offsets[endParent]);
            } else if (offsets[endParent] > firstRow) {
                child.mapping().setChildren(offsets, firstParent, endParent);
                child.batch()
                        .setRange(
                                firstRow,
                                offsets[endParent] - firstRow,
                                child.mapping().getRuns());
                pushBatch(execution, child.table(), child.batch());
            }
            firstParent = endParent;
        }
    }

    /** The batches have no runs, since a run must not continue in another batch. A coalesced batch would have some. */
    private void scanLargeParent(SliceExecution execution, ChildCursor child, int parent, int firstRow, int endRow) {
        endCoalescing(execution, child.table());
        for (int row = firstRow, rowCount; row < endRow; row += rowCount) {
            rowCount = Math.min(child.limitRowCount(row), endRow - row);
            child.mapping().setSomeChildren(parent, rowCount);
            child.batch().setRange(row, rowCount, null);
            pushBatch(execution, child.table(), child.batch());
        }
        beginCoalescing(child.table());
    }

    private static void beginCoalescing(TableScan child) {
        child.coalescer.beginCoalescing(
                Lists.transform(child.consumers, consumer -> (CoalescingView) consumer.view()), child.batchRowCount);
    }

    private static void endCoalescing(SliceExecution execution, TableScan child) {
        child.coalescer.endCoalescing(createRunner(execution, child));
    }

    private static Coalescer.StepRunner createRunner(SliceExecution execution, TableScan table) {
        return (index, step) -> execution.runStep(table.consumers.get(index).address(), (instance, pipeline) -> {
            instance.getFragment().getContext().checkCancelled();
            if (!pipeline.head().isSatisfied()) {
                step.accept(pipeline.head());
            }
        });
    }

    private void scanOrphans(SliceExecution execution, ChildCursor child, int parentRowCount) {
        RowRanges orphans = execution.chunk.findSelectedOrphans(child.table().name);
        if (orphans == null) {
            int firstOrphan = execution.chunk.getChildOffsets(child.table().name, parentRowCount, parentRowCount)[0];
            orphans = RowRanges.createRange(firstOrphan, child.batch().getTableRowCount());
        }
        orphans.visitBatches(child::limitRowCount, (firstRow, rowCount) -> {
            child.mapping().clearRuns();
            child.batch().setRange(firstRow, rowCount, null);
            pushBatch(execution, child.table(), child.batch());
            return true;
        });
    }

    private void pushBatch(SliceExecution execution, TableScan table, TableRowBatch batch) {
        table.graph.beginBatch(batch);
        Coalescer.StepRunner runner = createRunner(execution, table);
        BitSet bufferedViews = table.coalescer.bufferSharedRows(runner);
        for (int index = 0; index < table.consumers.size(); index++) {
            if (!bufferedViews.get(index)) {
                runner.runStep(index, table.consumers.get(index).view()::pushRows);
            }
            Objects.requireNonNull(schedule, "schedule").releaseAfter(table.firstViewIndex + index);
        }
    }
}

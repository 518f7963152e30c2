package org.skyshard.executor.fragment;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.expression.ArrayBatchSplitter;
import org.skyshard.executor.expression.PrecomputedColumns;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.ValueType;

/**
 * Identifies the views of a stage. A view is a chain of Filter, Project and {@link ViewJoin} nodes: its rows are a subset
 * of the rows of the node beneath it, its source. Immutable once analyzed.
 */
final class ViewPlan {
    private static final int NO_COLUMN = -1;
    private static final long MAXIMUM_BROADCAST_BYTES = 64 << 20;

    private final String sliceTable;
    /** A stage that reads a few objects or regions joins too few rows to repay a pass over a replicated table. */
    private final boolean readsFewRows;

    private final FragmentContext context;
    private final boolean scansChunks;
    private final MemoryReservation memory;
    private final List<DimensionCache.Lease> dimensionLeases = new ArrayList<>(0);
    private long broadcastBytes;
    private final PrecomputedColumns precomputedColumns = new PrecomputedColumns();
    private final IdentityHashMap<PlanNode, ViewJoin> joins = new IdentityHashMap<>(2);
    private final IdentityHashMap<PlanNode, ArrayBatchSplitter> splitters = new IdentityHashMap<>(2);

    @FunctionalInterface
    interface SubtreeReader {
        /** Returns the rows of an analyzed subtree if all units have the same and they are within the limits; else null. */
        @Nullable
        Batch readRows(PlanNode subtree, int maximumRowCount, long maximumBytes);
    }

    ViewPlan(Stage stage, FragmentContext context) {
        sliceTable = stage.getSliceTable();
        readsFewRows = Iterables.any(
                stage.getConstraintsList(), constraint -> !constraint.hasRange() && !constraint.hasSample());
        this.context = context;
        scansChunks = stage.getKind() == Stage.Kind.CHUNKS;
        memory = new MemoryReservation(context.getMemory());
    }

    void releaseMemory() {
        memory.close();
        dimensionLeases.forEach(DimensionCache.Lease::close);
    }

    /** Returns the source of the longest view that ends at the node; the node itself if there is no such view. */
    PlanNode findSource(PlanNode node) {
        PlanNode source = node;
        while (isInView(source)) {
            source = source.getInputs(0);
        }
        return source;
    }

    boolean isInView(PlanNode node) {
        return ((node.hasFilter() || node.hasProject()) && !splitters.containsKey(node)) || joins.containsKey(node);
    }

    /** Returns the splitter of a Filter or Project that copies arrays. Such a node is in no view, since it needs batches of its own size. */
    ArrayBatchSplitter getSplitter(PlanNode node) {
        return Objects.requireNonNull(splitters.get(node), "splitter");
    }

    @Nullable
    ViewJoin findJoin(PlanNode node) {
        return joins.get(node);
    }

    @Nullable
    PrecomputedColumns getPrecomputedColumns() {
        return readsFewRows ? null : precomputedColumns;
    }

    static boolean isScan(PlanNode node, Scan.Source source) {
        return node.hasScan() && node.getScan().getSource() == source;
    }

    /**
     * Finds the joins that can be views, from the leaves up, and reads the replicated tables that they use.
     */
    void analyzeTree(PlanNode node, SubtreeReader reader) {
        for (PlanNode input : node.getInputsList()) {
            analyzeTree(input, reader);
        }
        Join join = node.getJoin();
        ArrayBatchSplitter splitter = ArrayBatchSplitter.createSplitter(listExpressions(node));
        if (splitter != null) {
            // A hash join splits the batches of its condition, and a neighbor join evaluates its right input by itself.
            if (!node.hasJoin() && !isScan(findSource(node), Scan.Source.CHUNK_WITH_OVERLAP)) {
                splitters.put(node, splitter);
            }
            return;
        }
        if (!node.hasJoin() || join.getType() == JoinType.RIGHT || join.getType() == JoinType.FULL) {
            return;
        }
        Batch single = join.getLeftKeysCount() == 0 ? reader.readRows(node.getInputs(1), 1, Long.MAX_VALUE) : null;
        if (single != null && single.rowCount() == 1) {
            List<@Nullable Object> values = new ArrayList<>();
            for (DataType type : PlanTypes.getOutputTypes(node.getInputs(1))) {
                values.add(Vectors.getValue(single.getColumn(values.size()), type, 0));
            }
            joins.put(node, new ViewJoin.SingleRow(values));
        }
        for (int key = 0; key < join.getLeftKeysCount() && !joins.containsKey(node); key++) {
            ViewJoin view =
                    isChildOfParent(node.getInputs(0), join.getLeftKeys(key), node.getInputs(1), join.getRightKeys(key))
                            ? new ViewJoin.Parent(key)
                            : findDimension(node, key);
            if (view != null) {
                joins.put(node, view);
            }
        }
        if (!joins.containsKey(node) && scansChunks && !readsFewRows && join.getLeftKeysCount() == 1) {
            addBroadcast(node, reader);
        }
    }

    private static List<Expression> listExpressions(PlanNode node) {
        return switch (node.getKindCase()) {
            case FILTER -> List.of(node.getFilter().getCondition());
            case PROJECT -> node.getProject().getExpressionsList();
            case JOIN -> node.getJoin().hasCondition() ? List.of(node.getJoin().getCondition()) : List.of();
            default -> List.of();
        };
    }

    private void addBroadcast(PlanNode node, SubtreeReader reader) {
        PlanNode right = node.getInputs(1);
        DataType keyType =
                PlanTypes.toDataType(right.getOutputTypes(node.getJoin().getRightKeys(0)));
        Batch rows = BroadcastLookups.isSupportedKey(keyType)
                ? reader.readRows(
                        right,
                        DimensionTable.MAXIMUM_ROW_COUNT,
                        Math.min(MAXIMUM_BROADCAST_BYTES, context.getMemory().getLimitBytes() / 8))
                : null;
        ViewJoin.Broadcast view = rows == null ? null : BroadcastLookups.createJoin(node.getJoin(), rows, keyType);
        if (view != null) {
            long bytes = broadcastBytes + view.indexBytes() + Batches.getByteSize(view.values());
            if (memory.tryResize(bytes)) {
                broadcastBytes = bytes;
                joins.put(node, view);
            }
        }
    }

    static boolean hasEqualNulls(Join join, int key) {
        return key < join.getNullsEqualCount() && join.getNullsEqual(key);
    }

    /**
     * Returns true if the views are of a child table's slice and of its parent's, and the columns are the parent ID.
     * Whether NULL matches NULL is irrelevant to a join on those, because a parent's ID is never NULL.
     */
    boolean isChildOfParent(PlanNode child, int childColumn, PlanNode parent, int parentColumn) {
        return isSliceId(child, childColumn)
                && isSliceId(parent, parentColumn)
                && !findSource(child).getScan().getTable().equals(sliceTable)
                && findSource(parent).getScan().getTable().equals(sliceTable);
    }

    private boolean isSliceId(PlanNode view, int column) {
        PlanNode source = findSource(view);
        int sourceColumn = traceColumn(view, column);
        return isScan(source, Scan.Source.SLICE)
                && sourceColumn != NO_COLUMN
                // The row ID follows the stored columns.
                && sourceColumn < source.getScan().getColumnsCount()
                && source.getScan().getColumns(sourceColumn)
                        == context.getIdColumn(source.getScan().getTable());
    }

    private @Nullable ViewJoin findDimension(PlanNode node, int key) {
        PlanNode source = findSource(node.getInputs(1));
        int keyColumn = traceColumn(node.getInputs(1), node.getJoin().getRightKeys(key));
        if (!isScan(source, Scan.Source.REPLICATED)
                || source.getScan().getRowId()
                || source.getScan().hasJoinKeys()
                || keyColumn == NO_COLUMN
                || !isInteger(source.getOutputTypes(keyColumn))
                || hasEqualNulls(node.getJoin(), key)) {
            return null;
        }
        Scan scan = source.getScan();
        TableData data = context.getTable(scan.getTable());
        List<DataType> types = PlanTypes.getOutputTypes(source);
        DimensionCache cache = context.getDimensionCache();
        if (data.getRowCount() > DimensionTable.MAXIMUM_ROW_COUNT
                || DimensionTable.computeMinimumBytes(types, data.getRowCount()) > cache.getLimitBytes()) {
            return null;
        }
        dimensionLeases.add(cache.openLease());
        DimensionTable table = DimensionTable.loadTable(data, scan, types, keyColumn, dimensionLeases.getLast());
        if (table == null) {
            dimensionLeases.removeLast().close();
            return null;
        }
        long[] selectedRows =
                readsFewRows ? null : findSelectedRows(node.getInputs(1), table.columns(), data.getRowCount());
        return new ViewJoin.Dimension(key, table.rowLookup(), table.columns(), data.getRowCount(), selectedRows);
    }

    /**
     * Evaluates the right input's condition on the whole table, so that a left row looks up one bit instead of each column
     * of the condition. Returns null if there is no condition, or if it fails at some row, which the join may never reach.
     */
    private long @Nullable [] findSelectedRows(PlanNode view, List<ColumnVector> columns, int rowCount) {
        ExpressionGraph graph = new ExpressionGraph(new BufferPool());
        RowView rows = new ViewCompiler(this, graph, null).compileView(view);
        if (rows.selectsAllRows()) {
            return null;
        }
        TableRowBatch batch = new TableRowBatch(
                DimensionTable.viewColumns(findSource(view).getScan(), columns, rowCount), TableSchema.NO_COLUMN);
        long[] bits = Bitmaps.allocate(rowCount + 1);
        try {
            for (int firstRow = 0; firstRow < rowCount; firstRow += Batch.TARGET_ROW_COUNT) {
                batch.setRange(firstRow, Math.min(Batch.TARGET_ROW_COUNT, rowCount - firstRow), null);
                graph.beginBatch(batch);
                rows.selectRows();
                Bitmaps.orRange(rows.getSelection().getBitmap(), 0, bits, firstRow + 1, batch.getRowCount());
            }
        } catch (SkyshardException _) {
            return null;
        }
        return bits;
    }

    /** Returns the column of the view's source that a column of the view always equals, or NO_COLUMN. */
    private int traceColumn(PlanNode node, int column) {
        if (node.hasProject()) {
            Expression expression = node.getProject().getExpressions(column);
            if (expression.getCall().getFunction() == Function.CAST
                    && isInteger(expression.getType())
                    && isInteger(expression.getCall().getArguments(0).getType())
                    && expression.getTypeValue()
                            >= expression.getCall().getArguments(0).getTypeValue()) {
                expression = expression.getCall().getArguments(0);
            }
            return expression.hasColumn() ? traceColumn(node.getInputs(0), expression.getColumn()) : NO_COLUMN;
        }
        ViewJoin view = joins.get(node);
        if (view == null) {
            return node.hasFilter() ? traceColumn(node.getInputs(0), column) : column;
        }
        PlanNode left = node.getInputs(0);
        if (column < left.getOutputTypesCount()) {
            return traceColumn(left, column);
        }
        Join join = node.getJoin();
        boolean isRightKey = view.keyIndex() != ViewJoin.NO_KEY
                && column - left.getOutputTypesCount() == join.getRightKeys(view.keyIndex());
        return isRightKey && join.getType() == JoinType.INNER
                ? traceColumn(left, join.getLeftKeys(view.keyIndex()))
                : NO_COLUMN;
    }

    private static boolean isInteger(ValueType type) {
        return type == ValueType.SMALLINT || type == ValueType.INTEGER || type == ValueType.BIGINT;
    }
}

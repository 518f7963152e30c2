package org.skyshard.executor.join;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.neighbor.NeighborIndex;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Expression;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;

/**
 * Evaluates a chain of Filter and Project nodes over a CHUNK_WITH_OVERLAP scan. Rows keep their stored positions (the
 * chunk's, then the overlap's), so that queries with different filters share stored columns and the index on them. Each
 * column and filter is computed on first use, once for each chunk read. Thread-safe.
 */
final class ChunkRelation {
    private static final int BLOCK_ROW_COUNT = Batch.TARGET_ROW_COUNT;

    private final ChunkData chunk;
    private final List<TableData> parts;
    private final int rowCount;

    /** Identifies a column's values: a stored column, or an expression over the selected rows of a node. */
    private sealed interface ColumnKey {}

    private record StoredColumn(String table, int column, ValueType type) implements ColumnKey {}

    private record ComputedColumn(PlanNode input, Expression expression) implements ColumnKey {}

    private record SelectionKey(PlanNode filter) {}

    private record IndexKey(
            ColumnKey ra, ColumnKey dec, @Nullable PlanNode filteredRows) {}

    private record RegistryKey(ColumnKey ra) {}

    ChunkRelation(ChunkData chunk, PlanNode root) {
        this.chunk = chunk;
        PlanNode scan = root;
        while (!scan.hasScan()) {
            scan = scan.getInputs(0);
        }
        String table = scan.getScan().getTable();
        parts = List.of(chunk.getTable(table), chunk.getOverlap(table));
        rowCount = parts.stream().mapToInt(TableData::getRowCount).sum();
    }

    /** Returns a column that is defined at the node's selected rows. */
    ColumnVector getColumn(PlanNode node, int index) {
        return getColumn(resolveColumn(node, index));
    }

    /** Returns a bitmap of the node's rows, or null if it has every stored row. */
    long @Nullable [] getSelectedRows(PlanNode node) {
        if (node.hasFilter()) {
            return getShared(new SelectionKey(node), long[].class, () -> evaluateFilter(node));
        }
        return node.hasScan() ? null : getSelectedRows(node.getInputs(0));
    }

    /** Returns an index of the node's rows; if {@code shared}, one of all rows, which serves other filters too. */
    NeighborIndex getIndex(PlanNode node, int raColumn, int decColumn, boolean shared) {
        long[] indexedRows = shared ? null : getSelectedRows(node);
        IndexKey key = new IndexKey(
                resolveColumn(node, raColumn), resolveColumn(node, decColumn), indexedRows == null ? null : node);
        return getShared(
                key,
                NeighborIndex.class,
                () -> new NeighborIndex(
                        ((DoubleColumn) getColumn(key.ra())).values(),
                        ((DoubleColumn) getColumn(key.dec())).values(),
                        rowCount,
                        indexedRows));
    }

    JoinRegistry getRegistry(PlanNode node, int raColumn) {
        return chunk.getShared(new RegistryKey(resolveColumn(node, raColumn)), JoinRegistry.class, JoinRegistry::new);
    }

    private static ColumnKey resolveColumn(PlanNode node, int index) {
        if (node.hasScan()) {
            return new StoredColumn(
                    node.getScan().getTable(), node.getScan().getColumns(index), node.getOutputTypes(index));
        }
        if (node.hasFilter()) {
            return resolveColumn(node.getInputs(0), index);
        }
        Expression expression = node.getProject().getExpressions(index);
        return expression.hasColumn()
                ? resolveColumn(node.getInputs(0), expression.getColumn())
                : new ComputedColumn(node.getInputs(0), expression);
    }

    private ColumnVector getColumn(ColumnKey key) {
        return getShared(key, ColumnVector.class, () -> switch (key) {
            case StoredColumn stored -> readColumn(stored);
            case ComputedColumn computed -> evaluateColumn(computed);
        });
    }

    /** Computes outside {@link ChunkData#getShared}, because one value needs others. */
    private <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return type.cast(chunk.getShared(key, Supplier.class, () -> Suppliers.memoize(supplier::get))
                .get());
    }

    private ColumnVector readColumn(StoredColumn column) {
        ColumnBuilder builder = ColumnBuilder.create(PlanTypes.toDataType(column.type()));
        builder.reserve(rowCount);
        for (TableData part : parts) {
            ColumnReader reader = part.openColumn(column.column());
            for (int start = 0; start < part.getRowCount(); start += BLOCK_ROW_COUNT) {
                int count = Math.min(BLOCK_ROW_COUNT, part.getRowCount() - start);
                builder.appendRange(reader.read(start, count), 0, count);
            }
        }
        return builder.build();
    }

    private ColumnVector evaluateColumn(ComputedColumn column) {
        ExpressionEvaluator evaluator = new ExpressionEvaluator(column.expression());
        ColumnBuilder builder =
                ColumnBuilder.create(PlanTypes.toDataType(column.expression().getType()));
        builder.reserve(rowCount);
        int[] rows = new int[BLOCK_ROW_COUNT];
        for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
            Block block = new Block(column.input(), start);
            long[] selected = block.getSelection().getBitmap();
            for (int row = 0; row < block.getRowCount(); row++) {
                rows[row] = row | (int) (selected[row >>> 6] >>> row & 1) - 1;
            }
            ColumnVector values =
                    block.getSelection().getCount() == 0 ? builder.getVector() : evaluator.evaluate(block);
            builder.appendRows(values, rows, 0, block.getRowCount());
        }
        return builder.build();
    }

    private long[] evaluateFilter(PlanNode filter) {
        ExpressionEvaluator evaluator =
                new ExpressionEvaluator(filter.getFilter().getCondition());
        long[] selectedRows = Bitmaps.allocate(rowCount);
        for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
            Block block = new Block(filter.getInputs(0), start);
            if (block.getSelection().getCount() > 0) {
                Bitmaps.orRange(evaluator.filter(block).getBitmap(), 0, selectedRows, start, block.getRowCount());
            }
        }
        return selectedRows;
    }

    /** A cache-sized range of a node's rows. */
    private final class Block implements RowBatch {
        private final PlanNode node;
        private final int firstRow;
        private final RowSelection selection;

        Block(PlanNode node, int firstRow) {
            this.node = node;
            this.firstRow = firstRow;
            int count = Math.min(BLOCK_ROW_COUNT, rowCount - firstRow);
            long[] bitmap = getSelectedRows(node);
            selection = bitmap == null
                    ? RowSelection.createAll(count)
                    : new RowSelection()
                            .setBitmap(
                                    Arrays.copyOfRange(bitmap, firstRow >>> 6, Bitmaps.getWordCount(firstRow + count)),
                                    count);
        }

        @Override
        public int getRowCount() {
            return Math.min(BLOCK_ROW_COUNT, rowCount - firstRow);
        }

        @Override
        public Selection getSelection() {
            return selection;
        }

        @Override
        public ColumnVector getColumn(int index) {
            return Vectors.slice(ChunkRelation.this.getColumn(node, index), firstRow, getRowCount());
        }
    }
}

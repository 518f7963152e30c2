package org.skyshard.storage.merge;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;

/** Views of a {@link ChunkTable}'s files, as one table. Thread-safe. */
final class MergedTable implements TableData {
    final ChunkTable layout;
    final List<? extends TableData> files;

    /** A thread reads all columns of one range before the next range. */
    private final Map<Thread, MergePlan> lastPlans = new ConcurrentHashMap<>();

    MergedTable(ChunkTable layout, List<? extends TableData> files) {
        this.layout = layout;
        this.files = files;
    }

    @Override
    public int getRowCount() {
        return layout.getRowCount();
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        return new MergedColumnReader(getType(columnIndex)).attachColumn(this, columnIndex);
    }

    @Override
    public ColumnReader reopenColumn(int columnIndex, ColumnReader detachedReader) {
        return detachedReader instanceof MergedColumnReader reader && reader.type == getType(columnIndex)
                ? reader.attachColumn(this, columnIndex)
                : openColumn(columnIndex);
    }

    MergePlan getPlan(int firstRow, int rowCount) {
        MergePlan plan = lastPlans.get(Thread.currentThread());
        if (plan == null || plan.firstRow != firstRow || plan.rowCount != rowCount) {
            plan = new MergePlan(layout, firstRow, rowCount);
            lastPlans.put(Thread.currentThread(), plan);
        }
        return plan;
    }

    private DataType getType(int column) {
        return layout.getDirectory(0).getType(column);
    }
}

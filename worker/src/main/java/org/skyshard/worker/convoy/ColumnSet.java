package org.skyshard.worker.convoy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/** The column indexes, by table, that one or more stages read from a chunk and from its overlap. */
public record ColumnSet(Map<String, BitSet> chunkColumns, Map<String, BitSet> overlapColumns) {
    private static ColumnSet createEmpty() {
        return new ColumnSet(new HashMap<>(), new HashMap<>());
    }

    static ColumnSet collect(Stage stage) {
        ColumnSet columns = createEmpty();
        Stages.streamScans(stage).forEach(scan -> {
            if (scan.getSource() == Scan.Source.SLICE || scan.getSource() == Scan.Source.CHUNK_WITH_OVERLAP) {
                scan.getColumnsList().forEach(getColumns(columns.chunkColumns, scan.getTable())::set);
            }
            if (scan.getSource() == Scan.Source.CHUNK_WITH_OVERLAP) {
                scan.getColumnsList().forEach(getColumns(columns.overlapColumns, scan.getTable())::set);
            }
        });
        return columns;
    }

    static ColumnSet unite(List<OpenPartial> riders) {
        ColumnSet union = createEmpty();
        riders.forEach(rider -> union.addAll(rider.task.columns));
        return union;
    }

    private void addAll(ColumnSet other) {
        other.chunkColumns.forEach(
                (table, columns) -> getColumns(chunkColumns, table).or(columns));
        other.overlapColumns.forEach(
                (table, columns) -> getColumns(overlapColumns, table).or(columns));
    }

    /** Returns true if a child of the slice table is read. */
    public boolean includesChildOf(String sliceTable) {
        return chunkColumns.keySet().stream()
                .anyMatch(table -> !table.equals(sliceTable) && !overlapColumns.containsKey(table));
    }

    private static BitSet getColumns(Map<String, BitSet> columns, String table) {
        return columns.computeIfAbsent(table, _ -> new BitSet());
    }
}

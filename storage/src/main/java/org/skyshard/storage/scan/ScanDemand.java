package org.skyshard.storage.scan;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.skyshard.storage.pruning.RowConstraint;

/**
 * What one scan reads from a chunk. Both maps give column indexes by table.
 *
 * @param sliceColumns are read for the rows of each slice
 * @param wholeColumns are read for all rows of the chunk and of its overlap
 */
public record ScanDemand(
        Map<String, BitSet> sliceColumns, Map<String, BitSet> wholeColumns, List<RowConstraint> constraints) {
    /** Returns the columns of all the demands, without constraints. */
    static ScanDemand uniteColumns(List<ScanDemand> demands) {
        ScanDemand union = new ScanDemand(new TreeMap<>(), new TreeMap<>(), List.of());
        for (ScanDemand demand : demands) {
            addColumns(demand.sliceColumns, union.sliceColumns);
            addColumns(demand.wholeColumns, union.wholeColumns);
        }
        return union;
    }

    /** Returns the columns of both kinds. */
    Map<String, BitSet> getAllColumns() {
        Map<String, BitSet> columns = new TreeMap<>();
        addColumns(sliceColumns, columns);
        addColumns(wholeColumns, columns);
        return columns;
    }

    BitSet getColumns(String table) {
        BitSet columns = new BitSet();
        columns.or(sliceColumns.getOrDefault(table, columns));
        columns.or(wholeColumns.getOrDefault(table, columns));
        return columns;
    }

    private static void addColumns(Map<String, BitSet> source, Map<String, BitSet> target) {
        source.forEach((table, columns) ->
                target.computeIfAbsent(table, _ -> new BitSet()).or(columns));
    }
}

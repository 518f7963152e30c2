package org.skyshard.worker.convoy;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.skyshard.exchange.task.RowConstraints;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.scan.ScanDemand;

/** Finds what a stage reads from each chunk. */
public final class ScanDemands {
    private ScanDemands() {}

    public static ScanDemand createDemand(Stage stage) {
        return new ScanDemand(
                collectColumns(stage, Scan.Source.SLICE),
                collectColumns(stage, Scan.Source.CHUNK_WITH_OVERLAP),
                collectConstraints(stage));
    }

    /** Returns the constraints that prune rows without reading a page or an input. */
    private static List<RowConstraint> collectConstraints(Stage stage) {
        return stage.getConstraintsList().stream()
                .filter(constraint -> constraint.hasRange() || constraint.hasRegions() || constraint.hasSample())
                .map(RowConstraints::convert)
                .toList();
    }

    private static Map<String, BitSet> collectColumns(Stage stage, Scan.Source source) {
        Map<String, BitSet> columns = new TreeMap<>();
        Stages.streamScans(stage)
                .filter(scan -> scan.getSource() == source)
                .forEach(scan -> scan.getColumnsList()
                        .forEach(columns.computeIfAbsent(scan.getTable(), _ -> new BitSet())::set));
        return columns;
    }
}

package org.skyshard.coordinator.query;

import java.util.Map;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/** Decides from its estimated cost whether a query starts in the interactive priority class. A wrong guess is demoted later. */
final class QueryClassifier {
    /** About 100 ms of one core. */
    private static final double MAXIMUM_ROW_COUNT = 5_000_000;

    private static final long MAXIMUM_UNPRUNED_ROW_COUNT = 300_000;

    private static final long MAXIMUM_BYTE_COUNT = 64 << 20;

    /** A chunk is on one disk, which needs 130 ms for this at 125 MiB/s. */
    private static final long MAXIMUM_BYTES_PER_CHUNK = 16 << 20;

    static final int MAXIMUM_CHUNK_COUNT = 64;

    private static final long MAXIMUM_ROW_LIMIT = 100_000;

    /** Reading any row of a chunk decodes a page of each column. */
    private static final long ROWS_PER_CHUNK_OPENING = 1024;

    private QueryClassifier() {}

    static boolean isInteractive(PreparedQuery query, Map<Integer, StageChunks> stageChunks) {
        double rowCount = (double) query.unpartitionedRowCount();
        long byteCount = 0;
        for (int id = 0; id < query.plan().getStagesCount(); id++) {
            Stage stage = query.plan().getStages(id);
            StageChunks chunks = stageChunks.get(id);
            if (chunks != null && !hasSmallLimit(stage)) {
                if (stage.getConstraintsCount() == 0
                        || readsMostRows(query, stage, chunks)
                        || chunks.estimatedByteCount()
                                > MAXIMUM_BYTES_PER_CHUNK * Math.max(1, countChunks(stage, chunks))
                        || (!chunks.isLookup() && countChunks(stage, chunks) > MAXIMUM_CHUNK_COUNT)) {
                    return false;
                }
                rowCount += (double) chunks.estimatedRowCount();
                byteCount += chunks.estimatedByteCount();
            }
            Scan resultScan = Stages.findResultScan(stage).orElse(null);
            if (resultScan != null) {
                rowCount += (double) resultScan.getRowCount();
                byteCount += Math.round(query.getTable(resultScan.getTable()).estimateBytes(resultScan.getRowCount()));
            }
            for (Scan scan : Stages.listScans(stage)) {
                if (scan.getSource() == Scan.Source.ATTACHED) {
                    rowCount += (double) query.getTable(scan.getTable()).rowCount();
                }
            }
        }
        return rowCount <= MAXIMUM_ROW_COUNT && byteCount <= MAXIMUM_BYTE_COUNT;
    }

    /** Returns whether the stage's row limit bounds both its rows and their decoded size. */
    static boolean hasSmallLimit(Stage stage) {
        return stage.hasRowLimit()
                && stage.getRowLimit() <= MAXIMUM_ROW_LIMIT
                && stage.getRowLimit()
                                * Long.BYTES
                                * Stages.streamScans(stage)
                                        .mapToLong(Scan::getColumnsCount)
                                        .sum()
                        <= MAXIMUM_BYTES_PER_CHUNK;
    }

    /** An interactive task has one thread, so constraints that prune little leave a scan much faster. */
    private static boolean readsMostRows(PreparedQuery query, Stage stage, StageChunks chunks) {
        return chunks.estimatedRowCount() > MAXIMUM_UNPRUNED_ROW_COUNT
                && !chunks.isLookup()
                && Stages.getRoutedInputs(stage).isEmpty()
                && 2 * chunks.estimatedRowCount()
                        > Stages.streamScans(stage)
                                .filter(scan -> scan.getSource() != Scan.Source.REPLICATED)
                                .mapToLong(
                                        scan -> query.getTable(scan.getTable()).rowCount())
                                .sum();
    }

    /** Estimates the work of one of a query's tasks, as a sum of rows and bytes read. */
    static long estimateTaskCost(Map<Integer, StageChunks> stageChunks, int workerCount) {
        return stageChunks.values().stream()
                .mapToLong(stage -> {
                    long chunkCount = stage.chunks().getCardinality();
                    return (stage.estimatedRowCount()
                                    + stage.estimatedByteCount()
                                    + ROWS_PER_CHUNK_OPENING * chunkCount)
                            / Math.max(1, Math.min(chunkCount, workerCount));
                })
                .max()
                .orElse(0);
    }

    /** The chunks of a routed input are not known yet, so each of its rows counts as one. */
    private static long countChunks(Stage stage, StageChunks chunks) {
        return Stages.getRoutedInputs(stage).stream()
                .mapToLong(RoutedInput::getEstimatedRowCount)
                .reduce(chunks.chunks().getCardinality(), Math::min);
    }
}

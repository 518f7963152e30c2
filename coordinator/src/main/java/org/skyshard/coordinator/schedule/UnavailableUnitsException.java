package org.skyshard.coordinator.schedule;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stages;

/** The failure of a query some of whose units could run nowhere for the whole grace period. */
public final class UnavailableUnitsException extends SkyshardException {
    private static final long serialVersionUID = 1;
    /** Keeps the message within a job record. */
    private static final int MAXIMUM_LISTED_UNITS = 20_000;

    private UnavailableUnitsException(ErrorCode code, String message) {
        super(code, message);
    }

    static SkyshardException create(QuerySpecification query, StageExecution stage, RoaringBitmap units) {
        @Nullable SkyshardException cause = stage.failures.findCause(units);
        if (cause != null && cause.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
            return cause;
        }
        String suffix = cause == null ? "" : " (last error: " + cause.getMessage() + ")";
        Scan resultScan = Stages.findResultScan(stage.stage).orElse(null);
        if (resultScan != null) {
            return new UnavailableUnitsException(
                    ErrorCode.CHUNKS_UNAVAILABLE,
                    "no worker can process row ranges " + formatUnits(units) + " of table " + resultScan.getTable()
                            + suffix);
        }
        if (!stage.isChunkStage()) {
            List<String> replicatedTables = Stages.streamScans(stage.stage)
                    .filter(scan -> scan.getSource() == Scan.Source.REPLICATED)
                    .map(Scan::getTable)
                    .distinct()
                    .toList();
            if (cause != null && !replicatedTables.isEmpty()) {
                return new UnavailableUnitsException(
                        ErrorCode.UNAVAILABLE,
                        "no reachable worker can read the replicated tables " + replicatedTables + suffix);
            }
            return new UnavailableUnitsException(
                    ErrorCode.UNAVAILABLE, "no worker is reachable to run stage " + stage.id + suffix);
        }
        return new UnavailableUnitsException(
                ErrorCode.CHUNKS_UNAVAILABLE,
                "release " + query.getSource(stage).releaseName() + " has no reachable replica of chunks "
                        + formatUnits(units) + suffix);
    }

    static String formatUnits(RoaringBitmap units) {
        int omittedCount = units.getCardinality() - MAXIMUM_LISTED_UNITS;
        return units.stream()
                        .limit(MAXIMUM_LISTED_UNITS)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(", ", "[", "]"))
                + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
    }
}

package org.skyshard.coordinator.release;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;

/** The status of one load, which its thread updates and any thread reads. */
final class LoadProgress {
    private final String release;
    private LoadStatus.State state = LoadStatus.State.RUNNING;
    private String phase = "planning";
    private int finishedUnits;
    private int totalUnits;
    private @Nullable ErrorCode errorCode;
    private String message = "";
    private Map<String, String> totals = Map.of();

    LoadProgress(String release) {
        this.release = release;
    }

    synchronized LoadStatus getStatus() {
        return new LoadStatus(release, state, phase, finishedUnits, totalUnits, errorCode, message, totals);
    }

    synchronized void startPhase(String description, int unitCount) {
        phase = description;
        finishedUnits = 0;
        totalUnits = unitCount;
    }

    synchronized void finishUnit() {
        finishedUnits++;
        message = "";
    }

    synchronized void reportRetry(String cause) {
        message = "retrying after: " + cause;
    }

    synchronized void reportTotals(Map<String, String> knownTotals) {
        totals = knownTotals;
    }

    synchronized void reportSuccess() {
        state = LoadStatus.State.STAGED;
        message = "";
    }

    synchronized void reportFailure(ErrorCode code, String cause) {
        state = LoadStatus.State.FAILED;
        errorCode = code;
        message = cause;
    }
}

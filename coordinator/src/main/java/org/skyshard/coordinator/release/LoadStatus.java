package org.skyshard.coordinator.release;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;

/**
 * The progress of a load or generation on the coordinator that drives it.
 *
 * @param phase what is being done, in words
 * @param message the error of a failed load, or why a running one is retrying; otherwise empty
 * @param totals a generated catalog's known totals, each named by the SQL that must return it
 * @param coordinator the ID of that coordinator; {@link LoadStatusRouter} sets it
 */
public record LoadStatus(
        String release,
        State state,
        String phase,
        int finishedUnits,
        int totalUnits,
        @Nullable ErrorCode errorCode,
        String message,
        Map<String, String> totals,
        String coordinator) {
    /** The phase of a request whose release was complete before it. */
    public static final String ALREADY_LOADED_PHASE = "already loaded";

    public LoadStatus(
            String release,
            State state,
            String phase,
            int finishedUnits,
            int totalUnits,
            @Nullable ErrorCode errorCode,
            String message,
            Map<String, String> totals) {
        this(release, state, phase, finishedUnits, totalUnits, errorCode, message, totals, "");
    }

    LoadStatus withCoordinator(String coordinatorId) {
        return new LoadStatus(
                release, state, phase, finishedUnits, totalUnits, errorCode, message, totals, coordinatorId);
    }

    public enum State {
        RUNNING,
        /** The release is complete, and can be published. */
        STAGED,
        FAILED
    }
}

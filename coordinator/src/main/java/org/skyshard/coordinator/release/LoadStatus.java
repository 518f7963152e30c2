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
 */
public record LoadStatus(
        String release,
        State state,
        String phase,
        int finishedUnits,
        int totalUnits,
        @Nullable ErrorCode errorCode,
        String message,
        Map<String, String> totals) {
    public enum State {
        RUNNING,
        /** The release is complete, and can be published. */
        STAGED,
        FAILED
    }
}

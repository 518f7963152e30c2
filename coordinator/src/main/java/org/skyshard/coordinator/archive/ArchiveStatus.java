package org.skyshard.coordinator.archive;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;

/**
 * The progress of the last {@code release archive} of a release. Only the coordinator that drives it counts the files.
 *
 * @param message the error of a failed command, or why a running one is retrying; otherwise empty
 */
public record ArchiveStatus(
        String url,
        State state,
        int finishedFiles,
        int totalFiles,
        @Nullable ErrorCode errorCode,
        String message) {
    public enum State {
        RUNNING,
        ARCHIVED,
        FAILED
    }
}

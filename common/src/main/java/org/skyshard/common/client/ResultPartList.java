package org.skyshard.common.client;

import java.util.List;

/**
 * The files into which a job's result is divided, in the order of its rows.
 *
 * @param resultId identifies the execution of the job, which runs again if a metadata restore loses its completion
 * @param overflow true if MAXREC removed rows
 */
public record ResultPartList(String resultId, String release, long rowCount, boolean overflow, List<Part> parts) {
    /** A complete file of its format. Every coordinator serves the path of {@code url}. */
    public record Part(String name, String url, long rowCount) {}
}

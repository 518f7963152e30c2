package org.skyshard.tap.protocol;

import java.util.function.Supplier;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.tap.format.ResultFormat;

/**
 * A job's result, or a part of it, in one format. Its bytes are the same on every coordinator.
 *
 * @param jobResult opens all rows of the job
 */
record ResultFile(String jobId, ResultPart part, ResultFormat format, Supplier<QueryResult> jobResult) {
    /** Change it whenever an encoder's bytes change, so that neither a download nor a layout is used across versions. */
    private static final int ENCODING_VERSION = 4;

    /** Identifies the bytes. */
    String getKey() {
        return jobId + "-" + part.number() + "-" + part.count() + "-" + format + "-" + ENCODING_VERSION;
    }

    QueryResult openResult() {
        return part.selectRows(jobResult.get());
    }
}

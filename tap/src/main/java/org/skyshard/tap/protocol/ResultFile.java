package org.skyshard.tap.protocol;

import java.util.function.Supplier;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.tap.format.ResultFormat;

/**
 * A job's result, or a part of it, in one format. Its bytes are the same on every coordinator.
 *
 * @param endMillis identifies the execution, since a job runs again if a restore or forced start loses its completion
 * @param jobResult opens all rows of the job
 */
record ResultFile(String jobId, long endMillis, ResultPart part, ResultFormat format, Supplier<QueryResult> jobResult) {

    /** Identifies the bytes. */
    String getKey() {
        return jobId + "-" + endMillis + "-" + part.number() + "-" + part.count() + "-" + format + "-"
                + RowGroupMeasurer.ENCODING_VERSION;
    }

    String formatEntityTag() {
        return "\"" + getKey() + "\"";
    }

    QueryResult openResult() {
        return part.selectRows(jobResult.get());
    }
}

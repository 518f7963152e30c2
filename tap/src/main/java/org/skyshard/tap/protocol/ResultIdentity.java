package org.skyshard.tap.protocol;

import com.google.common.base.Splitter;
import java.util.Set;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.http.HttpCall;

/**
 * Keeps a client from combining pieces of two files. Two executions of a job can order their rows differently, and two
 * versions can encode them differently.
 */
final class ResultIdentity {
    /** The formats whose bytes are the same in all released versions. */
    private static final Set<ResultFormat> STABLE_FORMATS = Set.of(ResultFormat.CSV, ResultFormat.TSV);

    private static final String ENCODING = Integer.toString(RowGroupMeasurer.ENCODING_VERSION);

    private ResultIdentity() {}

    /** Returns the query string with which a URL denotes one byte sequence. */
    static String formatParameters(long endMillis) {
        return "RESULT_ID=" + endMillis + "&ENCODING=" + ENCODING;
    }

    /** Evaluates the header as RFC 9110, section 13.1.1 does. Returns true if it is absent. */
    static boolean matchesIfMatch(HttpCall call, ResultFile file) {
        String header = call.getHeader("If-Match");
        return header == null || header.equals("*") || listsEntityTag(call, file);
    }

    /** Throws CONFLICT if the request names another file, or is for a piece of a file that it does not identify and that may have changed. */
    static void checkRequest(HttpCall call, ResultFile file, JobService jobs) {
        String resultId = call.getParameters().getValue("RESULT_ID");
        if (resultId != null && !resultId.equals(Long.toString(file.endMillis()))) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "the result of job " + file.jobId() + " has RESULT_ID=" + file.endMillis() + ", not " + resultId
                            + "; the job may have run again, so restart the download");
        }
        String range = call.getHeader("Range");
        boolean isUnconditionalRange = range != null
                && !range.equals("bytes=0-")
                && call.getHeader("If-Range") == null
                && !listsEntityTag(call, file);
        if ((isUnconditionalRange || file.part().count() > 1)
                && resultId == null
                && jobs.mayHaveEarlierResult(file.jobId())) {
            throw createConflict(file, "may have run again after a recovery of the metadata");
        }
        String encoding = call.getParameters().getValue("ENCODING");
        if (isUnconditionalRange
                && !STABLE_FORMATS.contains(file.format())
                && (encoding == null ? jobs.mayHaveEarlierEncoding(file.jobId()) : !encoding.equals(ENCODING))) {
            throw createConflict(file, "may have had a file with other bytes before the cluster's upgrade");
        }
    }

    private static boolean listsEntityTag(HttpCall call, ResultFile file) {
        String header = call.getHeader("If-Match");
        return header != null
                && Splitter.on(',').trimResults().splitToList(header).contains(file.formatEntityTag());
    }

    private static SkyshardException createConflict(ResultFile file, String cause) {
        return new SkyshardException(
                ErrorCode.CONFLICT,
                "job " + file.jobId() + " " + cause + "; delete what you have fetched and restart the download, with "
                        + formatParameters(file.endMillis()) + " in the URL");
    }
}

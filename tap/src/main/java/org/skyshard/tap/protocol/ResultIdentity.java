package org.skyshard.tap.protocol;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;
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

    /** Evaluates the header as RFC 9110, section 13.1.1 does. If its condition is false, sends 412 and returns false. */
    static boolean checkIfMatch(HttpCall call, String entityTag) throws IOException {
        String header = call.getHeader("If-Match");
        if (header == null || header.equals("*") || listsEntityTag(call, entityTag)) {
            return true;
        }
        call.setStatus(HttpStatus.PRECONDITION_FAILED_412);
        call.sendText("If-Match does not name the file's ETag " + entityTag + "; restart the download\n");
        return false;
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
                && !listsEntityTag(call, file.formatEntityTag());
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

    private static boolean listsEntityTag(HttpCall call, String entityTag) {
        String header = call.getHeader("If-Match");
        return header != null
                && Splitter.on(',').trimResults().splitToList(header).contains(entityTag);
    }

    private static SkyshardException createConflict(ResultFile file, String cause) {
        return new SkyshardException(
                ErrorCode.CONFLICT,
                "job " + file.jobId() + " " + cause + "; delete what you have fetched and restart the download, with "
                        + formatParameters(file.endMillis()) + " in the URL");
    }
}

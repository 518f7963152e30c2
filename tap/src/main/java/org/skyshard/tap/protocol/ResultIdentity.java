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

    static boolean isStable(ResultFormat format) {
        return STABLE_FORMATS.contains(format);
    }

    /** Returns the query string with which a URL denotes one byte sequence. A relayed file does not have this version's encoding. */
    static String formatParameters(long endMillis, boolean isRelayed) {
        return "RESULT_ID=" + endMillis + (isRelayed ? "" : "&ENCODING=" + ENCODING);
    }

    /** Returns true if the request names this version's bytes, or is from a client that compares the tags of its segments. */
    static boolean selectsOwnEncoding(HttpCall call, ResultFile file) {
        return ENCODING.equals(call.getParameters().getValue("ENCODING"))
                || comparesEntityTags(call)
                || listsEntityTag(call, file.formatEntityTag());
    }

    /** Returns true if the request is from the {@code skyshard} command. */
    static boolean comparesEntityTags(HttpCall call) {
        return call.getParameters().getValue("LINKS") != null;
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
    static void checkRequest(HttpCall call, ResultFile file, JobService jobs, boolean isRelayed) {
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
            throw createConflict(file, isRelayed, "may have run again after a recovery of the metadata");
        }
        String encoding = call.getParameters().getValue("ENCODING");
        if (isUnconditionalRange
                && !isRelayed
                && !isStable(file.format())
                && (encoding == null ? jobs.mayHaveEarlierEncoding(file.jobId()) : !encoding.equals(ENCODING))) {
            throw createConflict(file, false, "may have had a file with other bytes before the cluster's upgrade");
        }
    }

    private static boolean listsEntityTag(HttpCall call, String entityTag) {
        String header = call.getHeader("If-Match");
        return header != null
                && Splitter.on(',').trimResults().splitToList(header).contains(entityTag);
    }

    private static SkyshardException createConflict(ResultFile file, boolean isRelayed, String cause) {
        return new SkyshardException(
                ErrorCode.CONFLICT,
                "job " + file.jobId() + " " + cause + "; delete what you have fetched and restart the download, with "
                        + formatParameters(file.endMillis(), isRelayed) + " in the URL");
    }
}

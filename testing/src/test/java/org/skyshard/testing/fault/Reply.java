package org.skyshard.testing.fault;

import java.util.Set;

/**
 * What a client received. Absent texts are empty.
 *
 * @param phase a job's phase; in phase ERROR, {@code errorCode} and {@code message} are the job's
 * @param answer for CREATE TABLE, the reported row count with a digest of 0
 * @param errorCode an ErrorCode of the server, or one of the constants here
 */
record Reply(String jobId, String phase, String release, Answer answer, String errorCode, String message) {
    /** The request failed before any response. */
    static final String NO_CONNECTION = "NO_CONNECTION";
    /** The connection broke during a result, which every client notices. */
    static final String BROKEN_TRANSFER = "BROKEN_TRANSFER";
    /** A result ended normally with other than the announced rows, which a plain CSV client does not notice. */
    static final String TRUNCATED = "TRUNCATED";

    static final String TIMEOUT = "TIMEOUT";
    static final Reply SUCCESS = createJob("", "");

    static Reply createJob(String jobId, String phase) {
        return new Reply(jobId, phase, "", null, "", "");
    }

    static Reply createAnswer(String release, Answer answer) {
        return new Reply("", "", release, answer, "", "");
    }

    static Reply createError(String errorCode, String message) {
        return new Reply("", "", "", null, errorCode, message);
    }

    boolean hasError() {
        return !errorCode.isEmpty();
    }

    boolean reportsUnknownTable() {
        return errorCode.equals("INVALID_QUERY")
                && (message.contains("unknown table mydb.") || message.contains(" was dropped"));
    }

    boolean hasFinalPhase() {
        return Set.of("COMPLETED", "ERROR", "ABORTED").contains(phase);
    }
}

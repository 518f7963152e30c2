package org.skyshard.common.client;

/** The names of Skyshard's HTTP headers. */
public final class TapHeaders {
    /** The release that a result was computed from. */
    public static final String RELEASE = "Skyshard-Release";

    public static final String ROW_COUNT = "Skyshard-Row-Count";
    /** Present, with the value {@code true}, if MAXREC removed rows. */
    public static final String OVERFLOW = "Skyshard-Overflow";
    /** The share of the scanned rows from which a job's preview derives. */
    public static final String COMPLETED_FRACTION = "Skyshard-Completed-Fraction";
    /** The name of the ErrorCode of a failed request. */
    public static final String ERROR_CODE = "Skyshard-Error-Code";
    /** The request header that identifies the repeats of a job creation, CREATE TABLE or DROP TABLE. */
    public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

    /** In a response of {@link ResultSegment}s: the ETag of the file that they stand for. */
    public static final String FILE_TAG = "Skyshard-File-Tag";

    private TapHeaders() {}
}

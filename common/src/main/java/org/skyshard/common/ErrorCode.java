package org.skyshard.common;

/** The cause of a failure. It decides whether the work is retried, and the HTTP status. */
public enum ErrorCode {
    /** Invalid SQL, or an invalid value while evaluating it. */
    INVALID_QUERY(false),
    /** An invalid manifest, input file, parameter or option. */
    INVALID_INPUT(false),
    NOT_FOUND(false),
    /** The operation conflicts with the current state of a job, release or node. */
    CONFLICT(false),
    UNAUTHENTICATED(false),
    FORBIDDEN(false),
    /** A configured or documented limit, which the message names. */
    LIMIT_EXCEEDED(false),
    CANCELLED(false),
    /** Some needed chunks, which the message names, have no reachable replica. */
    CHUNKS_UNAVAILABLE(false),
    /** A defect in Skyshard. */
    INTERNAL(false),
    /** A node, a file or a quorum cannot be reached now. */
    UNAVAILABLE(true),
    /** A replica failed its checksum or is missing. */
    CORRUPT_DATA(true),
    /** Memory or disk is exhausted now; another node or a later attempt may succeed. */
    RESOURCE_EXHAUSTED(true);

    /** An error for which {@link #mayBeLocal} is true counts as the request's own once this many nodes have reported it. */
    public static final int MAXIMUM_LOCAL_ERROR_COUNT = 3;

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    public boolean isRetryable() {
        return retryable;
    }

    /**
     * Returns true if a worker's error is not retryable there, but another worker may succeed: the process may lack a library, or be
     * of a version that cannot read a stored format.
     */
    public boolean mayBeLocal() {
        return this == INTERNAL || this == INVALID_INPUT;
    }
}

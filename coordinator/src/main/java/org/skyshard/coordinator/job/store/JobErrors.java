package org.skyshard.coordinator.job.store;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.protocol.Failure;

/** Bounds the error in a job's record, which the metadata members keep in memory until the job expires. */
public final class JobErrors {
    /** A message can quote any part of a query. */
    private static final int MAXIMUM_MESSAGE_LENGTH = 2000;

    /** Holds the longest list of unavailable chunks, whose length no user controls. */
    private static final int MAXIMUM_CHUNK_LIST_LENGTH = 200_000;

    private JobErrors() {}

    /** Omits the middle of a long message, since the cause can precede or follow a quoted text. */
    public static Failure createFailure(SkyshardException exception) {
        Failure failure = Failures.toMessage(exception);
        String message = failure.getMessage();
        int limit = exception.getCode() == ErrorCode.CHUNKS_UNAVAILABLE
                ? MAXIMUM_CHUNK_LIST_LENGTH
                : MAXIMUM_MESSAGE_LENGTH;
        int length = message.codePointCount(0, message.length());
        if (length <= limit) {
            return failure;
        }
        return failure.toBuilder()
                .setMessage(message.substring(0, message.offsetByCodePoints(0, limit / 2))
                        + " [" + (length - limit) + " characters omitted] "
                        + message.substring(message.offsetByCodePoints(message.length(), -limit / 2)))
                .build();
    }
}

package org.skyshard.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a code and a one-line message that names its cause and is fit to show to a user. */
public class SkyshardException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public SkyshardException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public SkyshardException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    /** Classifies any failure: I/O errors are retryable, and unexpected exceptions are internal. */
    public static SkyshardException classify(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return classify(cause);
        }
        return switch (failure) {
            case SkyshardException classified -> classified;
            case IOException _, UncheckedIOException _ ->
                new SkyshardException(ErrorCode.UNAVAILABLE, "I/O error: " + failure.getMessage(), failure);
            case InterruptedException _ -> new SkyshardException(ErrorCode.CANCELLED, "interrupted", failure);
            // Compiled code raises the fault of a truncated or unreadable mapped file late, possibly outside its
            // reader.
            case InternalError _
            when String.valueOf(failure.getMessage()).contains("unsafe memory access") ->
                new SkyshardException(ErrorCode.CORRUPT_DATA, "a mapped file is truncated or unreadable", failure);
            // One reader's failure evicts and unmaps a file that others are still reading.
            case IllegalStateException _
            when "Already closed".equals(failure.getMessage()) ->
                new SkyshardException(ErrorCode.UNAVAILABLE, "a file or buffer was closed during a read", failure);
            case OutOfMemoryError _ ->
                new SkyshardException(ErrorCode.RESOURCE_EXHAUSTED, "out of memory: " + failure.getMessage(), failure);
            default -> new SkyshardException(ErrorCode.INTERNAL, "internal error: " + failure, failure);
        };
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}

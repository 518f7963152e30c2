package org.skyshard.cluster.rpc;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.netty.channel.ConnectTimeoutException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a {@link SkyshardException} and its code across gRPC. */
public final class RpcErrors {
    private static final Logger LOG = LoggerFactory.getLogger(RpcErrors.class);
    static final Metadata.Key<String> CODE_KEY =
            Metadata.Key.of("skyshard-error-code", Metadata.ASCII_STRING_MARSHALLER);

    /** Keeps the percent-encoded message below the limit on the size of HTTP/2 trailers. */
    private static final int MAX_MESSAGE_LENGTH = 16_000;

    /** gRPC reports these only in the description of a status, without an exception as its cause. */
    private static final Pattern ORDERLY_CLOSE = Pattern.compile("(?i)closed|goaway");

    private RpcErrors() {}

    /** Converts any failure for {@link StreamObserver#onError}. */
    public static StatusRuntimeException toStatusException(Throwable failure) {
        SkyshardException classified = toSkyshardException(failure);
        if (classified.getCode() == ErrorCode.INTERNAL) {
            LOG.error("RPC failed with an internal error", failure);
        }
        Metadata trailers = new Metadata();
        trailers.put(CODE_KEY, classified.getCode().name());
        String message = Ascii.truncate(classified.getMessage(), MAX_MESSAGE_LENGTH, "...");
        return Status.ABORTED.withDescription(message).asRuntimeException(trailers);
    }

    /** Restores the remote exception. Transport failures and expired deadlines become UNAVAILABLE. */
    public static SkyshardException toSkyshardException(Throwable failure) {
        for (Throwable cause = failure;
                cause != null && !(cause instanceof SkyshardException);
                cause = cause.getCause()) {
            if (cause instanceof StatusRuntimeException || cause instanceof StatusException) {
                return convertStatus(cause);
            }
        }
        return SkyshardException.classify(failure);
    }

    /** Returns whether a call failed because no process listens at its address. */
    public static boolean isConnectionRefused(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
    }

    /** Returns whether a call failed because an established connection broke or was closed, so that a new one may work. */
    public static boolean isConnectionBroken(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        if (cause instanceof StatusRuntimeException || cause instanceof StatusException) {
            Status status = Status.fromThrowable(cause);
            return status.getCode() == Status.Code.UNAVAILABLE
                    && ORDERLY_CLOSE
                            .matcher(String.valueOf(status.getDescription()))
                            .find();
        }
        return cause instanceof IOException
                && !(cause instanceof ConnectException || cause instanceof NoRouteToHostException);
    }

    /** Returns whether {@code failure} is a node's own reply to a call, which shows that the node is reachable. */
    public static boolean isReply(Throwable failure) {
        Metadata trailers = Status.trailersFromThrowable(failure);
        return trailers != null && trailers.containsKey(CODE_KEY);
    }

    /** Completes a unary call with the handler's result or failure. */
    public static <T> void sendResponse(StreamObserver<T> observer, Callable<T> handler) {
        T response;
        try {
            response = handler.call();
        } catch (Throwable failure) {
            observer.onError(toStatusException(failure));
            return;
        }
        observer.onNext(response);
        observer.onCompleted();
    }

    /** Runs a call on a blocking stub and throws its failure as a {@link SkyshardException}. */
    public static <T> T invokeCall(Callable<T> call) {
        try {
            return call.call();
        } catch (Exception failure) {
            throw toSkyshardException(failure);
        }
    }

    private static SkyshardException convertStatus(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        Metadata trailers = Status.trailersFromThrowable(failure);
        String remoteCode = trailers == null ? null : trailers.get(CODE_KEY);
        if (remoteCode != null) {
            ErrorCode code = Enums.getIfPresent(ErrorCode.class, remoteCode).or(ErrorCode.INTERNAL);
            return new SkyshardException(code, String.valueOf(status.getDescription()), failure);
        }
        ErrorCode code = switch (status.getCode()) {
            case UNKNOWN -> status.getCause() == null ? ErrorCode.INTERNAL : ErrorCode.UNAVAILABLE;
            case RESOURCE_EXHAUSTED -> ErrorCode.RESOURCE_EXHAUSTED;
            default -> ErrorCode.UNAVAILABLE;
        };
        String cause = status.getCause() == null ? "" : " (" + status.getCause().getMessage() + ")";
        return new SkyshardException(
                code, "RPC failed: " + status.getCode() + ": " + status.getDescription() + cause, failure);
    }
}

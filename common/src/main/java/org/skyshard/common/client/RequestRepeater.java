package org.skyshard.common.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Repeats a request whose response was lost, with one random idempotency key for all attempts. */
public final class RequestRepeater {
    private static final List<Duration> RETRY_DELAYS =
            List.of(Duration.ofMillis(100), Duration.ofSeconds(1), Duration.ofSeconds(3));

    private RequestRepeater() {}

    /** {@code sender} receives the key. A failure counts as a lost response if its cause is an IOException. */
    static <T> T sendWithRetries(Function<String, T> sender) {
        return sendWithRetries(sender, () -> true, true);
    }

    /** Repeats a request that changes nothing. */
    public static <T> T readWithRetries(Supplier<T> reader) {
        return sendWithRetries(_ -> reader.get(), () -> true, false);
    }

    /**
     * @param isRepeatable is evaluated after each lost response
     * @param hasEffect whether the request can change a job or a table
     */
    public static <T> T sendWithRetries(Function<String, T> sender, BooleanSupplier isRepeatable, boolean hasEffect) {
        String key = UUID.randomUUID().toString();
        for (int attempt = 0; ; attempt++) {
            try {
                return sender.apply(key);
            } catch (SkyshardException failure) {
                boolean wasNeverSent = attempt == 0
                        && (failure.getCause() instanceof ConnectException
                                || failure.getCause() instanceof ConnectTimeoutException
                                || failure.getCause() instanceof UnknownHostException
                                || failure.getCause() instanceof SSLHandshakeException);
                if (failure.getCode() != ErrorCode.UNAVAILABLE
                        || !(failure.getCause() instanceof IOException)
                        || wasNeverSent) {
                    throw failure;
                }
                if (attempt == RETRY_DELAYS.size() || !isRepeatable.getAsBoolean()) {
                    throw new SkyshardException(
                            ErrorCode.UNAVAILABLE,
                            failure.getMessage() + (hasEffect ? "; the request may have taken effect" : ""),
                            failure);
                }
            }
            try {
                Thread.sleep(RETRY_DELAYS.get(attempt));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw SkyshardException.classify(e);
            }
        }
    }
}

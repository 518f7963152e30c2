package org.skyshard.exchange.partial;

/** How long, and with how many retries in a row, a read waits for an unreachable holder. {@code cancellationCheck} runs before each retry, and throws to end the read. */
public record RetryPolicy(long timeoutNanos, int maximumRetryCount, Runnable cancellationCheck) {
    public RetryPolicy(long timeoutNanos, Runnable cancellationCheck) {
        this(timeoutNanos, Integer.MAX_VALUE, cancellationCheck);
    }
}

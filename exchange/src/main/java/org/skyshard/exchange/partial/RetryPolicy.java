package org.skyshard.exchange.partial;

/** How long a read waits for an unreachable holder. {@code cancellationCheck} runs before each retry, and throws to end the read. */
public record RetryPolicy(long timeoutNanos, Runnable cancellationCheck) {}

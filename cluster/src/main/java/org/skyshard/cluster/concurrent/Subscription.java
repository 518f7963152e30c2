package org.skyshard.cluster.concurrent;

/** A registered listener, watch or ephemeral entry. Closing removes it, and is idempotent. */
@FunctionalInterface
public interface Subscription extends AutoCloseable {
    @Override
    void close();
}

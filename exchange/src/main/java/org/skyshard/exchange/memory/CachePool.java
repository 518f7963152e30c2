package org.skyshard.exchange.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Policy;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/** The memory of caches, which shrinks from its maximum to its minimum as other pools borrow. Thread-safe. */
public final class CachePool {
    private record Member(Policy.Eviction<?, ?> eviction, long maximumWeight) {}

    private final long maximumBytes;
    private final LongSupplier capacityBytes;
    private final List<Member> members = new CopyOnWriteArrayList<>();

    CachePool(long maximumBytes, LongSupplier capacityBytes) {
        this.maximumBytes = maximumBytes;
        this.capacityBytes = capacityBytes;
    }

    /** Returns a pool of a fixed size, for code that runs outside a node. */
    public static CachePool createStandalone(long bytes) {
        return new CachePool(bytes, () -> bytes);
    }

    public long getMaximumBytes() {
        return maximumBytes;
    }

    /** The weights of {@code cache} are bytes. The maximum weights of a pool's caches sum to {@link #getMaximumBytes}. */
    public void addCache(Cache<?, ?> cache) {
        Policy.Eviction<?, ?> eviction = cache.policy().eviction().orElseThrow();
        members.add(new Member(eviction, eviction.getMaximum()));
        applyCapacity();
    }

    synchronized void applyCapacity() {
        double fraction = (double) capacityBytes.getAsLong() / (double) Math.max(1, maximumBytes);
        members.forEach(member -> member.eviction().setMaximum((long) (fraction * (double) member.maximumWeight())));
    }

    long getUsedBytes() {
        return members.stream()
                .mapToLong(member -> member.eviction().weightedSize().orElse(0))
                .sum();
    }
}

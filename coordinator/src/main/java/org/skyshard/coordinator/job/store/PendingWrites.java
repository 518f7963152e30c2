package org.skyshard.coordinator.job.store;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Set;
import org.skyshard.cluster.concurrent.Subscription;

/**
 * The writes of jobs' files that have chosen their holders, or are about to, and are not yet committed to a record. A drain
 * waits for those that began before this coordinator knew of it. Thread-safe.
 */
public final class PendingWrites {
    private final Multiset<Set<String>> drainingIdsOfWrites = ConcurrentHashMultiset.create();

    /** Close the result after the commit. The write must avoid {@code drainingIds}. */
    public Subscription registerWrite(Set<String> drainingIds) {
        drainingIdsOfWrites.add(drainingIds);
        return () -> drainingIdsOfWrites.remove(drainingIds);
    }

    /** Returns the number of writes that may store a file on the draining worker. */
    public int countWrites(String workerId) {
        return (int) drainingIdsOfWrites.stream()
                .filter(ids -> !ids.contains(workerId))
                .count();
    }
}

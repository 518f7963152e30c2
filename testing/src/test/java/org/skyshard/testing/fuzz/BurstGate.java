package org.skyshard.testing.fuzz;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** Releases callers in groups, so that their scans share a pass. A group that does not fill leaves after a timeout. */
final class BurstGate {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final int groupSize;
    private CountDownLatch group = new CountDownLatch(0);

    BurstGate(int groupSize) {
        this.groupSize = groupSize;
    }

    void awaitGroup() {
        var _ = Uninterruptibles.awaitUninterruptibly(joinGroup(), TIMEOUT);
    }

    private synchronized CountDownLatch joinGroup() {
        if (group.getCount() == 0) {
            group = new CountDownLatch(groupSize);
        }
        group.countDown();
        return group;
    }
}

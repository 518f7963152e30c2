package org.skyshard.coordinator.node;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a blocking action on a virtual thread, at an interval and on request. A failure is logged and retried. */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    private final Semaphore requests = new Semaphore(0);
    private final Thread thread;
    private volatile boolean closed;

    public PeriodicTask(String name, Duration interval, Runnable action) {
        thread = Thread.ofVirtual().name(name).unstarted(() -> repeatAction(name, interval, action));
    }

    public void start() {
        thread.start();
    }

    /** Makes the action run once more as soon as possible. */
    public void requestRun() {
        requests.release();
    }

    private void repeatAction(String name, Duration interval, Runnable action) {
        try {
            while (!closed) {
                requests.drainPermits();
                try {
                    action.run();
                } catch (SkyshardException e) {
                    LOG.warn("{} failed: {}", name, e.getMessage());
                } catch (RuntimeException e) {
                    LOG.error("{} failed", name, e);
                }
                var _ = requests.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }
}

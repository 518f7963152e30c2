package org.skyshard.cluster.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an action on its own thread at an interval and on request. An action that throws an exception or runs out of memory
 * is retried. Any other error, or a heap that stays exhausted, is an {@link EssentialThreadError}. Thread-safe.
 */
public final class BackgroundTask implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAXIMUM_OUT_OF_MEMORY_COUNT = 60;

    private final Semaphore requests = new Semaphore(0);
    private final Thread thread;
    private volatile boolean closed;
    /** Used by the task's thread only. */
    private @Nullable String lastFailure;

    /** Creates a task that does not run before {@link #start}. */
    public BackgroundTask(String name, Duration interval, Runnable action) {
        thread = Thread.ofPlatform()
                .daemon()
                .name(name)
                .unstarted(() -> EssentialThreadError.runEssential(() -> runLoop(interval, action)));
    }

    /** Starts the thread; the first run follows one interval or a request. */
    public void start() {
        thread.start();
    }

    /** Starts the thread and its first run. */
    public void startWithRun() {
        requestRun();
        start();
    }

    /** Requests a run that starts after this call. Requests are coalesced. */
    public void requestRun() {
        requests.release();
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        if (thread != Thread.currentThread()) {
            Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(5));
        }
    }

    private void runLoop(Duration interval, Runnable action) {
        long delayMillis = interval.toMillis();
        int outOfMemoryCount = 0;
        while (!closed) {
            try {
                requests.tryAcquire(delayMillis, TimeUnit.MILLISECONDS);
                requests.drainPermits();
                delayMillis = Math.min(interval.toMillis(), RETRY_DELAY.toMillis());
                if (runAction(action)) {
                    delayMillis = interval.toMillis();
                }
                if (outOfMemoryCount > 0) {
                    LOG.warn("{} ran out of memory {} times", thread.getName(), outOfMemoryCount);
                }
                outOfMemoryCount = 0;
            } catch (InterruptedException _) {
                return;
            } catch (OutOfMemoryError failure) {
                // This handler must not allocate.
                if (++outOfMemoryCount == MAXIMUM_OUT_OF_MEMORY_COUNT) {
                    throw failure;
                }
            }
        }
    }

    /** Returns false if the action threw an exception. */
    private boolean runAction(Runnable action) {
        try {
            action.run();
            lastFailure = null;
            return true;
        } catch (RuntimeException failure) {
            SkyshardException classified = SkyshardException.classify(failure);
            if (!closed && !classified.getMessage().equals(lastFailure)) {
                LOG.warn(
                        "{} failed and will be retried: {}",
                        thread.getName(),
                        classified.getMessage(),
                        classified.getCode() == ErrorCode.INTERNAL ? failure : null);
            }
            lastFailure = classified.getMessage();
            return false;
        }
    }
}

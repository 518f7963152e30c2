package org.skyshard.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action on its own thread at an interval and on request. A failed action is retried. Thread-safe. */
public final class BackgroundTask implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Semaphore requests = new Semaphore(0);
    private final Thread thread;
    private volatile boolean closed;

    /** Creates a task that does not run before {@link #start}. */
    public BackgroundTask(String name, Duration interval, Runnable action) {
        thread = Thread.ofPlatform().daemon().name(name).unstarted(() -> runLoop(interval, action));
    }

    /** Starts the thread; the first run follows one interval or a request. */
    public void start() {
        thread.start();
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
        String lastFailure = null;
        while (!closed) {
            try {
                requests.tryAcquire((lastFailure == null ? interval : RETRY_DELAY).toMillis(), TimeUnit.MILLISECONDS);
                requests.drainPermits();
                action.run();
                lastFailure = null;
            } catch (InterruptedException _) {
                return;
            } catch (RuntimeException | OutOfMemoryError failure) {
                SkyshardException classified = SkyshardException.classify(failure);
                if (!closed && !classified.getMessage().equals(lastFailure)) {
                    LOG.warn(
                            "{} failed and will be retried: {}",
                            thread.getName(),
                            classified.getMessage(),
                            classified.getCode() == ErrorCode.INTERNAL ? failure : null);
                }
                lastFailure = classified.getMessage();
            }
        }
    }
}

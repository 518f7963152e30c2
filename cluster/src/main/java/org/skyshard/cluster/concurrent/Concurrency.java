package org.skyshard.cluster.concurrent;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.skyshard.common.SkyshardException;

/** Blocking helpers that report interruption as a CANCELLED {@link SkyshardException}. */
public final class Concurrency {
    private static final int MAX_PARALLEL_CALLS = 1024;

    private Concurrency() {}

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException interruption) {
            throw restoreInterrupt(interruption);
        }
    }

    /** Polls {@code condition} every 20 ms; returns false if it is still false after {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            sleepFor(Duration.ofMillis(20));
        }
        return true;
    }

    /** Runs a call that a disk may block on a thread of its own. Returns false, and lets it continue, after {@code timeout}. */
    public static boolean runWithTimeout(String threadName, Runnable call, Duration timeout) {
        try {
            return Thread.ofPlatform().daemon().name(threadName).start(call).join(timeout);
        } catch (InterruptedException interruption) {
            throw restoreInterrupt(interruption);
        }
    }

    /** Applies {@code function} on virtual threads and returns the results in order, or throws the first failure. */
    public static <T, R> List<R> mapInParallel(Collection<T> inputs, Function<T, R> function) {
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_PARALLEL_CALLS, Thread.ofVirtual().factory())) {
            List<Callable<R>> calls = inputs.stream()
                    .<Callable<R>>map(input -> () -> function.apply(input))
                    .toList();
            List<R> results = new ArrayList<>();
            for (Future<R> future : executor.invokeAll(calls)) {
                results.add(future.get());
            }
            return results;
        } catch (InterruptedException interruption) {
            throw restoreInterrupt(interruption);
        } catch (ExecutionException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    /** Sets the thread's interrupt flag again and returns the exception to throw. */
    public static SkyshardException restoreInterrupt(InterruptedException interruption) {
        Thread.currentThread().interrupt();
        return SkyshardException.classify(interruption);
    }

    /** Runs {@code action} on a virtual thread, which is interrupted if it has not ended within {@code timeout}. */
    public static <T> T callWithTimeout(Callable<T> action, Duration timeout)
            throws ExecutionException, TimeoutException {
        FutureTask<T> task = new FutureTask<>(action);
        Thread.startVirtualThread(task);
        try {
            return task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException interruption) {
            throw restoreInterrupt(interruption);
        } finally {
            task.cancel(true);
        }
    }
}

package org.skyshard.cli.node;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.EssentialThreadError;

/**
 * Ends the process when it loses a library's thread that {@link FatalErrorHandler} would not hear of. Each ZooKeeper thread has a
 * handler of its own, which only logs, and an event loop that gRPC creates catches its error and ends. Neither is replaced.
 */
final class LibraryThreadWatchdog {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Set<Thread> zooKeeperThreads = Sets.newIdentityHashSet();
    private final Set<Thread> eventLoops = Sets.newIdentityHashSet();

    static BackgroundTask startWatchdog() {
        LibraryThreadWatchdog watchdog = new LibraryThreadWatchdog();
        BackgroundTask task =
                new BackgroundTask("thread-watchdog", INTERVAL, () -> watchdog.checkThreads(listThreads()));
        task.startWithRun();
        return task;
    }

    /** Watches {@code threads} from now on. Throws an Error if an event loop of an earlier call has ended. */
    void checkThreads(List<Thread> threads) {
        zooKeeperThreads.removeIf(thread -> !thread.isAlive());
        for (Thread thread : threads) {
            if (thread.getClass().getName().startsWith("org.apache.zookeeper.")) {
                if (zooKeeperThreads.add(thread)) {
                    forwardErrors(thread);
                }
            } else if (thread.getName().matches("grpc-.*-ELG-.*")) {
                eventLoops.add(thread);
            }
        }
        for (Thread thread : eventLoops) {
            if (!thread.isAlive()) {
                throw new InternalError("the event loop " + thread.getName() + " has ended");
            }
        }
    }

    /** ZooKeeper recovers from exceptions, with which its threads end at every lost connection. */
    private static void forwardErrors(Thread thread) {
        Thread.UncaughtExceptionHandler ownHandler = thread.getUncaughtExceptionHandler();
        thread.setUncaughtExceptionHandler((_, failure) -> {
            if (failure instanceof Error) {
                EssentialThreadError.reportLoss(failure);
            } else {
                ownHandler.uncaughtException(thread, failure);
            }
        });
    }

    /** Unlike {@code Thread.getAllStackTraces}, needs no safepoint. */
    private static List<Thread> listThreads() {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        Thread[] threads = new Thread[2 * group.activeCount()];
        return Arrays.asList(threads).subList(0, group.enumerate(threads));
    }
}

package org.skyshard.worker.convoy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.EssentialThreadError;
import org.skyshard.exchange.task.ExecutionThreads;
import org.skyshard.worker.schedule.ScanSchedule;
import org.skyshard.worker.schedule.ScheduledChunkRead;
import org.skyshard.worker.schedule.Step;

/**
 * Runs a schedule's steps: those that may wait for the disk on disk threads, and the others on two sets of scan threads. One lock
 * guards all scheduling state. Reading, executing, sealing and sending happen outside it.
 */
final class StepDispatcher implements AutoCloseable {
    /** Short steps wake threads one after another, since more threads would only spin on the lock. */
    private static final long WORK_NANOS_PER_WAKE_UP = 1_000_000;

    interface Work {
        /** Runs without the lock, and returns the action that finishes the work under it. Disk threads have index -1. */
        Runnable performWork(int threadIndex);
    }

    private final ScanSchedule schedule;
    private final ConvoySettings settings;
    private final Function<Step, Work> workFactory;
    private final int diskThreadCount;
    private final ThreadPoolExecutor diskThreads;
    private final ExecutorService scanThreads;
    private final SchedulerLock lock;
    private final SchedulerLock.IdleThreads idleThreads;

    /** The thread indexes of the running expensive steps, by user. Users share no convoy, so their indexes may be equal. */
    private final SetMultimap<String, Integer> expensiveThreadIndexes = HashMultimap.create();

    /** For each Open or Plan step on a scan thread, the action that gives its index to another thread. Those steps use no state of the index. */
    private final Map<ScheduledChunkRead, Runnable> threadReplacements = new HashMap<>();

    private final Queue<Runnable> urgentActions = new ArrayDeque<>();
    private boolean timerRunning;

    /** @param workFactory is called under the lock, in the critical section that polled the step */
    StepDispatcher(
            ScanSchedule schedule, SchedulerLock lock, ConvoySettings settings, Function<Step, Work> workFactory) {
        this.schedule = schedule;
        this.settings = settings;
        this.workFactory = workFactory;
        diskThreadCount = 2 * settings.limits().getReadCount() + 2;
        diskThreads = new ThreadPoolExecutor(
                diskThreadCount,
                diskThreadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                ExecutionThreads.createInteractiveFactory("scan-disk"),
                new ThreadPoolExecutor.DiscardPolicy());
        scanThreads = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                1,
                TimeUnit.MINUTES,
                new SynchronousQueue<>(),
                settings.idlePriority()
                        ? ExecutionThreads.createIdleFactory("scan")
                        : ExecutionThreads.createBulkFactory("scan"),
                new ThreadPoolExecutor.DiscardPolicy());
        this.lock = lock;
        idleThreads = lock.new IdleThreads();
    }

    void startThreads() {
        // A thread inherits the operating-system priority of its creator, so no scan thread may create these.
        diskThreads.prestartAllCoreThreads();
        for (int i = 0; i < settings.limits().threadCount(); i++) {
            startScanThread(i);
        }
    }

    private void startScanThread(int threadIndex) {
        scanThreads.execute(() -> EssentialThreadError.runEssential(() -> runScanThread(threadIndex)));
    }

    /** Runs an action that changes the schedule, and starts the steps that follow from it. */
    void runLocked(Runnable action) {
        lock.runLocked(() -> {
            action.run();
            startSteps(0);
        });
    }

    /** Runs an action on a disk thread. Requires the lock. */
    void runAfterRelease(Runnable action) {
        lock.runAfterRelease(() -> diskThreads.execute(() -> EssentialThreadError.runEssential(action)));
    }

    /** Runs the actions on scan threads, before any further slice. Requires the lock. */
    void runUrgently(List<Runnable> actions) {
        urgentActions.addAll(actions);
    }

    /** As {@link ScanSchedule#suspendBlockedChunkReads}, and replaces their threads. The caller must have the normal priority. */
    void suspendBlockedChunkReads(Duration timeout) {
        runLocked(() -> {
            schedule.suspendBlockedChunkReads(timeout);
            for (ScheduledChunkRead chunkRead : List.copyOf(threadReplacements.keySet())) {
                if (chunkRead.isSuspended()) {
                    Objects.requireNonNull(threadReplacements.remove(chunkRead)).run();
                }
            }
            int threadCount = diskThreadCount + schedule.countSuspendedSteps();
            if (threadCount > diskThreads.getCorePoolSize()) {
                diskThreads.setMaximumPoolSize(threadCount);
                diskThreads.setCorePoolSize(threadCount);
                diskThreads.prestartAllCoreThreads();
            }
        });
    }

    @Override
    public void close() {
        scanThreads.shutdownNow();
        diskThreads.shutdownNow();
    }

    /** @param workNanos the duration of the work that the calling scan thread has just finished, or 0 */
    private void startSteps(long workNanos) {
        for (Step step = schedule.pollDiskStep(); step != null; step = schedule.pollDiskStep()) {
            Work work = workFactory.apply(step);
            runAfterRelease(() -> runLocked(work.performWork(-1)));
        }
        if (!urgentActions.isEmpty() || schedule.hasScanStep(false)) {
            idleThreads.wakeThreads(workNanos / WORK_NANOS_PER_WAKE_UP);
        }
        startExpensiveSteps();
        long delayNanos = timerRunning ? 0 : schedule.getGatheringNanos();
        if (delayNanos > 0) {
            timerRunning = true;
            runAfterRelease(() -> {
                LockSupport.parkNanos(delayNanos);
                runLocked(() -> timerRunning = false);
            });
        }
    }

    /** A slice can take hours and is not preempted, so a user without a running step gets a thread even if all are busy. */
    private void startExpensiveSteps() {
        while (true) {
            Step step = schedule.pollConvoyStep(key -> key.expensive()
                    && (expensiveThreadIndexes.size() < settings.limits().threadCount()
                            || !expensiveThreadIndexes.containsKey(key.user())));
            if (step == null) {
                return;
            }
            String user = step.getChunkRead().getKey().user();
            int threadIndex = IntStream.range(0, settings.limits().threadCount())
                    .filter(index -> !expensiveThreadIndexes.containsEntry(user, index))
                    .findFirst()
                    .orElseThrow();
            expensiveThreadIndexes.put(user, threadIndex);
            AtomicBoolean isReplaced = new AtomicBoolean();
            Work work = createScanWork(step, () -> {
                isReplaced.set(true);
                expensiveThreadIndexes.remove(user, threadIndex);
            });
            lock.runAfterRelease(() -> scanThreads.execute(() -> EssentialThreadError.runEssential(() -> {
                Runnable completion = work.performWork(threadIndex);
                runLocked(() -> {
                    completion.run();
                    if (!isReplaced.get()) {
                        expensiveThreadIndexes.remove(user, threadIndex);
                    }
                });
            })));
        }
    }

    /** @param replacement runs under the lock if the step blocks, and its thread is to be replaced */
    private Work createScanWork(Step step, Runnable replacement) {
        Work work = workFactory.apply(step);
        if (!(step instanceof Step.Open || step instanceof Step.Plan)) {
            return work;
        }
        threadReplacements.put(step.getChunkRead(), replacement);
        return threadIndex -> {
            Runnable completion = work.performWork(threadIndex);
            return () -> {
                threadReplacements.remove(step.getChunkRead());
                completion.run();
            };
        };
    }

    private void runScanThread(int threadIndex) {
        AtomicBoolean isReplaced = new AtomicBoolean();
        Runnable replacement = () -> {
            isReplaced.set(true);
            lock.runAfterRelease(() -> startScanThread(threadIndex));
        };
        try {
            Runnable completion = () -> {};
            long workNanos = 0;
            while (!Thread.interrupted()) {
                Work work = exchangeWork(completion, workNanos, isReplaced, replacement);
                if (work == null) {
                    return;
                }
                long startNanos = System.nanoTime();
                completion = work.performWork(threadIndex);
                workNanos = System.nanoTime() - startNanos;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Finishes the previous work and waits for the next. Returns null if the calling thread has been replaced. */
    private @Nullable Work exchangeWork(
            Runnable completion, long workNanos, AtomicBoolean isReplaced, Runnable replacement)
            throws InterruptedException {
        lock.acquire();
        try {
            completion.run();
            while (true) {
                Work work = isReplaced.get() ? null : pollWork(replacement);
                startSteps(workNanos);
                if (work != null || isReplaced.get()) {
                    return work;
                }
                idleThreads.awaitWork();
            }
        } finally {
            lock.release();
        }
    }

    private @Nullable Work pollWork(Runnable replacement) {
        Runnable action = urgentActions.poll();
        if (action != null) {
            return _ -> {
                action.run();
                return () -> {};
            };
        }
        Step step = schedule.pollScanStep(false);
        return step == null ? null : createScanWork(step, replacement);
    }
}

package org.skyshard.worker.convoy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.schedule.ConvoyKey;
import org.skyshard.worker.schedule.ScanRequest;
import org.skyshard.worker.schedule.ScanSchedule;
import org.skyshard.worker.schedule.ScheduleLimits;
import org.skyshard.worker.schedule.Step;

class StepDispatcherTest {
    private static final ScheduleLimits LIMITS = new ScheduleLimits(2, 1, 1 << 20);
    private static final long SEGMENT_BYTES = LIMITS.bufferBytes() / 4;
    private static final int SLICE_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final SchedulerLock lock = new SchedulerLock();
    private final ScanSchedule schedule = new ScanSchedule(LIMITS, lock::getAcquisitionNanos);
    private final Multiset<String> startedSlices = ConcurrentHashMultiset.create();
    private final CountDownLatch endOfLongSlices = new CountDownLatch(1);

    @Test
    void runsAnotherUsersExpensiveScanWhileOneUserHoldsAllThreadsAndBuffers() {
        try (StepDispatcher dispatcher =
                new StepDispatcher(schedule, lock, new ConvoySettings(LIMITS, true, false), this::createWork)) {
            dispatcher.startThreads();
            dispatcher.runLocked(() -> addScan("alice"));
            await().atMost(TIMEOUT).until(() -> startedSlices.count("alice") == LIMITS.threadCount());
            dispatcher.runLocked(() -> addScan("bob"));
            await().atMost(TIMEOUT).until(() -> startedSlices.count("bob") == SLICE_COUNT);
            assertThat(startedSlices.count("alice")).isEqualTo(LIMITS.threadCount());
            endOfLongSlices.countDown();
            await().atMost(TIMEOUT).until(() -> startedSlices.count("alice") == SLICE_COUNT);
        }
    }

    /** A new convoy opens on disk threads, and a convoy that has read nothing from the disk on scan threads. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void replacesTheThreadsThatAreBlockedInHungFiles(boolean isCached, boolean isExpensive) {
        ConvoyKey key = new ConvoyKey("", "object", false, false, isExpensive, "bob", 0, ConvoyKey.Kind.MAIN);
        int hungChunkCount = 3 * LIMITS.getReadCount();
        CountDownLatch endOfHang = new CountDownLatch(1);
        Set<Integer> closedChunks = ConcurrentHashMap.newKeySet();
        Function<Step, StepDispatcher.Work> workFactory = step -> threadIndex -> {
            int chunk = step.getChunkRead().chunk;
            if (step instanceof Step.Open && chunk > 0 && chunk <= hungChunkCount) {
                Uninterruptibles.awaitUninterruptibly(endOfHang);
            } else if (step instanceof Step.Close) {
                closedChunks.add(chunk);
                if (chunk == 0) {
                    // Keeps the cached convoy.
                    return () -> {};
                }
            }
            return createWork(step).performWork(threadIndex);
        };
        try (StepDispatcher dispatcher =
                new StepDispatcher(schedule, lock, new ConvoySettings(LIMITS, true, false), workFactory)) {
            dispatcher.startThreads();
            if (isCached) {
                dispatcher.runLocked(() -> addScan(key, RoaringBitmap.bitmapOf(0)));
                await().atMost(TIMEOUT).until(() -> closedChunks.remove(0));
            }
            dispatcher.runLocked(() -> addScan(key, RoaringBitmap.bitmapOfRange(1, hungChunkCount + 2)));
            await().pollInterval(Duration.ofMillis(10)).atMost(TIMEOUT).until(() -> {
                dispatcher.suspendBlockedChunkReads(Duration.ZERO);
                return closedChunks.contains(hungChunkCount + 1);
            });
            endOfHang.countDown();
            await().atMost(TIMEOUT).untilAsserted(() -> assertThat(closedChunks).hasSize(hungChunkCount + 1));
        } finally {
            endOfHang.countDown();
        }
    }

    private void addScan(String user) {
        addScan(
                new ConvoyKey("", "object", false, false, true, user, 0, ConvoyKey.Kind.MAIN),
                RoaringBitmap.bitmapOf(0));
    }

    private void addScan(ConvoyKey key, RoaringBitmap chunks) {
        schedule.getConvoys().addChunks(new ScanRequest(key, List.of(), System.nanoTime()), chunks);
    }

    private StepDispatcher.Work createWork(Step step) {
        return _ -> switch (step) {
            case Step.Open open -> () -> schedule.finishOpen(open.chunkRead(), new long[] {SEGMENT_BYTES});
            case Step.Plan plan -> () -> schedule.finishPlan(plan.segment(), SEGMENT_BYTES, 0, 0, SLICE_COUNT);
            case Step.Read read -> () -> schedule.finishRead(read.segment(), 0);
            case Step.Execute execute -> {
                String user = step.getChunkRead().getKey().user();
                startedSlices.add(user);
                if (user.equals("alice")) {
                    Uninterruptibles.awaitUninterruptibly(endOfLongSlices);
                }
                yield () -> schedule.finishExecute(execute.segment(), 1);
            }
            case Step.Release release -> () -> schedule.finishRelease(release.segment());
            case Step.Close close -> () -> schedule.finishClose(close.chunkRead());
        };
    }
}

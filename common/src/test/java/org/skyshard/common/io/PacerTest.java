package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pacer and the depth limit on a simulated disk, with endless scan reads and 100 lookups per second. */
class PacerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;
    private static final long TICK_NANOS = 100_000;
    private static final long SLICE_NANOS = 100 * MILLISECOND;
    private static final int MEBIBYTE = 1 << 20;

    private record Request(boolean isLookup, int byteCount, long sentNanos) {}

    /** {@code utilization} is that of the tighter limit, averaged over tenths of a second. */
    private record Outcome(double utilization, double mebibytesPerSecond, long lookupP99Millis, double stalledShare) {}

    private final Random random = new Random(1);
    private final Pacer pacer = new Pacer(0);
    private final DepthLimit depth = new DepthLimit();
    private final Queue<Request> deviceQueue = new ArrayDeque<>();
    private long nanos;

    private double bytesPerSecond = 125 * MEBIBYTE;
    private double operationsPerSecond = 3000;
    private double bucketSeconds = 0.1;
    private long seekNanos = 10_000;
    private double nanosPerByte = 0.4;
    private double pausesPerSecond;
    private boolean hasFixedSlices;
    private double idlePeriodsPerSecond;
    private long idleUntilNanos;

    /** The sizes of scan reads in KiB, each for {@code phaseNanos}; a size varies down to its half. */
    private int[] readSizes = {896};

    private long phaseNanos = SECOND;

    private double byteTokens;
    private double operationTokens;
    private long stalledUntilNanos;
    private long servedNanos;

    @ParameterizedTest
    @CsvSource({
        "125, 3000, 896, 896, 1000",
        "125, 3000, 16, 16, 1000",
        "125, 3000, 896, 8, 300",
        "125, 3000, 896, 8, 20000",
        "125, 3000, 56, 56, 1000",
        "125, 300, 896, 896, 1000",
        "125, 300, 896, 64, 5000",
        "20, 3000, 256, 256, 1000",
        "1000, 16000, 896, 32, 3000"
    })
    void keepsAThrottledDiskBusyWithoutStalls(
            int mebibytes, int operations, int firstSize, int secondSize, int phaseMillis) {
        bytesPerSecond = (double) mebibytes * MEBIBYTE;
        operationsPerSecond = operations;

        readSizes = new int[] {firstSize, secondSize};
        phaseNanos = phaseMillis * MILLISECOND;
        simulate(10);
        verifyPaced(simulate(200));
    }

    @Test
    void stallsRarelyIfTheBucketIsLargerThanAssumed() {
        bucketSeconds = 1;
        Outcome outcome = simulate(200);
        assertThat(outcome.utilization()).isGreaterThan(0.9);
        assertThat(outcome.stalledShare()).isLessThan(0.1);
    }

    @ParameterizedTest
    @CsvSource({"3000, 896", "3000, 16", "300, 128"})
    void handlesFixedSlicesWithIrregularDemandAndPauses(int operations, int secondSize) {
        hasFixedSlices = true;
        idlePeriodsPerSecond = 1;
        pausesPerSecond = 0.3;
        operationsPerSecond = operations;
        readSizes = new int[] {896, 512, secondSize};
        phaseNanos = 10 * SECOND;
        simulate(30);
        Outcome outcome = simulate(200);
        // The scans are idle for 18% of the time, and a pause takes 40 ms.
        assertThat(outcome.utilization()).isGreaterThan(0.73);
        assertThat(outcome.lookupP99Millis()).isLessThan(40);
    }

    @Test
    void followsChangesOfTheCapacity() {
        for (int mebibytes : new int[] {125, 60, 500}) {
            bytesPerSecond = (double) mebibytes * MEBIBYTE;
            simulate(mebibytes == 500 ? 140 : 10);
            verifyPaced(simulate(100));
        }
    }

    @Test
    void pausesOfTheProcessCostAThrottledDiskLittle() {
        pausesPerSecond = 0.3;
        assertThat(simulate(200).utilization()).isGreaterThan(0.88);
    }

    @Test
    void pausesOfTheProcessDoNotThrottleAFastDisk() {
        bytesPerSecond = 1e12;
        operationsPerSecond = 1e9;
        pausesPerSecond = 1;
        assertThat(simulate(200).mebibytesPerSecond()).isGreaterThan(2000);
    }

    @Test
    void keepsTheQueueOfAHardDiskShort() {
        bytesPerSecond = 1e12;
        operationsPerSecond = 1e9;
        seekNanos = 3 * MILLISECOND;
        nanosPerByte = 5;
        Outcome outcome = simulate(100);
        assertThat(outcome.mebibytesPerSecond()).isGreaterThan(68);
        assertThat(outcome.lookupP99Millis()).isLessThan(40);
    }

    private static void verifyPaced(Outcome outcome) {
        assertThat(outcome.utilization()).as("%s", outcome).isGreaterThan(0.9);
        assertThat(outcome.lookupP99Millis()).as("%s", outcome).isLessThan(5);
    }

    private Outcome simulate(int seconds) {
        List<Long> latencies = new ArrayList<>();
        double utilization = 0;
        long totalBytes = 0;
        for (int interval = 0; interval < 10 * seconds; interval++) {
            long byteCount = 0;
            long operationCount = 0;
            for (long end = nanos + SECOND / 10; nanos < end; nanos += TICK_NANOS) {
                sendRequests();
                advanceDevice();
                for (Request request = completeRequest(); request != null; request = completeRequest()) {
                    byteCount += request.byteCount;
                    operationCount++;
                    if (request.isLookup) {
                        latencies.add(nanos - request.sentNanos);
                    } else {
                        pacer.recordCompletion(depth.recordCompletion(request.byteCount, nanos), nanos);
                    }
                }
            }
            utilization += Math.max(byteCount / bytesPerSecond, operationCount / operationsPerSecond) / seconds;
            totalBytes += byteCount;
        }
        latencies.sort(null);
        return new Outcome(
                utilization,
                (double) totalBytes / MEBIBYTE / seconds,
                latencies.get(latencies.size() * 99 / 100) / MILLISECOND,
                (double) latencies.stream()
                                .filter(latency -> latency > 10 * MILLISECOND)
                                .count()
                        / latencies.size());
    }

    private void sendRequests() {
        if (random.nextDouble() < 100.0 * TICK_NANOS / SECOND) {
            pacer.recordLookup(8192, nanos);
            deviceQueue.add(new Request(true, 8192, nanos));
        }
        if (idlePeriodsPerSecond > 0 && random.nextDouble() < idlePeriodsPerSecond * TICK_NANOS / SECOND) {
            idleUntilNanos = nanos + 200 * MILLISECOND;
        }
        while (nanos >= idleUntilNanos && depth.hasCapacity() && pacer.getDelayNanos(nanos) == 0) {
            int byteCount = readSizes[(int) (nanos / phaseNanos % readSizes.length)] * random.nextInt(512, 1025);
            depth.recordDispatch(byteCount, nanos);
            pacer.recordDispatch(byteCount, nanos);
            deviceQueue.add(new Request(false, byteCount, nanos));
        }
    }

    private void advanceDevice() {
        long refillNanos = !hasFixedSlices ? TICK_NANOS : nanos % SLICE_NANOS == 0 ? SLICE_NANOS : 0;
        byteTokens = Math.min(bytesPerSecond * bucketSeconds, byteTokens + bytesPerSecond * refillNanos / SECOND);
        operationTokens = Math.min(
                operationsPerSecond * bucketSeconds, operationTokens + operationsPerSecond * refillNanos / SECOND);
        if (random.nextDouble() < pausesPerSecond * TICK_NANOS / SECOND) {
            stalledUntilNanos = Math.max(stalledUntilNanos, nanos + 40 * MILLISECOND);
        }
        servedNanos = deviceQueue.isEmpty() || nanos < stalledUntilNanos ? 0 : servedNanos + TICK_NANOS;
    }

    /** A request that finds a bucket empty stalls the device for 100 ms, or until the next fixed slice. */
    private Request completeRequest() {
        Request request = deviceQueue.peek();
        long serviceNanos = request == null ? Long.MAX_VALUE : seekNanos + (long) (request.byteCount * nanosPerByte);
        if (servedNanos < serviceNanos) {
            return null;
        }
        if (byteTokens < request.byteCount || operationTokens < 1) {
            stalledUntilNanos = nanos + SLICE_NANOS - (hasFixedSlices ? nanos % SLICE_NANOS : 0);
            return null;
        }
        servedNanos -= serviceNanos;
        byteTokens -= request.byteCount;
        operationTokens--;
        return deviceQueue.remove();
    }
}

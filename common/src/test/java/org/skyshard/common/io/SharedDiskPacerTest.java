package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Several processes, each with its own pacer, on one simulated disk that passes a fixed amount in each slice of 100 ms. */
class SharedDiskPacerTest {
    private static final long SECOND = 1_000_000_000;
    private static final long TICK_NANOS = 500_000;
    private static final long SLICE_NANOS = SECOND / 10;
    private static final PacedRates TYPICAL = new PacedRates(57_000_000, 0);

    private static final class Reader {
        final Pacer pacer = new Pacer(0);
        final DepthLimit depth = new DepthLimit();
        long idleUntilNanos;
        long byteCount;
    }

    /** The number of processes that serve no lookups, and so do not pace their reads. */
    private int unpacedReaderCount;

    private record Request(Reader reader, int byteCount) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Outcome(double[] bytesPerSecond, double stalledShare) {}

    @Test
    void keepsTheSharesOfThreeProcessesNearTheTypicalRate() {
        double lowestUnalignedRate = Double.MAX_VALUE;
        for (int seed = 0; seed < 8; seed++) {
            lowestUnalignedRate = Math.min(
                    lowestUnalignedRate, Doubles.min(simulate(seed, 3, 180e6, PacedRates.NONE).bytesPerSecond));
            Outcome outcome = simulate(seed, 3, 180e6, TYPICAL);
            assertThat(Doubles.min(outcome.bytesPerSecond)).as("seed %d", seed).isGreaterThan(0.7 * TYPICAL.bytes());
            assertThat(Arrays.stream(outcome.bytesPerSecond).sum())
                    .as("seed %d", seed)
                    .isGreaterThan(0.9 * 180e6);
        }
        assertThat(lowestUnalignedRate).isLessThan(0.7 * TYPICAL.bytes());
    }

    @Test
    void keepsAShareBesideAProcessThatDoesNotPace() {
        unpacedReaderCount = 1;
        for (int seed = 0; seed < 4; seed++) {
            Outcome outcome = simulate(seed, 3, 180e6, PacedRates.NONE);
            assertThat(Doubles.min(outcome.bytesPerSecond)).as("seed %d", seed).isGreaterThan(0.2 * 180e6);
        }
    }

    @Test
    void addsFewStallsOnADiskThatIsSlowerThanTheTypicalOne() {
        Outcome unaligned = simulate(1, 1, 40e6, PacedRates.NONE);
        Outcome outcome = simulate(1, 1, 40e6, TYPICAL);
        assertThat(outcome.bytesPerSecond[0]).isGreaterThan(0.95 * unaligned.bytesPerSecond[0]);
        assertThat(outcome.stalledShare).isLessThan(unaligned.stalledShare + 0.02);
    }

    /** The third process reads little for the first minute. Returns the figures of the second half of 200 s. */
    private Outcome simulate(long seed, int readerCount, double bytesPerSecond, PacedRates typical) {
        Random random = new Random(seed);
        List<Reader> readers = Stream.generate(Reader::new).limit(readerCount).toList();
        Queue<Request> queue = new ArrayDeque<>();
        double tokens = 0;
        long stalledNanos = 0;
        for (long nanos = 0; nanos < 200 * SECOND; nanos += TICK_NANOS) {
            boolean isMeasured = nanos >= 100 * SECOND;
            tokens = nanos % SLICE_NANOS == 0 ? Math.min(0, tokens) + bytesPerSecond / 10 : tokens;
            for (Reader reader : readers) {
                if (nanos % SLICE_NANOS == 0 && readers.indexOf(reader) >= unpacedReaderCount) {
                    reader.pacer.recordLookup(8192, nanos);
                }
                if (nanos % (2 * SECOND) == 0) {
                    reader.pacer.raiseIfAtypical(typical, nanos);
                }
                if (random.nextDouble() < 0.2 * TICK_NANOS / SECOND) {
                    reader.idleUntilNanos = Math.max(reader.idleUntilNanos, nanos + SECOND / 5);
                }
                while (nanos >= reader.idleUntilNanos
                        && reader.depth.hasCapacity()
                        && reader.pacer.getDelayNanos(nanos) == 0) {
                    int byteCount = random.nextInt(128 << 10, 896 << 10);
                    reader.depth.recordDispatch(byteCount, nanos);
                    reader.pacer.recordDispatch(byteCount, nanos);
                    queue.add(new Request(reader, byteCount));
                    if (readers.indexOf(reader) == 2 && nanos < 60 * SECOND) {
                        reader.idleUntilNanos = nanos + SECOND / 20;
                    }
                }
            }
            if (tokens <= 0) {
                stalledNanos += isMeasured ? TICK_NANOS : 0;
            } else if (!queue.isEmpty()) {
                Request request = queue.remove();
                tokens -= request.byteCount;
                request.reader.byteCount += isMeasured ? request.byteCount : 0;
                request.reader.pacer.recordCompletion(
                        request.reader.depth.recordCompletion(request.byteCount, nanos), nanos);
            }
        }
        return new Outcome(
                readers.stream().mapToDouble(reader -> reader.byteCount / 100.0).toArray(), stalledNanos / 100e9);
    }
}

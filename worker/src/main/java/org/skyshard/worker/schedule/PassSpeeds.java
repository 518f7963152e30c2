package org.skyshard.worker.schedule;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.protocol.PassSpeed;

/**
 * Measures how fast this worker's convoys advance, for each pass key. The time includes the disk, the processors and all their other users.
 * A coordinator compares it with that of the other workers, which run the same scans. Not thread-safe.
 */
final class PassSpeeds {
    /** A measurement covers about one pass, or this much busy time if that is longer. Idle time does not age it. */
    private static final double MINIMUM_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A speed is settled once it has this share of a window, and until the pass has been idle for this time. */
    private static final double SETTLED_WINDOW_SHARE = 0.4;

    private static final long SETTLED_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long FORGOTTEN_IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

    /** A window that is this many times shorter replaces the long one if it is twice as fast, as it is after a cold start or a pause. */
    private static final double SHORT_WINDOW_RATIO = 4;

    private static final double RECOVERY_RATIO = 2;

    /** Exponentially decaying sums over the finished chunk reads. */
    private record Window(double busyNanos, double byteCount, double share) {
        static final Window EMPTY = new Window(0, 0, 0);

        /** @param weight the read's share of a window */
        Window addRead(long readNanos, long readBytes, double weight) {
            double decay = Math.exp(-weight);
            return new Window(busyNanos * decay + readNanos, byteCount * decay + readBytes, 1 - (1 - share) * decay);
        }

        double getNanosPerByte() {
            return busyNanos / byteCount;
        }
    }

    private static final class Pass {
        Window longWindow = Window.EMPTY;
        Window shortWindow = Window.EMPTY;
        int chunkCount;
        long readNanos;

        void addRead(long intervalNanos, long byteCount) {
            double weight = Math.min(1.0 / chunkCount, intervalNanos / MINIMUM_WINDOW_NANOS);
            longWindow = longWindow.addRead(intervalNanos, byteCount, weight);
            shortWindow = shortWindow.addRead(intervalNanos, byteCount, SHORT_WINDOW_RATIO * weight);
            if (RECOVERY_RATIO * shortWindow.getNanosPerByte() < longWindow.getNanosPerByte()) {
                longWindow = new Window(
                        shortWindow.busyNanos, shortWindow.byteCount, shortWindow.share / SHORT_WINDOW_RATIO);
            }
        }
    }

    private final Map<String, Pass> passesByKey = new HashMap<>();

    /** @param intervalNanos the time since the convoy's previous chunk read ended */
    void recordChunkRead(ScheduledChunkRead chunkRead, long intervalNanos, long nanos) {
        long byteCount = Arrays.stream(chunkRead.segmentBytes).sum();
        if (!chunkRead.getKey().isRegular() || chunkRead.aborted || byteCount == 0) {
            return;
        }
        Map<String, Integer> chunkCounts = new HashMap<>();
        chunkRead.attachedScans.forEach(scan -> chunkCounts.merge(scan.passKey, scan.totalChunkCount, Math::max));
        chunkCounts.remove("");
        chunkCounts.forEach((passKey, chunkCount) -> {
            Pass pass = passesByKey.computeIfAbsent(passKey, _ -> new Pass());
            // A request for transferred chunks has only a small part of a pass.
            pass.chunkCount = Math.max(chunkCount, pass.chunkCount - 1);
            pass.readNanos = nanos;
            pass.addRead(intervalNanos, byteCount);
        });
    }

    /** Returns them by pass key. */
    Map<String, PassSpeed> listSpeeds(long nanos) {
        passesByKey.values().removeIf(pass -> nanos - pass.readNanos > FORGOTTEN_IDLE_NANOS);
        return Map.copyOf(Maps.transformValues(
                passesByKey,
                pass -> PassSpeed.newBuilder()
                        .setNanosPerByte(pass.longWindow.getNanosPerByte())
                        .setIsSettled(pass.longWindow.share >= SETTLED_WINDOW_SHARE
                                && nanos - pass.readNanos < SETTLED_IDLE_NANOS)
                        .build()));
    }
}

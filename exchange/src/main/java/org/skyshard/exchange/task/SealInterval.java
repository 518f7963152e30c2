package org.skyshard.exchange.task;

import java.util.concurrent.TimeUnit;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.TaskRequest;

/**
 * How long a scan folds chunks into one partial. A failure repeats the unsealed work, so the interval is a share of the
 * query's expected duration. A task then has about the same number of partials whatever that duration is. Thread-safe.
 */
public final class SealInterval {
    private static final double DURATION_SHARE = 0.015;
    private static final long MAXIMUM_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long MINIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Bounds the rate at which one query's partials reach its owner. */
    private static final long MINIMUM_NANOS_PER_TASK = TimeUnit.MILLISECONDS.toNanos(15);

    /** Each partial builds its state anew, so this bounds the rate at which a worker's old generation fills. */
    private static final long MINIMUM_NANOS_PER_NODE_TASK = TimeUnit.MILLISECONDS.toNanos(70);

    /** A shorter query is cheap to repeat, and seals only to report its progress. */
    private static final long SHORT_QUERY_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long SHORT_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Each partial repeats the groups of an aggregate, so a large state is sealed less often, down to a larger share of its own pass. */
    private static final long NANOS_PER_STATE_BYTE = 2000;

    private static final double LARGE_STATE_DURATION_SHARE = 0.03;

    private final long elapsedNanos;
    private final long minimumNanos;
    private final int unitCount;
    private final boolean foldsState;
    private long sealedUnitCount;
    private volatile long nanos;

    /** {@code foldsState} is true if the stage's output does not grow in proportion to its input. */
    public SealInterval(TaskRequest request, boolean foldsState) {
        this.elapsedNanos = request.getElapsedNanos();
        this.minimumNanos =
                Math.clamp(request.getStageTaskCount() * MINIMUM_NANOS_PER_TASK, MINIMUM_NANOS, MAXIMUM_NANOS);
        this.unitCount = UnitSets.decode(request.getUnits()).getCardinality();
        this.foldsState = foldsState;
        this.nanos = computeNanos(0, 0);
    }

    public synchronized void recordPartial(int partialUnitCount, long byteCount, long taskAgeNanos) {
        sealedUnitCount += partialUnitCount;
        nanos = computeNanos(taskAgeNanos / Math.max(1, sealedUnitCount) * unitCount, foldsState ? byteCount : 0);
    }

    public long getNanos(int nodeTaskCount) {
        return Math.clamp(nodeTaskCount * MINIMUM_NANOS_PER_NODE_TASK, nanos, MAXIMUM_NANOS);
    }

    private long computeNanos(long passNanos, long stateBytes) {
        long durationNanos = elapsedNanos + passNanos;
        long intervalNanos = durationNanos < SHORT_QUERY_NANOS
                ? SHORT_QUERY_INTERVAL_NANOS
                : Math.max((long) (durationNanos * DURATION_SHARE), Math.min(stateBytes * NANOS_PER_STATE_BYTE, (long)
                        (passNanos * LARGE_STATE_DURATION_SHARE)));
        return Math.clamp(intervalNanos, minimumNanos, MAXIMUM_NANOS);
    }
}

package org.skyshard.executor.fused;

import java.util.concurrent.atomic.LongAdder;
import org.skyshard.executor.loop.LoopCache;

/** Where a shared scan uses generated loops. Results do not depend on it. Thread-safe. */
public final class FusionPolicy {
    private static final int MINIMUM_BATCH_ROW_COUNT = 4096;

    /** The loops gain by sharing results and by touching less memory than the operators. A few scans gain nothing. */
    private static final int MINIMUM_SCAN_COUNT = 8;

    /** The mean length of a batch's runs from which a call for each run is faster than kernels over the whole batch. */
    private static final int MINIMUM_RUN_LENGTH = 64;

    public static final FusionPolicy ADAPTIVE =
            new FusionPolicy(LoopCache.createBackgroundCache(), MINIMUM_BATCH_ROW_COUNT, false);
    public static final FusionPolicy DISABLED = new FusionPolicy(ADAPTIVE.loops, Integer.MAX_VALUE, false);

    final LoopCache loops;
    final int minimumBatchRowCount;
    final boolean ignoresCost;
    final LongAdder fusedRowCount = new LongAdder();
    final LongAdder rejectedRowCount = new LongAdder();

    private FusionPolicy(LoopCache loops, int minimumBatchRowCount, boolean ignoresCost) {
        this.loops = loops;
        this.minimumBatchRowCount = minimumBatchRowCount;
        this.ignoresCost = ignoresCost;
    }

    /** Returns a policy for tests, which uses uncompiled loops wherever they apply, even on a few rows. */
    public static FusionPolicy createForced() {
        return new FusionPolicy(LoopCache.createImmediateCache(), 1, true);
    }

    /** Returns the number of rows that generated loops have aggregated. */
    public long getFusedRowCount() {
        return fusedRowCount.sum();
    }

    /** Returns the number of rows that they have left to scalar code. */
    public long getRejectedRowCount() {
        return rejectedRowCount.sum();
    }

    boolean acceptsScans(int scanCount) {
        return ignoresCost || scanCount >= MINIMUM_SCAN_COUNT;
    }

    boolean acceptsRuns(int runCount, int rowCount) {
        return ignoresCost || (long) runCount * MINIMUM_RUN_LENGTH <= rowCount;
    }
}

package org.skyshard.coordinator.schedule;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.stream.OwnedTasks;

/** One attempt to run some units of a stage on one node. */
public final class Task {
    private static final int MINIMUM_BATCHED_TASK_COUNT = 16;
    private static final Duration BATCHING_DELAY_PER_TASK = Duration.ofNanos(100_000);

    final StageExecution stage;
    /** The units that the task has neither produced nor returned. */
    final RoaringBitmap remainingUnits;

    /** The chunks of a scan whose first replica is on another node. */
    final RoaringBitmap movedChunks = new RoaringBitmap();

    final int unitCount;
    final long startNanos;
    private final String nodeId;
    Runnable cancellation = () -> {};
    boolean active = true;
    boolean reportedSlow;
    boolean hedged;

    /** Set while an isolated task waits for its turn on the node. */
    boolean awaitsIsolation;

    /** The part of the task's inline limit that it has not used, and that is reserved for it. */
    long reservedInlineBytes;

    /** The time of the start, of the last hedge of an interactive task, or at which a scan's task was first among its last. */
    long hedgeNanos;

    /** See {@link ChunkBalancer}. */
    long nextOfferNanos;

    int producedUnitCount;
    long partialNanos;
    long eventNanos;
    long progressCount = -1;
    long progressNanos;

    /** Set while the heartbeats of the task's stream do not show its progress. */
    boolean stalled;

    OwnedTasks.@Nullable Handle streamHandle;

    Task(StageExecution stage, String nodeId, RoaringBitmap units, long startNanos) {
        this.stage = stage;
        this.nodeId = nodeId;
        this.remainingUnits = units;
        this.unitCount = Math.max(1, units.getCardinality());
        this.startNanos = startNanos;
        this.nextOfferNanos = startNanos;
        this.hedgeNanos = startNanos;
        this.eventNanos = startNanos;
        this.partialNanos = startNanos;
        this.progressNanos = startNanos;
    }

    /** Lets the heartbeats of a stream count for this task, and returns the action that cancels it. */
    public Runnable attachStream(OwnedTasks.Handle handle) {
        streamHandle = handle;
        return handle::cancelTask;
    }

    /** Returns how long an event of this task should wait for those of the stage's other tasks, so that one wake-up of the driver serves many. */
    public Duration getBatchingDelay() {
        return streamHandle == null || stage.tasks.size() < MINIMUM_BATCHED_TASK_COUNT
                ? Duration.ZERO
                : BATCHING_DELAY_PER_TASK.multipliedBy(stage.tasks.size());
    }

    void stopTask() {
        active = false;
        cancellation.run();
    }

    public int getStageId() {
        return stage.id;
    }

    public String getNodeId() {
        return nodeId;
    }
}

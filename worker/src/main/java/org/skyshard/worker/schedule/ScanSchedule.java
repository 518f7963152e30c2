package org.skyshard.worker.schedule;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a worker's scans. A chunk read passes through the {@link Step}s Open, then for each of its segments Plan,
 * Read, Execute and Release, and at last Close. An aborted chunk read starts only Release and Close steps.
 *
 * <p>Convoys share the disk and the scan threads by weight, and each serves its own chunk reads in order. Not thread-safe.
 */
public final class ScanSchedule {
    /** The next segment of {@code chunkRead}, or else the next chunk read of {@code convoy}. */
    private record Candidate(Convoy convoy, @Nullable ScheduledChunkRead chunkRead) {}

    private final ScheduleLimits limits;
    private final LongSupplier clock;
    private final DiskModel disk = new DiskModel();
    private final Convoys convoys;
    /** The chunk reads whose Close step is not due yet, oldest first, except the suspended ones. */
    private final List<ScheduledChunkRead> chunkReads = new ArrayList<>();

    private final SuspendedChunkReads suspended = new SuspendedChunkReads();
    private final ReadAhead readAhead;
    private final DiskQueue queue;
    private final Queue<Step> cleanupSteps = new ArrayDeque<>();
    private int preparingStepCount;
    /** The virtual time of each set of scan threads. */
    private final double[] virtualNanos = new double[2];

    /** @param clock returns monotonic nanoseconds */
    public ScanSchedule(ScheduleLimits limits, LongSupplier clock) {
        this.limits = limits;
        this.clock = clock;
        convoys = new Convoys(limits.threadCount(), disk, clock);
        queue = new DiskQueue(limits, disk, convoys);
        readAhead = new ReadAhead(limits, chunkReads, suspended, queue);
    }

    public Convoys getConvoys() {
        return convoys;
    }

    public long getBufferBytes() {
        return readAhead.getBufferBytes();
    }

    /** Drops the request's pending chunks, and aborts the chunk reads that serve no other request. */
    public void cancelRequest(ScanRequest request) {
        request.markCancelled();
        convoys.removeChunks(request, request.pendingChunks);
        for (ScheduledChunkRead chunkRead : ImmutableList.copyOf(Iterables.concat(chunkReads, suspended.chunkReads))) {
            if (chunkRead.attachedScans.stream().allMatch(ScanRequest::isCancelled)) {
                abortChunkRead(chunkRead);
            }
        }
    }

    /** Starts no further work for the chunk read. Its running steps must still be finished. */
    public void abortChunkRead(ScheduledChunkRead chunkRead) {
        chunkRead.aborted = true;
        chunkRead.queuedReadCount = 0;
        chunkRead.loadingSegments.clear();
        chunkRead.convoy.readySegments.removeAll(chunkRead.unfinishedSegments);
        List.copyOf(chunkRead.unfinishedSegments).forEach(this::releaseIfFinished);
        closeIfFinished(chunkRead);
    }

    /**
     * Gives the read slots of each chunk read whose Open, Plan and Read steps have been blocked for {@code timeout} to the others.
     * It starts no further such step until one of them returns.
     */
    public void suspendBlockedChunkReads(Duration timeout) {
        for (ScheduledChunkRead chunkRead : List.copyOf(chunkReads)) {
            if (chunkRead.countDiskSteps() > 0
                    && clock.getAsLong() - chunkRead.diskStepNanos > timeout.toNanos()
                    && suspended.hasCapacity(limits)) {
                chunkRead.suspended = true;
                chunkReads.remove(chunkRead);
                suspended.chunkReads.add(chunkRead);
                preparingStepCount -= chunkRead.countPreparingSteps();
                disk.removeReads(chunkRead.runningReadCount);
            }
        }
    }

    /** Returns the number of threads that suspended chunk reads hold. */
    public int countSuspendedSteps() {
        return suspended.countSteps();
    }

    /** Returns whether {@code chunkRead} would probably block like a suspended chunk read. */
    public boolean repeatsSuspendedRead(ScheduledChunkRead chunkRead) {
        return suspended.sharesFiles(chunkRead);
    }

    /** Returns the time until a convoy stops waiting for a burst of requests, or 0 if none waits. Poll again then. */
    public long getGatheringNanos() {
        long nanos = clock.getAsLong();
        long shortestNanos = 0;
        for (Convoy convoy : convoys.getAll()) {
            long delayNanos = convoy.getGatheringNanos(nanos);
            if (delayNanos > 0 && (shortestNanos == 0 || delayNanos < shortestNanos)) {
                shortestNanos = delayNanos;
            }
        }
        return shortestNanos;
    }

    /** Returns the next step that may wait for the disk. The caller runs all such steps at once. */
    public @Nullable Step pollDiskStep() {
        long nanos = clock.getAsLong();
        convoys.splitOffNarrowRequests();
        Step read = disk.getRunningReadCount() < limits.getReadCount() ? pollRead(nanos) : null;
        return read != null || preparingStepCount >= limits.getReadCount() ? read : pollPreparation(nanos);
    }

    /** Returns whether {@link #pollScanStep} would return a step. */
    public boolean hasScanStep(boolean expensive) {
        return !expensive && !cleanupSteps.isEmpty() || selectConvoy(key -> key.expensive() == expensive) != null;
    }

    /** Returns the next step for an idle scan thread of the given set. */
    public @Nullable Step pollScanStep(boolean expensive) {
        if (!expensive && !cleanupSteps.isEmpty()) {
            return cleanupSteps.remove();
        }
        return pollConvoyStep(key -> key.expensive() == expensive);
    }

    /** Returns the next step of a convoy whose key passes {@code filter}, which must accept keys of only one set of threads. */
    public @Nullable Step pollConvoyStep(Predicate<ConvoyKey> filter) {
        Convoy convoy = selectConvoy(filter);
        if (convoy == null) {
            return null;
        }
        Segment segment = convoy.readySegments.isEmpty() ? null : convoy.readySegments.getFirst();
        if (segment == null) {
            ScheduledChunkRead chunkRead = findPlannableChunkRead(convoy);
            return chunkRead == null ? beginChunkRead(convoy) : beginSegment(chunkRead, false);
        }
        int setIndex = convoy.key.getThreadSetIndex();
        virtualNanos[setIndex] = Math.max(virtualNanos[setIndex], convoy.virtualNanos);
        segment.runningStepCount++;
        if (++segment.startedSliceCount == segment.sliceCount) {
            convoy.readySegments.remove(segment);
        }
        return new Step.Execute(segment, segment.startedSliceCount - 1);
    }

    /** @param segmentBytes the estimated size of each segment */
    public void finishOpen(ScheduledChunkRead chunkRead, long[] segmentBytes) {
        finishDiskStep(chunkRead);
        preparingStepCount--;
        chunkRead.opened = true;
        chunkRead.segmentBytes = segmentBytes;
        closeIfFinished(chunkRead);
    }

    /** @param sliceCount positive, unless the chunk read is aborted */
    public void finishPlan(Segment segment, long bufferBytes, long readBytes, int readCount, int sliceCount) {
        ScheduledChunkRead chunkRead = segment.chunkRead;
        finishDiskStep(chunkRead);
        preparingStepCount--;
        readAhead.setBufferBytes(segment, bufferBytes);
        segment.planned = true;
        segment.readCount = readCount;
        segment.sliceCount = sliceCount;
        chunkRead.planning = false;
        if (!chunkRead.aborted) {
            chunkRead.recordReads(readCount, readBytes);
        }
        finishStep(segment);
    }

    public void finishRead(Segment segment, long byteCount) {
        finishDiskStep(segment.chunkRead);
        segment.chunkRead.runningReadCount--;
        disk.finishRead(byteCount, clock.getAsLong());
        finishStep(segment);
    }

    /** Records an attached scan's part of a slice's time, before {@link #finishExecute}. */
    public void chargeAttachedScan(ScanRequest attachedScan, long executionNanos, int rowCount) {
        attachedScan.cost.addSlice(executionNanos, rowCount);
    }

    public void finishExecute(Segment segment, long executionNanos) {
        Convoy convoy = segment.chunkRead.convoy;
        convoy.virtualNanos += executionNanos / convoy.computeProcessorWeight();
        finishStep(segment);
    }

    /** Returns true if a request was split off from the segment's convoy as an outlier. */
    public boolean finishRelease(Segment segment) {
        readAhead.setBufferBytes(segment, 0);
        segment.chunkRead.releasedSegmentCount++;
        closeIfFinished(segment.chunkRead);
        return convoys.splitOffOutlier(segment.chunkRead.convoy);
    }

    public void finishClose(ScheduledChunkRead chunkRead) {
        chunkRead.attachedScans.forEach(attachedScan -> attachedScan.unfinishedChunkCount--);
        chunkRead.convoy.finishChunkRead(chunkRead, clock.getAsLong());
        convoys.removeIfUnused(chunkRead.convoy);
    }

    private @Nullable Step pollRead(long nanos) {
        ScheduledChunkRead chunkRead = queue.pollChunkRead(chunkReads);
        if (chunkRead == null) {
            return null;
        }
        Segment segment = chunkRead.loadingSegments.stream()
                .filter(each -> each.startedReadCount < each.readCount)
                .findFirst()
                .orElseThrow();
        chunkRead.queuedReadCount--;
        chunkRead.runningReadCount++;
        segment.runningStepCount++;
        chunkRead.diskStepNanos = nanos;
        disk.beginRead(nanos);
        return new Step.Read(segment, segment.startedReadCount++);
    }

    private @Nullable Step pollPreparation(long nanos) {
        ScheduledChunkRead waiting = null;
        Set<Convoy> blockedConvoys = new HashSet<>();
        for (Candidate candidate : listCandidates(nanos)) {
            ScheduledChunkRead chunkRead = candidate.chunkRead;
            if (blockedConvoys.contains(candidate.convoy) || !readAhead.needsReads(candidate.convoy, chunkRead)) {
                continue;
            }
            if (chunkRead == null) {
                return beginChunkRead(candidate.convoy);
            }
            if (readAhead.hasBuffers(chunkRead) && (waiting == null || readAhead.mayOvertake(chunkRead, waiting))) {
                return beginSegment(chunkRead, waiting != null);
            }
            // Smaller segments would otherwise take all buffers that become free.
            waiting = waiting == null && !chunkRead.getKey().expensive() ? chunkRead : waiting;
            blockedConvoys.add(candidate.convoy);
        }
        return null;
    }

    /** Returns them in the order in which their convoys get the disk. */
    private List<Candidate> listCandidates(long nanos) {
        List<Candidate> candidates = new ArrayList<>();
        for (ScheduledChunkRead chunkRead : chunkReads) {
            if (chunkRead.canPlanSegment() && !chunkRead.convoy.isCached() && chunkRead.convoy.needsSegments()) {
                candidates.add(new Candidate(chunkRead.convoy, chunkRead));
            }
        }
        for (Convoy convoy : convoys.getAll()) {
            if (!convoy.isCached() && convoy.canBeginChunkRead(nanos) && convoy.needsSegments()) {
                candidates.add(new Candidate(convoy, null));
            }
        }
        candidates.sort(Comparator.comparingDouble(candidate -> queue.getLeadBytes(candidate.convoy)));
        return candidates;
    }

    private @Nullable Convoy selectConvoy(Predicate<ConvoyKey> filter) {
        Convoy selected = null;
        for (Convoy convoy : convoys.getAll()) {
            if (filter.test(convoy.key)
                    && (selected == null || convoy.virtualNanos < selected.virtualNanos)
                    && (!convoy.readySegments.isEmpty() || convoy.isCached() && canPrepareSegment(convoy))) {
                selected = convoy;
            }
        }
        return selected;
    }

    private boolean canPrepareSegment(Convoy convoy) {
        ScheduledChunkRead chunkRead = findPlannableChunkRead(convoy);
        return chunkRead == null ? convoy.canBeginChunkRead(clock.getAsLong()) : readAhead.hasBuffers(chunkRead);
    }

    private @Nullable ScheduledChunkRead findPlannableChunkRead(Convoy convoy) {
        for (ScheduledChunkRead chunkRead : convoy.openChunkReads) {
            if (!chunkRead.suspended && chunkRead.canPlanSegment()) {
                return chunkRead;
            }
        }
        return null;
    }

    private Step beginChunkRead(Convoy convoy) {
        ScheduledChunkRead chunkRead = convoy.beginChunkRead(disk, clock.getAsLong());
        chunkReads.add(chunkRead);
        preparingStepCount++;
        chunkRead.diskStepNanos = clock.getAsLong();
        return new Step.Open(chunkRead);
    }

    private Step beginSegment(ScheduledChunkRead chunkRead, boolean usesReserve) {
        Segment segment = new Segment(chunkRead, chunkRead.startedSegmentCount++);
        segment.usesReserve = usesReserve;
        readAhead.setBufferBytes(segment, chunkRead.segmentBytes[segment.index]);
        segment.runningStepCount++;
        chunkRead.planning = true;
        chunkRead.loadingSegments.add(segment);
        chunkRead.unfinishedSegments.add(segment);
        preparingStepCount++;
        chunkRead.diskStepNanos = clock.getAsLong();
        return new Step.Plan(segment);
    }

    /** Resumes the chunk read if it is suspended. */
    private void finishDiskStep(ScheduledChunkRead chunkRead) {
        chunkRead.diskStepNanos = clock.getAsLong();
        if (chunkRead.suspended) {
            chunkRead.suspended = false;
            suspended.chunkReads.remove(chunkRead);
            chunkReads.addFirst(chunkRead);
            preparingStepCount += chunkRead.countPreparingSteps();
            for (int index = 0; index < chunkRead.runningReadCount; index++) {
                disk.beginRead(chunkRead.diskStepNanos);
            }
        }
    }

    private void finishStep(Segment segment) {
        ScheduledChunkRead chunkRead = segment.chunkRead;
        segment.runningStepCount--;
        while (!chunkRead.loadingSegments.isEmpty()
                && chunkRead.loadingSegments.element().isLoaded()) {
            // A convoy that waited for the disk or for requests gains no credit.
            chunkRead.convoy.virtualNanos = Math.max(
                    chunkRead.convoy.virtualNanos,
                    virtualNanos[chunkRead.getKey().getThreadSetIndex()]);
            chunkRead.convoy.readySegments.add(chunkRead.loadingSegments.remove());
        }
        releaseIfFinished(segment);
    }

    private void releaseIfFinished(Segment segment) {
        if (segment.runningStepCount == 0
                && (segment.chunkRead.aborted || segment.startedSliceCount == segment.sliceCount)) {
            segment.chunkRead.unfinishedSegments.remove(segment);
            cleanupSteps.add(new Step.Release(segment));
        }
    }

    private void closeIfFinished(ScheduledChunkRead chunkRead) {
        if (chunkRead.isFinished() && chunkReads.remove(chunkRead)) {
            cleanupSteps.add(new Step.Close(chunkRead));
        }
    }
}

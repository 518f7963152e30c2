package org.skyshard.worker.schedule;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a worker's scans. A chunk read passes through the {@link Step}s Open, then for each of its segments Plan,
 * Read, Execute and Release, and at last Close. An aborted chunk read starts only Release and Close steps.
 *
 * <p>The disk serves chunk reads by the priority that {@link ConvoyPolicy} gives them, one read at a time, so an urgent chunk read
 * overtakes one in the middle of its chunk. Convoys share the scan threads in proportion to their attached scans. Not thread-safe.
 */
public final class ScanSchedule {
    private static final long AGING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The next segment of {@code chunkRead}, or else the next chunk read of {@code convoy}. */
    private record Candidate(Convoy convoy, @Nullable ScheduledChunkRead chunkRead, double priority) {}

    private final ScheduleLimits limits;
    private final ConvoyPolicy policy;
    private final LongSupplier clock;
    private final DiskModel disk = new DiskModel();
    private final Convoys convoys;
    /** The chunk reads whose Close step is not due yet, oldest first, except the suspended ones. */
    private final List<ScheduledChunkRead> chunkReads = new ArrayList<>();

    private final SuspendedChunkReads suspended = new SuspendedChunkReads();
    private final ReadAhead readAhead;
    private final ReadOrder readOrder = new ReadOrder();
    private final Queue<Step> cleanupSteps = new ArrayDeque<>();
    private int preparingStepCount;
    /** The virtual time of each set of scan threads. */
    private final double[] virtualNanos = new double[2];

    private long agingNanos;

    /** @param clock returns monotonic nanoseconds */
    public ScanSchedule(ScheduleLimits limits, ConvoyPolicy policy, LongSupplier clock) {
        this.limits = limits;
        this.policy = policy;
        this.clock = clock;
        convoys = new Convoys(limits.threadCount(), disk, clock);
        readAhead = new ReadAhead(limits, chunkReads, suspended);
        agingNanos = clock.getAsLong();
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

    /** Returns the time that the remaining work takes on the disk or on the scan threads, whichever is longer. */
    public long estimateBacklogNanos() {
        double processorNanos = 0;
        double diskNanos = 0;
        for (Convoy convoy : convoys.getAll()) {
            processorNanos = Math.max(processorNanos, convoy.estimateProcessorBacklogNanos(clock.getAsLong()));
            diskNanos += convoy.estimateDiskBacklogNanos(disk);
        }
        for (ScheduledChunkRead chunkRead : chunkReads) {
            diskNanos += chunkRead.convoy.isCached() ? 0 : chunkRead.proposal.nanos() / 2;
        }
        return Math.round(Math.max(processorNanos, diskNanos));
    }

    /** Returns false once the oldest request has run for longer than the backlog. Backlogs differ most by chance near their end. */
    public boolean isEarlyInPass() {
        long earliestStartNanos = clock.getAsLong() - estimateBacklogNanos();
        return convoys.getAll().stream()
                .flatMap(convoy -> convoy.requests.stream())
                .allMatch(request -> request.startNanos - earliestStartNanos >= 0);
    }

    /** Returns the next step that may wait for the disk. The caller runs all such steps at once. */
    public @Nullable Step pollDiskStep() {
        long nanos = clock.getAsLong();
        if (nanos - agingNanos > AGING_INTERVAL_NANOS) {
            agingNanos = nanos;
            chunkReads.forEach(
                    chunkRead -> chunkRead.priority = policy.computePriority(chunkRead.proposal, disk, nanos));
            chunkReads.forEach(this::raiseEarlierPriorities);
            convoys.getAll().forEach(convoy -> convoy.proposal = null);
        }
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
        Segment segment = Priorities.selectFirst(convoy.readySegments, _ -> true, ready -> ready.chunkRead.priority);
        if (segment == null) {
            ScheduledChunkRead chunkRead = findPlannableChunkRead(convoy);
            return chunkRead == null ? beginChunkRead(convoy) : beginSegment(chunkRead);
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
        ScheduledChunkRead chunkRead = segment.chunkRead;
        chunkRead.executionNanos += executionNanos;
        // Each query has an equal share of the processors, and a convoy has the shares of its attached scans.
        chunkRead.convoy.virtualNanos += (double) executionNanos / chunkRead.attachedScans.size();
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
        ScheduledChunkRead chunkRead = readOrder.selectChunkRead(chunkReads);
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
        List<Candidate> candidates = listCandidates(nanos);
        boolean buffersAwaited = false;
        while (true) {
            Candidate candidate = Priorities.selectFirst(candidates, _ -> true, Candidate::priority);
            if (candidate == null) {
                return null;
            }
            ScheduledChunkRead chunkRead = candidate.chunkRead;
            if (readAhead.needsReads(candidate.convoy, chunkRead, candidate.priority)) {
                if (chunkRead == null) {
                    return beginChunkRead(candidate.convoy);
                }
                if (!buffersAwaited && readAhead.hasBuffers(chunkRead)) {
                    return beginSegment(chunkRead);
                }
                // Smaller segments of lower priority would otherwise take all buffers that become free.
                buffersAwaited |= !chunkRead.getKey().expensive();
                candidates.removeIf(other -> other.convoy.equals(candidate.convoy));
            }
            candidates.remove(candidate);
        }
    }

    private List<Candidate> listCandidates(long nanos) {
        List<Candidate> candidates = new ArrayList<>();
        for (ScheduledChunkRead chunkRead : chunkReads) {
            if (chunkRead.canPlanSegment() && !chunkRead.convoy.isCached() && chunkRead.convoy.needsSegments()) {
                candidates.add(new Candidate(chunkRead.convoy, chunkRead, chunkRead.priority));
            }
        }
        for (Convoy convoy : convoys.getAll()) {
            if (!convoy.isCached() && convoy.canBeginChunkRead(nanos) && convoy.needsSegments()) {
                updateProposal(convoy);
                candidates.add(new Candidate(convoy, null, convoy.proposalPriority));
            }
        }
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
        return Priorities.selectFirst(
                chunkReads,
                chunkRead -> chunkRead.convoy.equals(convoy) && chunkRead.canPlanSegment(),
                chunkRead -> chunkRead.priority);
    }

    private void updateProposal(Convoy convoy) {
        if (convoy.proposal == null) {
            convoy.proposal = policy.proposeChunkRead(convoy, disk, clock.getAsLong());
            convoy.proposalPriority = policy.computePriority(convoy.proposal, disk, clock.getAsLong());
        }
    }

    private Step beginChunkRead(Convoy convoy) {
        updateProposal(convoy);
        ScheduledChunkRead chunkRead =
                new ScheduledChunkRead(convoy, Objects.requireNonNull(convoy.proposal), convoy.proposalPriority);
        List<ScanRequest> leaders = (convoy.key.cachedColumns() ? chunkRead.attachedScans : chunkRead.proposal.group())
                .stream()
                        .filter(attachedScan -> attachedScan.leading && !attachedScan.prioritized)
                        .toList();
        if (!leaders.isEmpty() && convoys.hasLongPass(convoy.key)) {
            leaders.forEach(convoys::prioritizeRequest);
            chunkRead.prioritizedLeaders = leaders;
        }
        convoy.beginChunkRead(chunkRead);
        chunkReads.add(chunkRead);
        raiseEarlierPriorities(chunkRead);
        preparingStepCount++;
        chunkRead.diskStepNanos = clock.getAsLong();
        return new Step.Open(chunkRead);
    }

    /**
     * A chunk read that opened just before many requests arrived has few attached scans, and so a low priority. The later chunk reads of the same pass would
     * preempt it for as long as requests keep arriving.
     */
    private void raiseEarlierPriorities(ScheduledChunkRead chunkRead) {
        for (ScheduledChunkRead earlier : chunkReads.subList(0, chunkReads.indexOf(chunkRead))) {
            if (earlier.convoy.equals(chunkRead.convoy)
                    && earlier.proposal.group().isEmpty()
                    && chunkRead.proposal.group().isEmpty()
                    && earlier.attachedScans.size() < chunkRead.attachedScans.size()) {
                earlier.priority = Math.max(earlier.priority, chunkRead.priority);
            }
        }
    }

    private Step beginSegment(ScheduledChunkRead chunkRead) {
        Segment segment = new Segment(chunkRead, chunkRead.startedSegmentCount++);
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

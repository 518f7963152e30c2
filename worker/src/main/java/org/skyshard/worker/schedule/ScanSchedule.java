package org.skyshard.worker.schedule;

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
 * The state machine of a worker's scans. A visit passes through the {@link Step}s Open, then for each of its segments Plan,
 * Read, Execute and Release, and at last Close. An aborted visit starts only Release and Close steps.
 *
 * <p>The disk serves visits by the priority that {@link ConvoyPolicy} gives them, one read at a time, so an urgent visit
 * overtakes one in the middle of its chunk. Convoys share the scan threads in proportion to their riders. Not thread-safe.
 */
public final class ScanSchedule {
    private static final long AGING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The next segment of {@code visit}, or else the next visit of {@code convoy}. */
    private record Candidate(Convoy convoy, @Nullable Visit visit, double priority) {}

    private final ScheduleLimits limits;
    private final ConvoyPolicy policy;
    private final LongSupplier clock;
    private final DiskModel disk = new DiskModel();
    private final Convoys convoys;
    /** The visits whose Close step is not due yet, oldest first. */
    private final List<Visit> visits = new ArrayList<>();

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
        readAhead = new ReadAhead(limits, visits);
        agingNanos = clock.getAsLong();
    }

    public Convoys getConvoys() {
        return convoys;
    }

    public long getBufferBytes() {
        return readAhead.getBufferBytes();
    }

    /** Drops the request's pending chunks, and aborts the visits that serve no other request. */
    public void cancelRequest(ScanRequest request) {
        request.markCancelled();
        convoys.removeChunks(request, request.pendingChunks);
        for (Visit visit : List.copyOf(visits)) {
            if (visit.riders.stream().allMatch(ScanRequest::isCancelled)) {
                abortVisit(visit);
            }
        }
    }

    /** Starts no further work for the visit. Its running steps must still be finished. */
    public void abortVisit(Visit visit) {
        visit.aborted = true;
        visit.queuedReadCount = 0;
        visit.loadingSegments.clear();
        visit.convoy.readySegments.removeAll(visit.unfinishedSegments);
        List.copyOf(visit.unfinishedSegments).forEach(this::releaseIfFinished);
        closeIfFinished(visit);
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
        for (Visit visit : visits) {
            diskNanos += visit.convoy.isCached() ? 0 : visit.proposal.nanos() / 2;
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
            visits.forEach(visit -> visit.priority = policy.computePriority(visit.proposal, disk, nanos));
            visits.forEach(this::raiseEarlierPriorities);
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
        Segment segment = Priorities.selectFirst(convoy.readySegments, _ -> true, ready -> ready.visit.priority);
        if (segment == null) {
            Visit visit = findPlannableVisit(convoy);
            return visit == null ? beginVisit(convoy) : beginSegment(visit);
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
    public void finishOpen(Visit visit, long[] segmentBytes) {
        preparingStepCount--;
        visit.opened = true;
        visit.segmentBytes = segmentBytes;
        closeIfFinished(visit);
    }

    /** @param sliceCount positive, unless the visit is aborted */
    public void finishPlan(Segment segment, long bufferBytes, long readBytes, int readCount, int sliceCount) {
        Visit visit = segment.visit;
        preparingStepCount--;
        readAhead.setBufferBytes(segment, bufferBytes);
        segment.planned = true;
        segment.readCount = readCount;
        segment.sliceCount = sliceCount;
        visit.planning = false;
        if (!visit.aborted) {
            visit.recordReads(readCount, readBytes);
        }
        finishStep(segment);
    }

    public void finishRead(Segment segment, long byteCount) {
        segment.visit.runningReadCount--;
        disk.finishRead(byteCount, clock.getAsLong());
        finishStep(segment);
    }

    /** Records a rider's part of a slice's time, before {@link #finishExecute}. */
    public void chargeRider(ScanRequest rider, long executionNanos, int rowCount) {
        rider.cost.addSlice(executionNanos, rowCount);
    }

    public void finishExecute(Segment segment, long executionNanos) {
        Visit visit = segment.visit;
        visit.executionNanos += executionNanos;
        // Each query has an equal share of the processors, and a convoy has the shares of its riders.
        visit.convoy.virtualNanos += (double) executionNanos / visit.riders.size();
        finishStep(segment);
    }

    /** Returns true if a request was split off from the segment's convoy as an outlier. */
    public boolean finishRelease(Segment segment) {
        readAhead.setBufferBytes(segment, 0);
        segment.visit.releasedSegmentCount++;
        closeIfFinished(segment.visit);
        return convoys.splitOffOutlier(segment.visit.convoy);
    }

    public void finishClose(Visit visit) {
        visit.riders.forEach(rider -> rider.unfinishedChunkCount--);
        visit.convoy.finishVisit(visit, clock.getAsLong());
        convoys.removeIfUnused(visit.convoy);
    }

    private @Nullable Step pollRead(long nanos) {
        Visit visit = readOrder.selectVisit(visits);
        if (visit == null) {
            return null;
        }
        Segment segment = visit.loadingSegments.stream()
                .filter(each -> each.startedReadCount < each.readCount)
                .findFirst()
                .orElseThrow();
        visit.queuedReadCount--;
        visit.runningReadCount++;
        segment.runningStepCount++;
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
            Visit visit = candidate.visit;
            if (readAhead.needsReads(candidate.convoy, visit, candidate.priority)) {
                if (visit == null) {
                    return beginVisit(candidate.convoy);
                }
                if (!buffersAwaited && readAhead.hasBuffers(visit)) {
                    return beginSegment(visit);
                }
                // Smaller segments of lower priority would otherwise take all buffers that become free.
                buffersAwaited |= !visit.getKey().expensive();
                candidates.removeIf(other -> other.convoy.equals(candidate.convoy));
            }
            candidates.remove(candidate);
        }
    }

    private List<Candidate> listCandidates(long nanos) {
        List<Candidate> candidates = new ArrayList<>();
        for (Visit visit : visits) {
            if (visit.canPlanSegment() && !visit.convoy.isCached() && visit.convoy.needsSegments()) {
                candidates.add(new Candidate(visit.convoy, visit, visit.priority));
            }
        }
        for (Convoy convoy : convoys.getAll()) {
            if (!convoy.isCached() && convoy.canBeginVisit(nanos) && convoy.needsSegments()) {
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
        Visit visit = findPlannableVisit(convoy);
        return visit == null ? convoy.canBeginVisit(clock.getAsLong()) : readAhead.hasBuffers(visit);
    }

    private @Nullable Visit findPlannableVisit(Convoy convoy) {
        return Priorities.selectFirst(
                visits, visit -> visit.convoy.equals(convoy) && visit.canPlanSegment(), visit -> visit.priority);
    }

    private void updateProposal(Convoy convoy) {
        if (convoy.proposal == null) {
            convoy.proposal = policy.proposeVisit(convoy, disk, clock.getAsLong());
            convoy.proposalPriority = policy.computePriority(convoy.proposal, disk, clock.getAsLong());
        }
    }

    private Step beginVisit(Convoy convoy) {
        updateProposal(convoy);
        Visit visit = new Visit(convoy, Objects.requireNonNull(convoy.proposal), convoy.proposalPriority);
        List<ScanRequest> leaders = (convoy.key.cachedColumns() ? visit.riders : visit.proposal.group())
                .stream().filter(rider -> rider.leading && !rider.expedited).toList();
        if (!leaders.isEmpty() && convoys.hasLongPass(convoy.key)) {
            leaders.forEach(convoys::expediteRequest);
            visit.expeditedLeaders = leaders;
        }
        convoy.beginVisit(visit);
        visits.add(visit);
        raiseEarlierPriorities(visit);
        preparingStepCount++;
        return new Step.Open(visit);
    }

    /**
     * A visit that opened just before many requests arrived has few riders, and so a low priority. The later visits of the same pass would
     * preempt it for as long as requests keep arriving.
     */
    private void raiseEarlierPriorities(Visit visit) {
        for (Visit earlier : visits.subList(0, visits.indexOf(visit))) {
            if (earlier.convoy.equals(visit.convoy)
                    && earlier.proposal.group().isEmpty()
                    && visit.proposal.group().isEmpty()
                    && earlier.riders.size() < visit.riders.size()) {
                earlier.priority = Math.max(earlier.priority, visit.priority);
            }
        }
    }

    private Step beginSegment(Visit visit) {
        Segment segment = new Segment(visit, visit.startedSegmentCount++);
        readAhead.setBufferBytes(segment, visit.segmentBytes[segment.index]);
        segment.runningStepCount++;
        visit.planning = true;
        visit.loadingSegments.add(segment);
        visit.unfinishedSegments.add(segment);
        preparingStepCount++;
        return new Step.Plan(segment);
    }

    private void finishStep(Segment segment) {
        Visit visit = segment.visit;
        segment.runningStepCount--;
        while (!visit.loadingSegments.isEmpty()
                && visit.loadingSegments.element().isLoaded()) {
            // A convoy that waited for the disk or for requests gains no credit.
            visit.convoy.virtualNanos = Math.max(
                    visit.convoy.virtualNanos, virtualNanos[visit.getKey().getThreadSetIndex()]);
            visit.convoy.readySegments.add(visit.loadingSegments.remove());
        }
        releaseIfFinished(segment);
    }

    private void releaseIfFinished(Segment segment) {
        if (segment.runningStepCount == 0
                && (segment.visit.aborted || segment.startedSliceCount == segment.sliceCount)) {
            segment.visit.unfinishedSegments.remove(segment);
            cleanupSteps.add(new Step.Release(segment));
        }
    }

    private void closeIfFinished(Visit visit) {
        if (visit.isFinished() && visits.remove(visit)) {
            cleanupSteps.add(new Step.Close(visit));
        }
    }
}

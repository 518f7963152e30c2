package org.skyshard.worker.schedule;

import static com.google.common.base.Verify.verify;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanSizes;

/** Runs a schedule's steps on two simulated cores and a disk of 125 MiB/s and 3,000 reads per second, and checks their order. */
final class SimulatedWorker {
    static final double NANOS_PER_BYTE = 1e9 / (125 << 20);
    static final ScheduleLimits LIMITS = new ScheduleLimits(2, 1, 160 << 20);

    private static final ScanSizes SIZES = LIMITS.getScanSizes();
    private static final double NANOS_PER_READ = 1e9 / 3000;
    private static final double BURST_NANOS = 20e6;
    private static final double READ_BYTES = 896 << 10;

    record Column(String name, double getBytesPerChunk, double getMissRate) implements ColumnCost {}

    static final class Request extends ScanRequest {
        final double processorNanosPerChunk;
        final RoaringBitmap executedChunks = new RoaringBitmap();
        final RoaringBitmap failedChunks = new RoaringBitmap();
        Runnable finishListener = () -> {};
        long elapsedNanos = -1;

        Request(ConvoyKey key, List<Column> columns, double processorNanosPerChunk, long nanos) {
            super(key, List.copyOf(columns), nanos);
            this.processorNanosPerChunk = processorNanosPerChunk;
        }
    }

    private static final class ChunkReadState {
        double diskBytes;
        int readCount;
        int sliceCount;
        double sliceNanos;
        int[] finishedReadCounts;
        int[] runningStepCounts;
        int finishedSliceCount;
        boolean failed;
    }

    final ScanSchedule schedule;
    double failureProbability;
    /** The reads of this chunk never return. */
    int hungChunk = -1;

    double readBytes;
    double diskNanos;
    double processorNanos;
    long peakBufferBytes;
    int peakChunkReadCount;

    private final Simulation simulation;
    private final Map<ScheduledChunkRead, ChunkReadState> chunkReads = new HashMap<>();
    private final int[] busyThreadCounts = new int[2];
    private final double[] chunkSizes;
    private double diskFreeNanos;
    private double operationLimitNanos;
    private double byteLimitNanos;
    private boolean timerPending;

    /** @param chunkSizes each chunk's size relative to the average */
    SimulatedWorker(Simulation simulation, double[] chunkSizes) {
        this.simulation = simulation;
        this.chunkSizes = chunkSizes;
        schedule = new ScanSchedule(LIMITS, simulation::getNanos);
    }

    Request addRequest(ConvoyKey key, List<Column> columns, RoaringBitmap chunks, double processorNanosPerChunk) {
        Request request = new Request(key, columns, processorNanosPerChunk, simulation.getNanos());
        schedule.getConvoys().addChunks(request, chunks);
        startSteps();
        return request;
    }

    void startSteps() {
        for (int set = 0; set < 2; set++) {
            while (busyThreadCounts[set] < LIMITS.threadCount() && schedule.hasScanStep(set == 1)) {
                int setIndex = set;
                busyThreadCounts[set]++;
                startStep(schedule.pollScanStep(set == 1), () -> busyThreadCounts[setIndex]--);
            }
        }
        for (Step step = schedule.pollDiskStep(); step != null; step = schedule.pollDiskStep()) {
            startStep(step, () -> {});
        }
        peakBufferBytes = Math.max(peakBufferBytes, schedule.getBufferBytes());
        peakChunkReadCount = Math.max(peakChunkReadCount, chunkReads.size());
        if (!timerPending && schedule.getGatheringNanos() > 0) {
            timerPending = true;
            finishAfter((double) schedule.getGatheringNanos(), () -> {}, () -> timerPending = false);
        }
    }

    private void startStep(Step step, Runnable releaseThread) {
        switch (step) {
            case Step.Open(ScheduledChunkRead chunkRead) -> {
                long[] segmentBytes = openChunkRead(chunkRead);
                finishAfter(chunkReads.get(chunkRead).readCount == 0 ? 5e4 : 2e6, releaseThread, () -> {
                    injectFailure(chunkRead);
                    schedule.finishOpen(chunkRead, segmentBytes);
                });
            }
            case Step.Plan(Segment segment) -> {
                ChunkReadState state = chunkReads.get(segment.chunkRead);
                finishAfter(
                        segment,
                        1e5,
                        releaseThread,
                        () -> schedule.finishPlan(
                                segment,
                                (long) state.diskBytes,
                                (long) state.diskBytes,
                                state.readCount,
                                state.sliceCount));
            }
            case Step.Read(Segment segment, int _) when segment.chunkRead.chunk == hungChunk -> {}
            case Step.Read(Segment segment, int _) -> {
                ChunkReadState state = chunkReads.get(segment.chunkRead);
                double byteCount = state.diskBytes / state.readCount;
                readBytes += byteCount;
                double startNanos = Math.max(diskFreeNanos, (double) simulation.getNanos());
                // Both limits are token buckets.
                double refillNanos = startNanos - BURST_NANOS;
                operationLimitNanos = Math.max(operationLimitNanos, refillNanos) + NANOS_PER_READ;
                byteLimitNanos = Math.max(byteLimitNanos, refillNanos) + byteCount * NANOS_PER_BYTE;
                diskFreeNanos = Math.max(startNanos, Math.max(operationLimitNanos, byteLimitNanos));
                diskNanos += diskFreeNanos - startNanos;
                double latencyNanos = simulation.random.nextDouble(1e6);
                finishAfter(segment, diskFreeNanos - simulation.getNanos() + latencyNanos, releaseThread, () -> {
                    state.finishedReadCounts[segment.index]++;
                    schedule.finishRead(segment, (long) byteCount);
                });
            }
            case Step.Execute(Segment segment, int _) -> {
                ChunkReadState state = chunkReads.get(segment.chunkRead);
                for (int index = 0; index <= segment.index; index++) {
                    verify(state.finishedReadCounts[index] == state.readCount, "segment %s is not loaded", index);
                }
                processorNanos += state.sliceNanos;
                finishAfter(segment, state.sliceNanos, releaseThread, () -> {
                    state.finishedSliceCount++;
                    int sliceCount = state.sliceCount * state.finishedReadCounts.length;
                    segment.chunkRead.attachedScans.forEach(attachedScan -> schedule.chargeAttachedScan(
                            attachedScan, (long) ((Request) attachedScan).processorNanosPerChunk / sliceCount, 1));
                    schedule.finishExecute(segment, (long) state.sliceNanos);
                });
            }
            case Step.Release(Segment segment) -> {
                int[] counts = chunkReads.get(segment.chunkRead).runningStepCounts;
                verify(counts[segment.index]-- == 0, "segment %s is in use or released", segment.index);
                finishAfter(1e4, releaseThread, () -> schedule.finishRelease(segment));
            }
            case Step.Close(ScheduledChunkRead chunkRead) ->
                finishAfter(1e4, releaseThread, () -> closeChunkRead(chunkRead));
        }
    }

    private long[] openChunkRead(ScheduledChunkRead chunkRead) {
        List<ColumnCost> columns = chunkRead.attachedScans.stream()
                .flatMap(attachedScan -> attachedScan.columns.stream())
                .distinct()
                .toList();
        List<ColumnCost> uncached =
                columns.stream().filter(column -> column.getMissRate() > 0).toList();
        double size = chunkSizes[chunkRead.chunk];
        double byteCount = size
                * columns.stream().mapToDouble(ColumnCost::getBytesPerChunk).sum();
        int segmentCount = (int) Math.ceil(byteCount / SIZES.getSegmentBytes(columns.size()));
        ChunkReadState state = new ChunkReadState();
        state.diskBytes = size
                * uncached.stream().mapToDouble(ColumnCost::getBytesPerChunk).sum()
                / segmentCount;
        state.readCount = Math.max(uncached.size(), (int) Math.ceil(state.diskBytes / READ_BYTES));
        state.sliceCount = (int) Math.ceil(byteCount / segmentCount / SIZES.getSliceBytes());
        state.sliceNanos = size
                * chunkRead.attachedScans.stream()
                        .mapToDouble(attachedScan -> ((Request) attachedScan).processorNanosPerChunk)
                        .sum()
                / segmentCount
                / state.sliceCount;
        state.finishedReadCounts = new int[segmentCount];
        state.runningStepCounts = new int[segmentCount];
        chunkReads.put(chunkRead, state);
        long[] segmentBytes = new long[segmentCount];
        Arrays.fill(segmentBytes, (long) (byteCount / segmentCount));
        return segmentBytes;
    }

    private void closeChunkRead(ScheduledChunkRead chunkRead) {
        ChunkReadState state = chunkReads.remove(chunkRead);
        schedule.finishClose(chunkRead);
        for (ScanRequest attachedScan : chunkRead.attachedScans) {
            Request request = (Request) attachedScan;
            boolean complete = state.finishedSliceCount == state.sliceCount * state.finishedReadCounts.length;
            verify(complete || state.failed || request.isCancelled(), "chunk %s is incomplete", chunkRead.chunk);
            verify(
                    (state.failed ? request.failedChunks : request.executedChunks).checkedAdd(chunkRead.chunk),
                    "chunk %s is repeated",
                    chunkRead.chunk);
            if (!request.hasUnfinishedChunks()) {
                request.elapsedNanos = simulation.getNanos() - request.startNanos;
                request.finishListener.run();
            }
        }
    }

    private void injectFailure(ScheduledChunkRead chunkRead) {
        if (failureProbability > 0 && simulation.random.nextDouble() < failureProbability) {
            chunkReads.get(chunkRead).failed = true;
            schedule.abortChunkRead(chunkRead);
        }
    }

    private void finishAfter(Segment segment, double nanos, Runnable releaseThread, Runnable finishStep) {
        int[] counts = chunkReads.get(segment.chunkRead).runningStepCounts;
        verify(counts[segment.index]++ >= 0, "segment %s is released", segment.index);
        finishAfter(nanos, releaseThread, () -> {
            counts[segment.index]--;
            injectFailure(segment.chunkRead);
            finishStep.run();
        });
    }

    private void finishAfter(double nanos, Runnable releaseThread, Runnable finishStep) {
        simulation.runAfter(nanos, () -> {
            finishStep.run();
            releaseThread.run();
            startSteps();
        });
    }
}

package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.storage.scan.ChunkDemand;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.worker.schedule.ConvoyKey;
import org.skyshard.worker.schedule.ScanRequest;
import org.skyshard.worker.schedule.ScheduledChunkRead;

/** The files, buffers and attached scans of a {@link ScheduledChunkRead}. Its methods perform the chunk read's steps, in the schedule's order. */
final class ChunkReadRun {
    final List<AttachedScan> attachedScans = new ArrayList<>();
    /** For each attached scan, those of its release in the convoy. Element i belongs to scan thread i, in all chunk reads. */
    final List<@Nullable SharedScan[]> sharedScans = new ArrayList<>();

    volatile @Nullable SkyshardException failure;
    /** Whether a slice has begun, so that the attached scans' states may include part of the chunk. */
    volatile boolean executed;

    /** See {@link ChunkNumbers}. */
    private final int chunkNumber;

    private final boolean isCachedConvoy;
    private final List<ScanDemand> demands = new ArrayList<>();
    private final Map<Integer, ScanSegment> segments = new ConcurrentHashMap<>();
    /** Opens the scan of a part that reads only some rows or columns of its task. */
    private @Nullable Supplier<ChunkScan> selectiveScan;

    private @Nullable ChunkScan scan;

    /** Requires the scheduler's lock. {@code sharedScansByHash} receives a manifest hash. */
    ChunkReadRun(ScheduledChunkRead chunkRead, Function<String, @Nullable SharedScan[]> sharedScansByHash) {
        chunkNumber = chunkRead.chunk;
        isCachedConvoy = chunkRead.getKey().kind() == ConvoyKey.Kind.CACHED;
        for (ScanRequest request : chunkRead.attachedScans) {
            TaskPart part = (TaskPart) request;
            ScanTask task = part.task;
            demands.add(part.demand);
            sharedScans.add(sharedScansByHash.apply(task.getManifestHash()));
            int threadCount = sharedScans.getLast().length;
            if (part.kind == TaskPart.Kind.PREFILTER) {
                PrefilterRun prefilter =
                        Objects.requireNonNull(task.late).beginPrefilter(part, chunkNumber, threadCount);
                attachedScans.add(prefilter);
                selectiveScan = prefilter::openScan;
            } else {
                attachedScans.add(task.beginChunk(task.numbers.getId(chunkNumber), threadCount));
            }
            if (part.kind == TaskPart.Kind.SELECTED_ROWS) {
                selectiveScan = Objects.requireNonNull(task.late).beginSelectedRows(chunkNumber);
            }
        }
    }

    /** Runs a step of this chunk read, so that the worker notices if it blocks. */
    <T> T runStep(Supplier<T> step) {
        return attachedScans.getFirst().getTask().running.runScanStep(step);
    }

    boolean isShared() {
        return attachedScans.size() > 1;
    }

    /** Returns the estimated size of each segment. */
    long[] openScan() {
        ScanTask first = attachedScans.getFirst().getTask();
        scan = selectiveScan == null
                ? first.reader
                        .store()
                        .openScan(
                                IntStream.range(0, demands.size())
                                        .mapToObj(this::describeDemand)
                                        .toList(),
                                first.reader.sizes())
                : selectiveScan.get();
        return scan.getSegmentBytes();
    }

    private ChunkDemand describeDemand(int index) {
        ScanTask task = attachedScans.get(index).getTask();
        int chunkId = task.numbers.getId(chunkNumber);
        boolean fillsCache = isCachedConvoy || task.fitsCache(chunkId);
        return new ChunkDemand(
                task.reader.manifest(), chunkId, task.reader.sliceTable(), demands.get(index), fillsCache);
    }

    ScanSegment planSegment(int index) {
        ScanSegment segment = Objects.requireNonNull(scan)
                .planSegment(
                        index, attachedScan -> attachedScans.get(attachedScan).isActive());
        segments.put(index, segment);
        long bytesPerAttachedScan = segment.reads().getUsedBytes() / attachedScans.size();
        attachedScans.forEach(attachedScan -> attachedScan.getTask().running.addBytesRead(bytesPerAttachedScan));
        return segment;
    }

    ScanSegment getSegment(int index) {
        return Objects.requireNonNull(segments.get(index));
    }

    long executeRead(int segmentIndex, int readIndex) {
        long byteCount = getSegment(segmentIndex).reads().executeRead(readIndex);
        recordProgress();
        return byteCount;
    }

    void releaseSegment(int index) {
        ScanSegment segment = segments.remove(index);
        if (segment != null) {
            segment.reads().close();
        }
    }

    void closeScan() {
        for (AttachedScan attachedScan : attachedScans) {
            if (attachedScan instanceof PrefilterRun prefilter) {
                prefilter.finishSlices(failure == null);
            }
        }
        if (scan != null) {
            scan.close();
        }
        recordProgress();
    }

    /** Progress counts for all scans of the worker, also for those that wait for this chunk read's. */
    private void recordProgress() {
        attachedScans.getFirst().getTask().running.recordProgress();
    }
}

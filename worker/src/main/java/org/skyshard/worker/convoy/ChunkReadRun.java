package org.skyshard.worker.convoy;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.worker.schedule.ScanRequest;
import org.skyshard.worker.schedule.ScheduledChunkRead;

/** The files, buffers and attached scans of a {@link ScheduledChunkRead}. Its methods perform the chunk read's steps, in the schedule's order. */
final class ChunkReadRun {
    final List<AttachedScan> attachedScans = new ArrayList<>();
    /** Element i belongs to scan thread i, in all chunk reads of the convoy. */
    final @Nullable SharedScan[] sharedScans;

    volatile @Nullable SkyshardException failure;
    /** Whether a slice has begun, so that the attached scans' states may include part of the chunk. */
    volatile boolean executed;

    private final int chunk;
    private final List<ScanDemand> demands = new ArrayList<>();
    private final Map<Integer, ScanSegment> segments = new ConcurrentHashMap<>();
    private @Nullable RoaringBitmap selectedRows;
    private @Nullable ChunkScan scan;

    /** Requires the scheduler's lock. */
    ChunkReadRun(ScheduledChunkRead chunkRead, @Nullable SharedScan[] sharedScans) {
        this.sharedScans = sharedScans;
        chunk = chunkRead.chunk;
        for (ScanRequest request : chunkRead.attachedScans) {
            TaskPart part = (TaskPart) request;
            ScanTask task = part.task;
            demands.add(part.demand);
            attachedScans.add(
                    part.kind == TaskPart.Kind.PREFILTER
                            ? new PrefilterRun(task, Objects.requireNonNull(task.late), sharedScans.length)
                            : task.beginChunk(chunk, sharedScans.length));
            if (part.kind == TaskPart.Kind.SELECTED_ROWS) {
                selectedRows = Objects.requireNonNull(task.late).takeRows(chunk);
            }
        }
    }

    /** Returns the estimated size of each segment. */
    long[] openScan() {
        ReleaseReader reader = attachedScans
                .getFirst()
                .getTask()
                .reader
                .addCatalogs(Lists.transform(
                        attachedScans,
                        attachedScan -> attachedScan.getTask().reader.manifest()));
        scan = selectedRows == null
                ? reader.openScan(chunk, demands)
                : reader.openRows(chunk, demands.getFirst(), selectedRows);
        return scan.getSegmentBytes();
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
                prefilter.finishSlices(chunk, failure == null);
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

package org.skyshard.storage.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.skyshard.common.chunk.Slice;

/**
 * Scans one cell's chunk in several releases of a lineage. Each release has its own slices. A segment has those of about the same parent rows in all
 * releases, and reads the pages that they have in common once.
 */
final class VersionScan implements ChunkScan {
    /** @param demandIndexes the index among all demands of each of the scan's own */
    record Version(ColumnScan scan, List<Integer> demandIndexes) {}

    private record VersionSlice(int version, Slice slice, double byteCount) {
        double getMiddleRow() {
            return (slice.firstRow() + (double) slice.endRow()) / 2;
        }
    }

    private final ScanStore store;
    private final List<Version> versions;
    private final List<List<VersionSlice>> segments = new ArrayList<>();
    private final long segmentByteLimit;

    VersionScan(ScanStore store, List<Version> versions, ScanSizes sizes) {
        this.store = store;
        this.versions = versions;
        segmentByteLimit = sizes.getSegmentBytes(versions.stream()
                .mapToInt(version -> version.scan.getColumnCount())
                .sum());
        List<VersionSlice> slices = new ArrayList<>();
        IntStream.range(0, versions.size())
                .forEach(version -> versions.get(version)
                        .scan
                        .visitSlices((slice, byteCount) -> slices.add(new VersionSlice(version, slice, byteCount))));
        slices.sort(Comparator.comparingDouble(VersionSlice::getMiddleRow));
        groupSlices(slices);
        IntStream.range(0, versions.size())
                .forEach(version -> versions.get(version)
                        .scan
                        .replaceSegments(segments.stream()
                                .map(segment -> segment.stream()
                                        .filter(slice -> slice.version == version)
                                        .map(VersionSlice::slice)
                                        .toList())
                                .toList()));
    }

    /** A full segment still takes the other releases' slices that lie mostly within its rows. */
    private void groupSlices(List<VersionSlice> slices) {
        for (int first = 0, end = 0; first < slices.size(); first = end) {
            for (double byteCount = 0;
                    end < slices.size() && (end == first || byteCount + slices.get(end).byteCount <= segmentByteLimit);
                    end++) {
                byteCount += slices.get(end).byteCount;
            }
            int endRow = slices.get(end - 1).slice.endRow();
            while (end < slices.size() && slices.get(end).getMiddleRow() < endRow) {
                end++;
            }
            segments.add(slices.subList(first, end));
        }
    }

    /** Counts a shared page for each release, up to the limit of a segment's buffers. */
    @Override
    public long[] getSegmentBytes() {
        return segments.stream()
                .mapToLong(segment -> Math.min(
                        2 * segmentByteLimit,
                        Math.round(segment.stream()
                                .mapToDouble(VersionSlice::byteCount)
                                .sum())))
                .toArray();
    }

    @Override
    public long estimateCostBytes() {
        return Arrays.stream(getSegmentBytes()).sum();
    }

    @Override
    public ScanSegment planSegment(int index, IntPredicate isActive) {
        List<ScanSlice> slices = new ArrayList<>();
        SegmentReads segmentReads = store.planReads(segmentByteLimit, reads -> {
            for (Version version : versions) {
                for (ScanSlice slice : version.scan.planSlices(
                        index, demand -> isActive.test(version.demandIndexes.get(demand)), reads)) {
                    BitSet demandIndexes = new BitSet();
                    slice.demandIndexes().stream()
                            .forEach(demand -> demandIndexes.set(version.demandIndexes.get(demand)));
                    slices.add(new ScanSlice(slice.data(), slice.slice(), demandIndexes));
                }
            }
        });
        return new ScanSegment(segmentReads, slices);
    }

    @Override
    public void close() {
        versions.forEach(version -> version.scan.close());
    }
}

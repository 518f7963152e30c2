package org.skyshard.storage.scan;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.skyshard.storage.parquet.PageSource;
import org.skyshard.storage.parquet.directory.PageDirectory.Extent;
import org.skyshard.storage.parquet.directory.RangeReader;
import org.skyshard.storage.scan.SegmentReads.Part;
import org.skyshard.storage.scan.SegmentReads.Source;

/** The bytes that one segment has of one file. One thread adds extents and finishes the plan; then any threads read. */
final class FileSegment implements PageSource, RangeReader {
    final ScanFile file;

    private final ScanStore store;
    private final SegmentReads reads;
    private final NavigableMap<Long, MemorySegment> ranges;
    private final List<Part> parts = new ArrayList<>();
    /** Columns may share their data pages. */
    private final RangeSet<Long> addedRanges = TreeRangeSet.create();

    private final RangeSet<Long> retainedExtents = TreeRangeSet.create();
    private final List<ColumnCache.Use> uses = new ArrayList<>();
    private LoadedRanges loadedRanges = new LoadedRanges(new TreeMap<>());

    FileSegment(ScanStore store, ScanFile file, SegmentReads reads) {
        this.store = store;
        this.file = file;
        this.reads = reads;
        ranges = new TreeMap<>(file.retainedRanges);
        reads.getPlannedRanges(file).forEach(this::addSharedRange);
    }

    /** Uses bytes that the segment reads for another release. */
    private void addSharedRange(long offset, MemorySegment memory) {
        for (Range<Long> range : findMissingRanges(List.of(new Extent(offset, Math.toIntExact(memory.byteSize()))))
                .asRanges()) {
            addedRanges.add(range);
            ranges.put(
                    range.lowerEndpoint(),
                    memory.asSlice(range.lowerEndpoint() - offset, range.upperEndpoint() - range.lowerEndpoint()));
        }
    }

    /** Adds a column's extents, which may overlap. Admitted ones are read through the page cache. */
    void addColumn(ColumnCache.Column column, boolean admitted, List<Extent> extents) {
        long byteCount = 0;
        long missedBytes = 0;
        for (Range<Long> range : findMissingRanges(extents).asRanges()) {
            Part part = addPart(range, admitted);
            byteCount += part.end() - part.offset();
            missedBytes += store.countsAsMiss(part.source()) ? part.end() - part.offset() : 0;
        }
        uses.add(new ColumnCache.Use(column, byteCount, missedBytes));
    }

    /** Adds extents that count for no column. They are read through the page cache if {@code admitted}. */
    void addExtents(List<Extent> extents, boolean admitted) {
        findMissingRanges(extents).asRanges().forEach(range -> addPart(range, admitted));
    }

    /**
     * Keeps the bytes that this segment has in common with the next, so that a dictionary or a divided page is read once.
     *
     * @param extents were passed to {@link #addColumn}
     */
    void retainCommonBytes(List<Extent> extents, List<Extent> nextExtents) {
        RangeSet<Long> common = toRangeSet(nextExtents);
        common.removeAll(toRangeSet(extents).complement());
        retainedExtents.addAll(common);
    }

    /** @param maximumGapBytes the largest gap between two extents that one read spans */
    void finishPlan(int maximumGapBytes) {
        store.columnCache.recordUses(uses);
        reads.addParts(file, parts, maximumGapBytes, ranges);
        LoadedRanges loaded = new LoadedRanges(ranges);
        loadedRanges = loaded;
        NavigableMap<Long, MemorySegment> retained = new TreeMap<>();
        for (Range<Long> range : retainedExtents.asRanges()) {
            long offset = range.lowerEndpoint();
            long length = range.upperEndpoint() - offset;
            MemorySegment previous = file.retainedRanges.get(offset);
            if (previous != null && previous.byteSize() == length) {
                retained.put(offset, previous);
            } else if (reads.getReadCount() > 0
                    && !overlapsRetainedRange(range)
                    && loaded.containsBytes(offset, length)) {
                byte[] copy = new byte[Math.toIntExact(length)];
                retained.put(offset, MemorySegment.ofArray(copy));
                reads.runAfterReads(() -> loaded.copyBytes(offset, copy.length, copy));
            }
        }
        file.retainedRanges = retained;
    }

    @Override
    public void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        readRange(offset, length, target);
    }

    @Override
    public void readRange(long offset, int length, byte[] target) throws IOException {
        // A value that the chunk read shares may be computed again, after a failure, through a released segment.
        if (!loadedRanges.copyBytes(offset, length, target) || reads.isClosed()) {
            file.readOnDemand(offset, length, target);
        }
    }

    @Override
    public RuntimeException reportCorruption(IOException cause) {
        return file.reportCorruption(cause);
    }

    /** An earlier segment's reads may finish after this one's, so its bytes cannot be copied when this one's finish. */
    private boolean overlapsRetainedRange(Range<Long> range) {
        Map.Entry<Long, MemorySegment> last = file.retainedRanges.lowerEntry(range.upperEndpoint());
        return last != null && last.getKey() + last.getValue().byteSize() > range.lowerEndpoint();
    }

    private Part addPart(Range<Long> range, boolean admitted) {
        long offset = range.lowerEndpoint();
        Source source = store.selectSource(file, offset, range.upperEndpoint() - offset, admitted);
        addedRanges.add(range);
        parts.add(new Part(offset, range.upperEndpoint(), source));
        return parts.getLast();
    }

    private RangeSet<Long> findMissingRanges(List<Extent> extents) {
        RangeSet<Long> missing = toRangeSet(extents);
        for (Extent extent : extents) {
            missing.removeAll(addedRanges.subRangeSet(Range.closedOpen(extent.offset(), extent.getEnd())));
            for (Map.Entry<Long, MemorySegment> entry = file.retainedRanges.lowerEntry(extent.getEnd());
                    entry != null && entry.getKey() + entry.getValue().byteSize() > extent.offset();
                    entry = file.retainedRanges.lowerEntry(entry.getKey())) {
                missing.remove(Range.closedOpen(
                        entry.getKey(), entry.getKey() + entry.getValue().byteSize()));
            }
        }
        return missing;
    }

    private static RangeSet<Long> toRangeSet(List<Extent> extents) {
        RangeSet<Long> set = TreeRangeSet.create();
        extents.forEach(extent -> set.add(Range.closedOpen(extent.offset(), extent.getEnd())));
        return set;
    }
}

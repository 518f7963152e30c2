package org.skyshard.storage.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.skyshard.common.chunk.Slice;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ChunkScan.ScanSlice;

/**
 * Reads listed rows from a table's row copy, for one demand. Each segment is one slice of a table that has only the segment's
 * rows, so the scan must use neither child tables nor row indexes.
 */
final class RecordScan implements ChunkScan {
    private static final int MAXIMUM_SEGMENT_ROW_COUNT = 1024;

    @SuppressWarnings("ArrayRecordComponent")
    private record Segment(int file, int[] fileRows) {}

    private final ScanStore store;
    private final ChunkRead chunkRead;
    private final String table;
    private final int[] rows;
    private final ChunkTable files;
    private final List<Segment> segments = new ArrayList<>();
    private final long recordBytes;
    private final long segmentByteLimit;
    /** Reading across a smaller gap costs less than another operation. */
    private final int maximumGapBytes;

    /** @param rows ascending */
    RecordScan(ScanStore store, ChunkRead chunkRead, String table, int[] rows, ScanSizes sizes) {
        this.store = store;
        this.chunkRead = chunkRead;
        this.table = table;
        this.rows = rows;
        files = chunkRead.getFiles(table);
        recordBytes = files.getDirectory(0).estimateRecordBytes();
        maximumGapBytes = 2 * store.seekCost.getBytes();
        segmentByteLimit = sizes.getSliceBytes();
        int segmentRowCount =
                Math.clamp(segmentByteLimit / (recordBytes + maximumGapBytes / 2), 1, MAXIMUM_SEGMENT_ROW_COUNT);
        for (int file = 0; file < files.getFileCount(); file++) {
            int firstRow = files.locateRow(file, 0);
            int rowCount = files.getDirectory(file).getRowCount();
            int[] fileRows = Arrays.stream(rows)
                    .map(row -> row - firstRow)
                    .filter(row -> row >= 0 && row < rowCount)
                    .toArray();
            for (int first = 0; first < fileRows.length; first += segmentRowCount) {
                segments.add(new Segment(
                        file, Arrays.copyOfRange(fileRows, first, Math.min(fileRows.length, first + segmentRowCount))));
            }
        }
    }

    @Override
    public long[] getSegmentBytes() {
        return segments.stream()
                .mapToLong(segment -> segment.fileRows.length * (recordBytes + BufferPool.ALIGNMENT))
                .toArray();
    }

    @Override
    public long estimateCostBytes() {
        long byteCount = rows.length * recordBytes;
        for (int index = 1; index < rows.length; index++) {
            byteCount += Math.min(maximumGapBytes / 2, (rows[index] - rows[index - 1] - 1) * recordBytes);
        }
        return byteCount;
    }

    @Override
    public ScanSegment planSegment(int index, IntPredicate isActive) {
        int[] segmentRows = segments.get(index).fileRows;
        ScanFile file = (ScanFile) files.getSource(segments.get(index).file);
        SegmentData data = new SegmentData(chunkRead, new HashMap<>(), Map.of(), Map.of());
        SegmentReads segmentReads = store.planReads(segmentByteLimit, reads -> {
            FileSegment segment = new FileSegment(store, file, reads);
            PageDirectory directory = file.file.openDirectory(segment);
            segment.addExtents(
                    Arrays.stream(segmentRows)
                            .mapToObj(row -> directory.findRowExtent(row, row + 1))
                            .toList(),
                    false);
            segment.finishPlan(maximumGapBytes);
            data.tables().put(table, new ParquetTable(directory, segment).openRowCopy(segmentRows));
        });
        Slice slice = new Slice(table, 0, segmentRows.length, false);
        return new ScanSegment(segmentReads, List.of(new ScanSlice(data, slice, BitSet.valueOf(new long[] {1}))));
    }

    @Override
    public void close() {
        chunkRead.close();
    }
}

package org.skyshard.storage.file;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.skyshard.common.io.IoScheduler;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageDirectory.Extent;
import org.skyshard.storage.parquet.directory.RangeReader;

/** Reads single pages and records with system calls, which, unlike page faults, do not delay the JVM's safepoints. */
public final class LookupSource extends FileSource implements RangeReader {
    /** The bytes that cost as much as one operation, at 125 MiB and 3,000 operations per second. */
    public static final int OPERATION_BYTES = 43 << 10;

    private final PageDirectory directory;
    private final LongConsumer byteCounter;
    private final ReadAdvisor advisor;
    private final LookupBudget budget;

    /** Guarded by this. */
    private final RangeSet<Long> advisedRanges = TreeRangeSet.create();

    public LookupSource(OpenFile file, LongConsumer byteCounter, ReadAdvisor advisor, LookupBudget budget) {
        super(file);
        this.budget = budget;
        this.advisor = advisor;
        this.byteCounter = byteCounter;
        directory = file.openDirectory(this);
    }

    @Override
    public PageDirectory getDirectory() {
        return directory;
    }

    @Override
    public void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        readRange(offset, length, target);
    }

    @Override
    public void readRange(long offset, int length, byte[] target) throws IOException {
        if (advisor.isActive() && isMissing(new Extent(offset, length))) {
            adviseRange(offset, offset + length);
        }
        long startNanos = System.nanoTime();
        file.readBytes(offset, length, target);
        long nanos = System.nanoTime() - startNanos;
        advisor.recordRead(nanos - length);
        budget.addReadNanos(nanos);
        byteCounter.accept(length);
    }

    /** Neighboring extents become one request. */
    @Override
    public void adviseExtents(List<Extent> extents) {
        long start = 0;
        long end = 0;
        for (Extent extent : extents.stream()
                .filter(this::isMissing)
                .sorted(Comparator.comparingLong(Extent::offset))
                .toList()) {
            if (end == 0 || extent.offset() - end > OPERATION_BYTES) {
                adviseRange(start, end);
                start = extent.offset();
            }
            end = Math.max(end, extent.getEnd());
        }
        adviseRange(start, end);
    }

    /** Returns true, at most once, if the page cache lacks a part of the extent. */
    private synchronized boolean isMissing(Extent extent) {
        Range<Long> range = Range.closedOpen(extent.offset(), extent.getEnd());
        if (advisedRanges.encloses(range)) {
            return false;
        }
        advisedRanges.add(range);
        return !file.isCached(extent.offset(), extent.length());
    }

    private void adviseRange(long start, long end) {
        for (long offset = start; offset < end; offset += IoScheduler.MAXIMUM_REQUEST_BYTES) {
            advisor.recordMiss();
            long length = Math.min(IoScheduler.MAXIMUM_REQUEST_BYTES, end - offset);
            try {
                file.adviseRead(budget.chargeRead(length), offset, length);
            } catch (IOException e) {
                throw reportCorruption(e);
            }
        }
    }
}

package org.skyshard.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.parquet.PageDirectory;
import org.skyshard.storage.parquet.PageDirectory.Extent;

/** Loads each column chunk whole and at most once, when it is prefetched or first needed. */
abstract class ScanSource extends FileSource {
    static final int MAX_READ_BYTES = 1 << 20;

    /** Adjacent column chunks in memory. */
    interface LoadedExtent {
        void copyBytes(long fileOffset, int length, byte[] target) throws IOException;
    }

    private final PageDirectory directory;
    private final ScanThrottle throttle;
    private final LongConsumer byteCounter;
    /** For each row group, its loaded columns. Each array is also the lock for loading them. */
    private final List<AtomicReferenceArray<LoadedExtent>> rowGroups = new ArrayList<>();

    ScanSource(String name, FileEntry entry, FileCache cache, ScanThrottle throttle, LongConsumer byteCounter) {
        super(cache.openFile(name, entry, IoClass.SCAN));
        this.throttle = throttle;
        this.byteCounter = byteCounter;
        directory = file.openDirectory(IoClass.SCAN);
        for (int rowGroup = 0; rowGroup < directory.getRowGroupCount(); rowGroup++) {
            rowGroups.add(new AtomicReferenceArray<>(directory.getColumnCount()));
        }
    }

    @Override
    final PageDirectory getDirectory() {
        return directory;
    }

    abstract LoadedExtent loadExtent(Extent extent) throws IOException;

    @Override
    final void prefetch(int[] columns) {
        try {
            for (int rowGroup = 0; rowGroup < rowGroups.size(); rowGroup++) {
                loadColumns(rowGroup, columns);
            }
        } catch (IOException e) {
            throw reportCorruption(e);
        }
    }

    @Override
    public final void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        if (rowGroups.get(rowGroup).get(column) == null) {
            loadColumns(rowGroup, new int[] {column});
        }
        Objects.requireNonNull(rowGroups.get(rowGroup).get(column)).copyBytes(offset, length, target);
    }

    /** Adjacent columns are adjacent in the file, so each run of them is one extent. */
    private void loadColumns(int rowGroup, int[] columns) throws IOException {
        AtomicReferenceArray<LoadedExtent> loaded = rowGroups.get(rowGroup);
        directory.loadEntries(rowGroup, columns);
        synchronized (loaded) {
            BitSet missing = new BitSet();
            Arrays.stream(columns).filter(column -> loaded.get(column) == null).forEach(missing::set);
            int first = missing.nextSetBit(0);
            while (first >= 0) {
                int end = missing.nextClearBit(first);
                long offset = directory.getExtent(first, rowGroup).offset();
                Extent last = directory.getExtent(end - 1, rowGroup);
                LoadedExtent bytes = loadThrottled(new Extent(offset, last.offset() + last.length() - offset));
                for (int column = first; column < end; column++) {
                    loaded.set(column, bytes);
                }
                first = missing.nextSetBit(end);
            }
        }
    }

    private LoadedExtent loadThrottled(Extent extent) throws IOException {
        long completion = throttle.scheduleReads(extent.length(), (int) Math.ceilDiv(extent.length(), MAX_READ_BYTES));
        LoadedExtent bytes = loadExtent(extent);
        ScanThrottle.waitUntil(completion);
        byteCounter.accept(extent.length());
        return bytes;
    }
}

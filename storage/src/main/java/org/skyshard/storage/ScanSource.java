package org.skyshard.storage;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.storage.parquet.PageDirectory;
import org.skyshard.storage.parquet.PageDirectory.Extent;

/** Loads each column chunk whole and at most once, when it is prefetched or first needed. */
abstract class ScanSource extends FileSource {
    static final int MAX_READ_BYTES = 1 << 20;

    /** A column chunk in memory. */
    interface LoadedExtent {
        void copyBytes(long fileOffset, int length, byte[] target) throws IOException;
    }

    private static final class Slot {
        private volatile @Nullable LoadedExtent loaded;
    }

    private final PageDirectory directory;
    private final ScanThrottle throttle;
    private final LongConsumer byteCounter;
    private final Slot[] slots;

    ScanSource(String name, FileEntry entry, FileCache cache, ScanThrottle throttle, LongConsumer byteCounter) {
        super(name, entry, cache);
        this.throttle = throttle;
        this.byteCounter = byteCounter;
        directory = file.getDirectory();
        slots = new Slot[directory.getColumnCount() * directory.getRowGroupCount()];
        Arrays.setAll(slots, _ -> new Slot());
    }

    abstract LoadedExtent loadExtent(Extent extent) throws IOException;

    @Override
    final void prefetch(int[] columns) {
        int[] ascending = Arrays.stream(columns).sorted().toArray();
        try {
            for (int rowGroup = 0; rowGroup < directory.getRowGroupCount(); rowGroup++) {
                for (int column : ascending) {
                    getExtent(column, rowGroup);
                }
            }
        } catch (IOException e) {
            throw reportCorruption(e);
        }
    }

    @Override
    public final void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        getExtent(column, rowGroup).copyBytes(offset, length, target);
    }

    private LoadedExtent getExtent(int column, int rowGroup) throws IOException {
        Slot slot = slots[rowGroup * directory.getColumnCount() + column];
        LoadedExtent loaded = slot.loaded;
        if (loaded != null) {
            return loaded;
        }
        synchronized (slot) {
            loaded = slot.loaded;
            if (loaded == null) {
                Extent extent = directory.getExtent(column, rowGroup);
                long completion =
                        throttle.scheduleReads(extent.length(), (int) Math.ceilDiv(extent.length(), MAX_READ_BYTES));
                loaded = loadExtent(extent);
                ScanThrottle.waitUntil(completion);
                byteCounter.accept(extent.length());
                slot.loaded = loaded;
            }
            return loaded;
        }
    }
}

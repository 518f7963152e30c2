package org.skyshard.storage;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.skyshard.storage.parquet.PageDirectory.Extent;

/** Reads single pages with system calls, which, unlike page faults, do not delay the JVM's safepoints. */
final class LookupSource extends FileSource {
    private final LongConsumer byteCounter;
    private final ReadAdvisor advisor;

    LookupSource(String name, FileEntry entry, FileCache cache, LongConsumer byteCounter, ReadAdvisor advisor) {
        super(name, entry, cache);
        this.advisor = advisor;
        this.byteCounter = byteCounter;
    }

    @Override
    public void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        long startNanos = System.nanoTime();
        file.readBytes(offset, length, target);
        advisor.recordRead(System.nanoTime() - startNanos);
        byteCounter.accept(length);
    }

    @Override
    void adviseRows(int column, int firstRow, int endRow) {
        try {
            for (Extent extent : file.getDirectory().findExtents(column, firstRow, endRow)) {
                ReadAdvisor.adviseRead(file.getMapping().asSlice(extent.offset(), extent.length()));
            }
        } catch (IOException e) {
            throw reportCorruption(e);
        }
    }
}

package org.skyshard.storage;

import java.io.IOException;
import java.util.function.LongConsumer;

/** Reads single pages with system calls, which, unlike page faults, do not delay the JVM's safepoints. */
final class LookupSource extends FileSource {
    private final LongConsumer byteCounter;

    LookupSource(String name, FileEntry entry, FileCache cache, LongConsumer byteCounter) {
        super(name, entry, cache);
        this.byteCounter = byteCounter;
    }

    @Override
    public void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        file.readBytes(offset, length, target);
        byteCounter.accept(length);
    }
}

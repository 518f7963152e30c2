package org.skyshard.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.LongConsumer;
import org.skyshard.storage.parquet.PageDirectory.Extent;

/** Scans a memory mapping. The JVM reports a disk error or a truncated file during an access as InternalError. */
final class MappedSource extends ScanSource {
    MappedSource(String name, FileEntry entry, FileCache cache, ScanThrottle throttle, LongConsumer byteCounter) {
        super(name, entry, cache, throttle, byteCounter);
    }

    @Override
    LoadedExtent loadExtent(Extent extent) throws IOException {
        MemorySegment mapping = file.getMapping();
        try {
            mapping.asSlice(extent.offset(), extent.length()).load();
        } catch (InternalError e) {
            throw new IOException("cannot read mapped bytes at offset " + extent.offset(), e);
        }
        return (offset, length, target) -> {
            try {
                MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, 0, length);
            } catch (InternalError e) {
                throw new IOException("cannot read mapped bytes at offset " + offset, e);
            }
        };
    }
}

package org.skyshard.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.storage.parquet.PageDirectory.Extent;

/** Scans a memory mapping. */
final class MappedSource extends ScanSource {
    private static final int FILL_READ_BYTES = 256 << 10;

    private @Nullable MemorySegment fileMapping;

    MappedSource(String name, FileEntry entry, FileCache cache, ScanThrottle throttle, LongConsumer byteCounter) {
        super(name, entry, cache, throttle, byteCounter);
    }

    @Override
    LoadedExtent loadExtent(Extent extent) throws IOException {
        MemorySegment mapping = getMapping();
        if (!mapping.asSlice(extent.offset(), extent.length()).isLoaded()) {
            fillPageCache(extent);
        }
        return (offset, length, target) ->
                MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    }

    private synchronized MemorySegment getMapping() throws IOException {
        if (fileMapping == null) {
            try (FileChannel own = FileChannel.open(file.getPath())) {
                fileMapping = own.map(
                        FileChannel.MapMode.READ_ONLY, 0, file.getEntry().getSize(), Arena.ofAuto());
            }
        }
        return fileMapping;
    }

    /**
     * Reads with system calls and discards the bytes. A page fault that waits for the disk would delay every safepoint,
     * and would report a disk error asynchronously.
     */
    private void fillPageCache(Extent extent) throws IOException {
        byte[] buffer = new byte[(int) Math.min(FILL_READ_BYTES, extent.length())];
        for (long done = 0; done < extent.length(); done += buffer.length) {
            file.readBytes(extent.offset() + done, (int) Math.min(buffer.length, extent.length() - done), buffer);
        }
    }
}

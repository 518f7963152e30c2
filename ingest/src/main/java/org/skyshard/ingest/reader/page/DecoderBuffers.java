package org.skyshard.ingest.reader.page;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Bounds the buffers that each of Hardwood's permanent decoder threads keeps between pages. No memory pool accounts for them. */
public final class DecoderBuffers {
    /** Holds a page of the usual 1 MB. */
    private static final long MAXIMUM_BYTES = 2 << 20;

    /** There is a thread for each processor, and it has a buffer for each of five codecs and one for dictionary indexes. */
    private static final long MAXIMUM_HEAP_BYTES = Math.min(
            MAXIMUM_BYTES,
            Runtime.getRuntime().maxMemory() / 64 / Runtime.getRuntime().availableProcessors());

    private DecoderBuffers() {}

    /** {@link HardwoodPatches} makes the library call this in place of {@link ThreadLocal#set}. */
    public static void retainBuffer(ThreadLocal<Object> slot, Object buffer) {
        boolean isRetained = switch (buffer) {
            case byte[] bytes -> bytes.length <= MAXIMUM_HEAP_BYTES;
            case int[] indexes -> indexes.length <= MAXIMUM_HEAP_BYTES / Integer.BYTES;
            case ByteBuffer direct -> direct.capacity() <= MAXIMUM_BYTES;
            case MemorySegment segment -> segment.byteSize() <= MAXIMUM_BYTES;
            default -> false;
        };
        if (isRetained) {
            slot.set(buffer);
        }
    }
}

package org.skyshard.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Native read buffers of one size, aligned for direct I/O. It grows to the peak use of the open visits. Thread-safe. */
final class BufferPool {
    static final int ALIGNMENT = 4096;
    static final int BUFFER_BYTES = 128 << 10;

    private final ConcurrentLinkedDeque<MemorySegment> buffers = new ConcurrentLinkedDeque<>();

    MemorySegment acquireBuffer() {
        MemorySegment buffer = buffers.pollFirst();
        return buffer != null ? buffer : Arena.ofAuto().allocate(BUFFER_BYTES, ALIGNMENT);
    }

    void releaseBuffer(MemorySegment buffer) {
        buffers.addFirst(buffer);
    }
}

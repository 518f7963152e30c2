package org.skyshard.common.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Maps files, and tells a process that has no room for a mapping from a damaged file and from an exhausted heap. */
public final class MappedFiles {
    private MappedFiles() {}

    /** As {@link FileChannel#map}, which reports the kernel's ENOMEM as an IOException caused by an OutOfMemoryError. */
    public static MemorySegment mapRange(
            FileChannel channel, FileChannel.MapMode mode, long offset, long byteCount, Arena arena)
            throws IOException {
        try {
            return channel.map(mode, offset, byteCount, arena);
        } catch (IOException failure) {
            if (!(failure.getCause() instanceof OutOfMemoryError)) {
                throw failure;
            }
            SkyshardException exhausted = new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "cannot map " + byteCount + " bytes of a file: the process has reached its limit of mappings"
                            + " (vm.max_map_count) or of address space (ulimit -v)");
            // As a cause, the OutOfMemoryError would count as an exhausted heap.
            exhausted.addSuppressed(failure);
            throw exhausted;
        }
    }
}

package org.skyshard.common.io;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Zeroed memory in the heap or in a mapped file. A file is accessed only through a direct-mapped cache of blocks, which verifies
 * each block that it reads. Blocks are rewritten, so their checksums stay in the heap. For one thread, also if it only reads.
 */
final class SpillSegment {
    static final int BLOCK_BYTES = 1 << 10;

    private static final int CACHE_SLOT_COUNT = 64;
    private static final int NO_BLOCK = -1;

    private final byte[] bytes;
    private final MemorySegment buffer;
    private final @Nullable MappedBlocks file;

    SpillSegment(int byteCount) {
        bytes = new byte[byteCount];
        buffer = MemorySegment.ofArray(bytes);
        file = null;
    }

    /** The size of {@code mapping} is a multiple of {@link #BLOCK_BYTES}. */
    SpillSegment(MemorySegment mapping, Path path) {
        bytes = new byte[CACHE_SLOT_COUNT * BLOCK_BYTES];
        buffer = MemorySegment.ofArray(bytes);
        file = new MappedBlocks(mapping, path);
    }

    long getByteCount() {
        return file == null ? bytes.length : file.mapping.byteSize();
    }

    /** Returns the memory that the result of {@link #loadOffset} refers to. */
    MemorySegment getBuffer() {
        return buffer;
    }

    /** Returns the offset in {@link #getBuffer} that holds the bytes from {@code offset} to the end of its block, until the next call. */
    long loadOffset(long offset, boolean isWrite) {
        return file == null
                ? offset
                : file.loadBlock(Math.toIntExact(offset / BLOCK_BYTES), isWrite) + offset % BLOCK_BYTES;
    }

    /** {@code source} and {@code target} are different objects. */
    static void copyBytes(SpillSegment source, SpillSegment target, long byteCount) {
        for (long offset = 0; offset < byteCount; offset += BLOCK_BYTES) {
            MemorySegment.copy(
                    source.buffer,
                    source.loadOffset(offset, false),
                    target.buffer,
                    target.loadOffset(offset, true),
                    Math.min(BLOCK_BYTES, byteCount - offset));
        }
    }

    private final class MappedBlocks {
        private final MemorySegment mapping;
        private final Path path;
        private final CRC32C checksum = new CRC32C();
        private final int[] blockChecksums;
        private final int[] blocksBySlot = new int[CACHE_SLOT_COUNT];
        private final boolean[] isModifiedBySlot = new boolean[CACHE_SLOT_COUNT];

        MappedBlocks(MemorySegment mapping, Path path) {
            this.mapping = mapping;
            this.path = path;
            blockChecksums = new int[Math.toIntExact(mapping.byteSize() / BLOCK_BYTES)];
            // The cache still has only zeros.
            Arrays.fill(blockChecksums, computeChecksum(0));
            Arrays.fill(blocksBySlot, NO_BLOCK);
        }

        /** Returns the offset of {@code block} in the cache. */
        int loadBlock(int block, boolean isWrite) {
            int slot = block % CACHE_SLOT_COUNT;
            if (blocksBySlot[slot] != block) {
                replaceBlock(slot, block);
            }
            isModifiedBySlot[slot] |= isWrite;
            return slot * BLOCK_BYTES;
        }

        private void replaceBlock(int slot, int block) {
            int cacheOffset = slot * BLOCK_BYTES;
            if (isModifiedBySlot[slot]) {
                blockChecksums[blocksBySlot[slot]] = computeChecksum(cacheOffset);
                MemorySegment.copy(buffer, cacheOffset, mapping, (long) blocksBySlot[slot] * BLOCK_BYTES, BLOCK_BYTES);
                isModifiedBySlot[slot] = false;
            }
            blocksBySlot[slot] = NO_BLOCK;
            MemorySegment.copy(mapping, (long) block * BLOCK_BYTES, buffer, cacheOffset, BLOCK_BYTES);
            if (computeChecksum(cacheOffset) != blockChecksums[block]) {
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA, "checksum mismatch in block " + block + " of temporary file " + path);
            }
            blocksBySlot[slot] = block;
        }

        private int computeChecksum(int cacheOffset) {
            checksum.reset();
            checksum.update(bytes, cacheOffset, BLOCK_BYTES);
            return (int) checksum.getValue();
        }
    }
}

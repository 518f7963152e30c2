package org.skyshard.storage.parquet.directory;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.skyshard.common.io.IoScheduler;
import org.skyshard.storage.parquet.encoding.Checksums;

/** Fetches one file's directory blocks from the cache or the file, and keeps them for its own lifetime. Thread-safe. */
final class BlockLoader {
    /** Reading across a smaller gap costs less than another operation. */
    private static final int MAXIMUM_GAP_BYTES = 64 << 10;

    private final String fileName;
    private final DirectoryRoot root;
    private final BlockCache cache;
    private final RangeReader reader;
    private final AtomicReferenceArray<byte[]> blocks;

    BlockLoader(String fileName, DirectoryRoot root, BlockCache cache, RangeReader reader) {
        this.fileName = fileName;
        this.root = root;
        this.cache = cache;
        this.reader = reader;
        blocks = new AtomicReferenceArray<>(root.residentBlocks.toArray(new byte[root.getBlockCount()][]));
    }

    byte[] getBlock(int index) {
        if (!isLoaded(index)) {
            readBlocks(index, index);
        }
        return Objects.requireNonNull(blocks.get(index));
    }

    /** Loads the missing ones of these entry or child offset blocks, neighbors in one read. */
    void loadBlocks(BitSet indexes) {
        int first = -1;
        int last = -1;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            if (isLoaded(index)) {
                continue;
            }
            DirectoryBlock block = root.locateBlock(index);
            if (first >= 0
                    && (block.offset() - root.locateBlock(last).getEnd() > MAXIMUM_GAP_BYTES
                            || block.getEnd() - root.locateBlock(first).offset() > IoScheduler.MAXIMUM_REQUEST_BYTES)) {
                readBlocks(first, last);
                first = -1;
            }
            first = first < 0 ? index : first;
            last = index;
        }
        if (first >= 0) {
            readBlocks(first, last);
        }
    }

    private boolean isLoaded(int index) {
        if (blocks.get(index) == null) {
            byte[] cached = cache.blocks.getIfPresent(new BlockCache.Key(fileName, root.locateBlock(index)));
            if (cached == null) {
                return false;
            }
            blocks.set(index, cached);
        }
        return true;
    }

    private void readBlocks(int first, int last) {
        long start = root.locateBlock(first).offset();
        byte[] bytes = new byte[Math.toIntExact(root.locateBlock(last).getEnd() - start)];
        try {
            reader.readRange(start, bytes.length, bytes);
            for (int index = first; index <= last; index++) {
                DirectoryBlock location = root.locateBlock(index);
                int position = (int) (location.offset() - start);
                Checksums.verifyChecksum(
                        "directory block",
                        location.offset(),
                        location.checksum(),
                        Checksums.computeCrc32c(bytes, position, location.length()));
                byte[] block =
                        first == last ? bytes : Arrays.copyOfRange(bytes, position, position + location.length());
                blocks.set(index, block);
                cache.blocks.put(new BlockCache.Key(fileName, location), block);
            }
        } catch (IOException e) {
            throw reader.reportCorruption(e);
        }
    }
}

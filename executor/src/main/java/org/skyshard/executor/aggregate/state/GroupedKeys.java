package org.skyshard.executor.aggregate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.ArrayLease;

/** An append-only list of keys for each group. It grows in blocks, which become one array, sorted by group, when it is read. */
public final class GroupedKeys {
    private static final int MAXIMUM_BLOCK_LENGTH = 1 << 15;

    /** The last block receives new keys. */
    private final List<Block> blocks = new ArrayList<>(1);

    private Block lastBlock;
    private int earlierKeyCount;
    private long earlierBlockBytes;
    private boolean sorted = true;

    /** The start of each group's keys and the end of the last; null after an append. */
    private int @Nullable [] groupOffsets;

    /** Segment i holds consecutive keys of group {@code segmentGroups[i]}, and ends at {@code segmentEnds[i]}. */
    private static final class Block {
        final long[] keys;
        int[] segmentGroups;
        int[] segmentEnds;
        int segmentCount;
        int keyCount;

        Block(long[] keys, int segmentCapacity) {
            this.keys = keys;
            segmentGroups = new int[segmentCapacity];
            segmentEnds = new int[segmentCapacity];
        }

        long getRetainedBytes() {
            return 8L * keys.length + 8L * segmentGroups.length;
        }
    }

    public GroupedKeys() {
        this(new long[ArrayLease.PADDING], 4);
    }

    /** Starts without committed keys in a padded array, which may hold those of the first commits. */
    public GroupedKeys(long[] keys, int segmentCapacity) {
        lastBlock = new Block(keys, segmentCapacity);
        blocks.add(lastBlock);
    }

    /** Returns an array with room for {@code count} keys from {@link #getKeyCount} on, which this call may change. */
    public long[] reserveKeys(int count) {
        if (count > lastBlock.keys.length - ArrayLease.PADDING - lastBlock.keyCount) {
            earlierKeyCount = Math.addExact(earlierKeyCount, lastBlock.keyCount);
            if (lastBlock.keyCount == 0) {
                blocks.removeLast();
            } else {
                earlierBlockBytes += lastBlock.getRetainedBytes();
            }
            int length = Math.max(count, Math.clamp(earlierKeyCount / 2, ArrayLease.PADDING, MAXIMUM_BLOCK_LENGTH));
            lastBlock = new Block(new long[Math.addExact(length, ArrayLease.PADDING)], 4);
            blocks.add(lastBlock);
        }
        return lastBlock.keys;
    }

    /** Returns the number of keys in the array of {@link #reserveKeys}. */
    public int getKeyCount() {
        return lastBlock.keyCount;
    }

    /** Assigns the keys that the caller wrote from {@link #getKeyCount} up to {@code end} to a group. */
    public void commitKeys(int group, int end) {
        Block block = lastBlock;
        if (end == block.keyCount) {
            return;
        }
        int count = block.segmentCount;
        if (count == 0 || block.segmentGroups[count - 1] != group) {
            sorted &= count == 0 || block.segmentGroups[count - 1] < group;
            if (count == block.segmentGroups.length) {
                block.segmentGroups = Arrays.copyOf(block.segmentGroups, 2 * count);
                block.segmentEnds = Arrays.copyOf(block.segmentEnds, 2 * count);
            }
            block.segmentGroups[block.segmentCount++] = group;
        }
        block.segmentEnds[block.segmentCount - 1] = end;
        block.keyCount = end;
        groupOffsets = null;
    }

    public void appendKey(int group, long key) {
        long[] keys = reserveKeys(1);
        keys[lastBlock.keyCount] = key;
        commitKeys(group, lastBlock.keyCount + 1);
    }

    /** Sorts by group if necessary. Group g then has the elements [offsets[g], offsets[g + 1]) of {@link #getKeys}. */
    public int[] getGroupOffsets(int groupCapacity) {
        if (groupOffsets != null && groupOffsets.length > groupCapacity) {
            return groupOffsets;
        }
        int[] offsets = new int[groupCapacity + 1];
        for (Block block : blocks) {
            for (int segment = 0, start = 0; segment < block.segmentCount; start = block.segmentEnds[segment++]) {
                offsets[block.segmentGroups[segment] + 1] += block.segmentEnds[segment] - start;
            }
        }
        for (int group = 0; group < groupCapacity; group++) {
            offsets[group + 1] = Math.addExact(offsets[group + 1], offsets[group]);
        }
        if (!sorted || blocks.size() > 1) {
            sortByGroup(offsets);
        }
        groupOffsets = offsets;
        return offsets;
    }

    public long[] getKeys() {
        return lastBlock.keys;
    }

    /** Includes a second array of keys, which sorting or selection needs. */
    public long getRetainedBytes() {
        return earlierBlockBytes + lastBlock.getRetainedBytes() + 8L * earlierKeyCount + 8L * lastBlock.keyCount;
    }

    private void sortByGroup(int[] offsets) {
        int[] cursors = offsets.clone();
        long[] sortedKeys = new long[Math.addExact(offsets[offsets.length - 1], ArrayLease.PADDING)];
        for (Block block : blocks) {
            for (int segment = 0, start = 0; segment < block.segmentCount; start = block.segmentEnds[segment++]) {
                int length = block.segmentEnds[segment] - start;
                int cursor = cursors[block.segmentGroups[segment]];
                if (length == 1) {
                    sortedKeys[cursor] = block.keys[start];
                } else {
                    System.arraycopy(block.keys, start, sortedKeys, cursor, length);
                }
                cursors[block.segmentGroups[segment]] = cursor + length;
            }
        }
        lastBlock = new Block(sortedKeys, 4);
        blocks.clear();
        blocks.add(lastBlock);
        earlierKeyCount = 0;
        earlierBlockBytes = 0;
        sorted = true;
        for (int group = 0; group + 1 < offsets.length; group++) {
            commitKeys(group, offsets[group + 1]);
        }
    }
}

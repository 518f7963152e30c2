package org.skyshard.executor.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.ArrayLease;

/** An append-only list of keys for each group, stored as one array that is sorted by group when it is read. */
final class GroupedKeys {
    private long[] keys;
    private int keyCount;
    /** Segment i holds consecutive keys of group {@code segmentGroups[i]}, and ends at {@code segmentEnds[i]}. */
    private int[] segmentGroups;

    private int[] segmentEnds;
    private int segmentCount;
    private boolean sorted = true;
    /** The start of each group's keys and the end of the last; null after an append. */
    private int @Nullable [] groupOffsets;

    GroupedKeys() {
        this(new long[ArrayLease.PADDING], 4);
    }

    /** Starts without committed keys in a padded array, which may hold those of the first commits. */
    GroupedKeys(long[] keys, int segmentCapacity) {
        this.keys = keys;
        segmentGroups = new int[segmentCapacity];
        segmentEnds = new int[segmentCapacity];
    }

    /** Returns the array of keys, with room for {@code count} more and for padding. */
    long[] reserveKeys(int count) {
        int required = Math.addExact(keyCount, count + ArrayLease.PADDING);
        if (required > keys.length) {
            keys = Arrays.copyOf(keys, Math.max(required, keys.length + keys.length / 2));
        }
        return keys;
    }

    int getKeyCount() {
        return keyCount;
    }

    /** Assigns the keys that the caller wrote from {@link #getKeyCount} up to {@code end} to a group. */
    void commitKeys(int group, int end) {
        if (end == keyCount) {
            return;
        }
        if (segmentCount == 0 || segmentGroups[segmentCount - 1] != group) {
            sorted &= segmentCount == 0 || segmentGroups[segmentCount - 1] < group;
            if (segmentCount == segmentGroups.length) {
                segmentGroups = Arrays.copyOf(segmentGroups, 2 * segmentCount);
                segmentEnds = Arrays.copyOf(segmentEnds, 2 * segmentCount);
            }
            segmentGroups[segmentCount++] = group;
        }
        segmentEnds[segmentCount - 1] = end;
        keyCount = end;
        groupOffsets = null;
    }

    void appendKey(int group, long key) {
        reserveKeys(1)[keyCount] = key;
        commitKeys(group, keyCount + 1);
    }

    /** Sorts by group if necessary. Group g then has the elements [offsets[g], offsets[g + 1]) of {@link #getKeys}. */
    int[] getGroupOffsets(int groupCapacity) {
        if (groupOffsets != null && groupOffsets.length > groupCapacity) {
            return groupOffsets;
        }
        int[] offsets = new int[groupCapacity + 1];
        for (int segment = 0, start = 0; segment < segmentCount; start = segmentEnds[segment++]) {
            offsets[segmentGroups[segment] + 1] += segmentEnds[segment] - start;
        }
        for (int group = 0; group < groupCapacity; group++) {
            offsets[group + 1] += offsets[group];
        }
        if (!sorted) {
            sortByGroup(offsets);
        }
        groupOffsets = offsets;
        return offsets;
    }

    long[] getKeys() {
        return keys;
    }

    /** Includes a second array of keys, which sorting or selection needs. */
    long getRetainedBytes() {
        return 8L * keys.length + 8L * keyCount + 8L * segmentGroups.length;
    }

    private void sortByGroup(int[] offsets) {
        int[] cursors = offsets.clone();
        long[] sortedKeys = new long[keyCount + ArrayLease.PADDING];
        for (int segment = 0, start = 0; segment < segmentCount; start = segmentEnds[segment++]) {
            int length = segmentEnds[segment] - start;
            int cursor = cursors[segmentGroups[segment]];
            if (length == 1) {
                sortedKeys[cursor] = keys[start];
            } else {
                System.arraycopy(keys, start, sortedKeys, cursor, length);
            }
            cursors[segmentGroups[segment]] = cursor + length;
        }
        keys = sortedKeys;
        keyCount = 0;
        segmentCount = 0;
        sorted = true;
        for (int group = 0; group + 1 < offsets.length; group++) {
            commitKeys(group, offsets[group + 1]);
        }
    }
}

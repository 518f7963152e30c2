package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reports the values that enter and leave a frame as it moves through the rows of a window. */
final class SlidingFrame {
    private static final int MAXIMUM_RANGE_COUNT = 3;

    interface Listener {
        /** {@code change} is 1 for a value that enters, and -1 for one that leaves. */
        void countValue(int rank, int position, int change);
    }

    private final RankedValues values;
    private final Listener listener;
    /** The occurrences of each rank in the frame; null unless duplicates are ignored. */
    private final @Nullable IntList multiplicities;

    private final int[] starts = new int[MAXIMUM_RANGE_COUNT];
    private final int[] ends = new int[MAXIMUM_RANGE_COUNT];

    SlidingFrame(RankedValues values, boolean distinct, Listener listener) {
        this.values = values;
        this.listener = listener;
        multiplicities = distinct ? values.createArray(values.getMaximumRank() + 1) : null;
    }

    /** Moves to the union of the disjoint ranges at {@code index}, which do not precede the current ones. */
    void moveTo(List<Ranges> frames, int index) {
        for (int part = 0; part < frames.size(); part++) {
            int start = frames.get(part).starts()[index];
            int end = Math.max(start, frames.get(part).ends()[index]);
            countRows(Math.max(start, ends[part]), end, 1);
            countRows(starts[part], Math.min(start, ends[part]), -1);
            starts[part] = start;
            ends[part] = end;
        }
    }

    void removeAllRows() {
        for (int part = 0; part < MAXIMUM_RANGE_COUNT; part++) {
            countRows(starts[part], ends[part], -1);
            starts[part] = ends[part];
        }
    }

    private void countRows(int start, int end, int change) {
        for (int position = start; position < end; position++) {
            int rank = values.getRank(position);
            if (rank == RankedValues.NO_VALUE) {
                continue;
            }
            if (multiplicities != null) {
                int multiplicity = multiplicities.getInt(rank) + change;
                multiplicities.set(rank, multiplicity);
                if (multiplicity != Math.max(change, 0)) {
                    continue;
                }
            }
            listener.countValue(rank, position, change);
        }
    }
}

package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.skyshard.common.vector.Batch;

/** Finds the intervals of consecutive frames that contain each distinct value, which needs no subtraction from a state. */
public final class DistinctIntervals {
    public interface Receiver {
        /** Row i of {@code values} is in the frames with the indexes [starts[i], ends[i]), of which there is at least one. */
        void addIntervals(Batch values, int[] starts, int[] ends);
    }

    private final RankedValues values;
    private final Receiver receiver;
    private final SlidingFrame frame;
    /** For each rank in the frame, the index of the frame that it entered. */
    private final IntList entryIndexes;

    private final IntArrayList positions = new IntArrayList();
    private final IntArrayList starts = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private int frameIndex;

    public DistinctIntervals(RankedValues values, Receiver receiver) {
        this.values = values;
        this.receiver = receiver;
        entryIndexes = values.createArray(values.getMaximumRank() + 1);
        frame = new SlidingFrame(values, true, this::countValue);
    }

    /** The frames follow those of the last call. */
    public void addFrames(List<Ranges> frames) {
        for (int index = 0; index < frames.getFirst().starts().length; index++) {
            frame.moveTo(frames, index);
            frameIndex++;
        }
    }

    public void finishFrames() {
        frame.removeAllRows();
        flushIntervals();
    }

    private void countValue(int rank, int position, int change) {
        if (change > 0) {
            entryIndexes.set(rank, frameIndex);
        } else if (entryIndexes.getInt(rank) < frameIndex) {
            positions.add(position);
            starts.add(entryIndexes.getInt(rank));
            ends.add(frameIndex);
            if (positions.size() == values.getBatchRowCount()) {
                flushIntervals();
            }
        }
    }

    private void flushIntervals() {
        if (!positions.isEmpty()) {
            receiver.addIntervals(
                    values.gatherByPosition(positions.toIntArray()), starts.toIntArray(), ends.toIntArray());
            List.of(positions, starts, ends).forEach(IntArrayList::clear);
        }
    }
}

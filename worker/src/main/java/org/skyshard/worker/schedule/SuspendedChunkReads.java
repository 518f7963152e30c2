package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The chunk reads whose Open, Plan or Read steps are blocked, as in a hung file. They keep their threads and buffers. */
final class SuspendedChunkReads {
    static final int MAXIMUM_STEP_COUNT = 128;

    final List<ScheduledChunkRead> chunkReads = new ArrayList<>();

    /** Returns false if the threads or buffers of another chunk read must not be replaced. */
    boolean hasCapacity(ScheduleLimits limits) {
        return countSteps() < MAXIMUM_STEP_COUNT && sumBufferBytes(_ -> true) <= limits.bufferBytes();
    }

    int countSteps() {
        return chunkReads.stream().mapToInt(ScheduledChunkRead::countDiskSteps).sum();
    }

    long sumBufferBytes(Predicate<ConvoyKey> filter) {
        long byteCount = 0;
        for (ScheduledChunkRead chunkRead : chunkReads) {
            for (Segment segment : chunkRead.unfinishedSegments) {
                byteCount += filter.test(chunkRead.getKey()) ? segment.bufferBytes : 0;
            }
        }
        return byteCount;
    }

    /** Returns whether a suspended chunk read may read the same files as {@code other}. */
    boolean sharesFiles(ScheduledChunkRead other) {
        for (ScheduledChunkRead chunkRead : chunkReads) {
            ConvoyKey key = chunkRead.getKey();
            if (chunkRead.chunk == other.chunk
                    && key.lineage().equals(other.getKey().lineage())
                    && key.sliceTable().equals(other.getKey().sliceTable())
                    && key.readsChildren() == other.getKey().readsChildren()) {
                return true;
            }
        }
        return false;
    }
}

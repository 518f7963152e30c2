package org.skyshard.exchange.task;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.executor.spill.SpillFile;

/**
 * One pass over a group of partitions, shared by the units that consume them. It has no thread: a unit whose queue is empty
 * reads the next message and distributes its rows, in no particular order. Reading pauses while an open partition's queue is
 * full. The excess rows of a partition that is not open yet are spilled, because its unit may be waiting for a thread. Thread-safe.
 */
final class GroupReader {
    /** A share of the group's messages, for one thread at a time. */
    interface MessageStream {
        /** Returns null at the end. */
        @Nullable
        BatchSource readMessage(FrameCodec.Reader decoder);
    }

    private static final long MAXIMUM_QUEUE_BYTES = 32 << 20;
    private static final long CANCELLATION_CHECK_MILLIS = 200;

    private final int groupSize;
    private final ExecutionContext context;
    private final long queueLimitBytes;
    private final Runnable closeStreams;

    /** By index in the group. The rows of other partitions are discarded. */
    private final Map<Integer, Partition> partitions = new HashMap<>();

    // Guarded by this.
    private final Queue<MessageStream> idleStreams;
    private final Deque<GroupSplitter> idleSplitters = new ArrayDeque<>();
    private int unfinishedStreamCount;
    private int busySplitterCount;
    private @Nullable SkyshardException failure;

    /** {@code closeStreams} runs once all partitions in {@code indexes} are closed. */
    GroupReader(
            int groupSize,
            int[] indexes,
            List<MessageStream> streams,
            Runnable closeStreams,
            ExecutionContext context) {
        this.groupSize = groupSize;
        this.context = context;
        this.closeStreams = closeStreams;
        queueLimitBytes = Math.min(MAXIMUM_QUEUE_BYTES, context.getMemory().getLimitBytes() / 8 / groupSize);
        idleStreams = new ArrayDeque<>(streams);
        unfinishedStreamCount = streams.size();
        for (int index : indexes) {
            partitions.put(index, new Partition());
        }
    }

    /** The caller must read the partition until it closes it, and must not wait for another unit meanwhile. */
    BatchSource openPartition(int index) {
        Partition partition = Objects.requireNonNull(partitions.get(index));
        partition.openQueue();
        return partition;
    }

    /** Idempotent. The partition need not have been opened. */
    void closePartition(int index) {
        Objects.requireNonNull(partitions.get(index)).close();
    }

    /** Returns work that adds rows to the queues, or null if none can start now. */
    private @Nullable Runnable claimStep() {
        if (unfinishedStreamCount > 0
                ? idleStreams.isEmpty() || partitions.values().stream().anyMatch(Partition::blocksReading)
                : idleSplitters.isEmpty()) {
            return null;
        }
        MessageStream stream = idleStreams.poll();
        GroupSplitter splitter = idleSplitters.isEmpty()
                ? new GroupSplitter(groupSize, context.getMemory(), this::addBatch)
                : idleSplitters.pop();
        busySplitterCount++;
        return () -> runStep(stream, splitter);
    }

    /** Without a stream, the step flushes the splitter for the last time. */
    private void runStep(@Nullable MessageStream stream, GroupSplitter splitter) {
        SkyshardException stepFailure = null;
        try {
            if (stream == null) {
                splitter.flushRows();
            } else {
                splitMessage(stream, splitter);
            }
        } catch (RuntimeException | Error e) {
            stepFailure = SkyshardException.classify(e);
            splitter.close();
        }
        synchronized (this) {
            failure = failure == null ? stepFailure : failure;
            if (stream != null) {
                idleSplitters.push(splitter);
            }
            busySplitterCount--;
            notifyAll();
        }
    }

    private void splitMessage(MessageStream stream, GroupSplitter splitter) {
        BatchSource message = stream.readMessage(splitter.decoder);
        synchronized (this) {
            if (message == null) {
                unfinishedStreamCount--;
                return;
            }
            idleStreams.add(stream);
            notifyAll();
        }
        for (Batch batch; (batch = message.readBatch()) != null; ) {
            splitter.splitBatch(batch);
        }
    }

    private void addBatch(int index, Batch batch) {
        Partition partition = partitions.get(index);
        if (partition != null) {
            partition.enqueueBatch(Batches.copy(batch));
        }
    }

    private enum State {
        PENDING,
        OPEN,
        CLOSED
    }

    /** The group's lock guards the queue. A change of the state also needs {@link #spill}'s lock, which is acquired first. */
    private final class Partition implements BatchSource {
        private final SpillFile spill = new SpillFile(context);
        private final Queue<Batch> queue = new ArrayDeque<>();
        private long queuedBytes;
        private State state = State.PENDING;

        /** For the unit's thread. */
        private @Nullable BatchSource spilledBatches;

        boolean blocksReading() {
            return state == State.OPEN && queuedBytes > queueLimitBytes;
        }

        void enqueueBatch(Batch batch) {
            synchronized (spill) {
                synchronized (GroupReader.this) {
                    if (state == State.CLOSED) {
                        return;
                    }
                    if (state == State.OPEN || queuedBytes <= queueLimitBytes) {
                        queue.add(batch);
                        addQueuedBytes(Batches.getByteSize(batch));
                        return;
                    }
                }
                spill.append(batch);
            }
        }

        void openQueue() {
            synchronized (spill) {
                synchronized (GroupReader.this) {
                    state = State.OPEN;
                }
                spilledBatches = spill.openReader();
            }
        }

        @Override
        public @Nullable Batch readBatch() {
            while (true) {
                context.checkCancelled();
                Runnable step = null;
                synchronized (GroupReader.this) {
                    if (failure != null) {
                        throw failure;
                    }
                    if (!queue.isEmpty()) {
                        return dequeueBatch();
                    }
                    if (spilledBatches == null && (step = claimStep()) == null) {
                        if (unfinishedStreamCount == 0 && busySplitterCount == 0) {
                            return null;
                        }
                        waitForChange();
                    }
                }
                if (step != null) {
                    step.run();
                } else if (spilledBatches != null) {
                    Batch batch = spilledBatches.readBatch();
                    if (batch != null) {
                        return batch;
                    }
                    deleteSpill();
                }
            }
        }

        private Batch dequeueBatch() {
            if (blocksReading()) {
                GroupReader.this.notifyAll();
            }
            Batch batch = queue.remove();
            addQueuedBytes(-Batches.getByteSize(batch));
            return batch;
        }

        @SuppressWarnings("WaitNotInLoop")
        private void waitForChange() {
            try {
                GroupReader.this.wait(CANCELLATION_CHECK_MILLIS);
            } catch (InterruptedException e) {
                throw Concurrency.restoreInterrupt(e);
            }
        }

        private void addQueuedBytes(long bytes) {
            queuedBytes += bytes;
            context.getMemory().forceReserve(bytes);
        }

        private void deleteSpill() {
            try (spill;
                    BatchSource _ = spilledBatches) {
                spilledBatches = null;
            }
        }

        @Override
        public void close() {
            synchronized (spill) {
                synchronized (GroupReader.this) {
                    if (state == State.CLOSED) {
                        return;
                    }
                    state = State.CLOSED;
                    queue.clear();
                    addQueuedBytes(-queuedBytes);
                    GroupReader.this.notifyAll();
                    if (partitions.values().stream().allMatch(partition -> partition.state == State.CLOSED)) {
                        idleSplitters.forEach(GroupSplitter::close);
                        closeStreams.run();
                    }
                }
                deleteSpill();
            }
        }
    }
}

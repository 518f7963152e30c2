package org.skyshard.tap.format;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/** Runs a download's writes in order on a virtual thread, for one calling thread. No write runs after one has failed. */
final class BackgroundWriter implements AutoCloseable {
    interface Write {
        void run() throws IOException;
    }

    private final BooleanSupplier isContended;
    private final Duration stallTimeout;
    private final ResultStreamer.Output output;

    /** One for each write, oldest first. Each waits for its predecessor. */
    private final Deque<Thread> threads = new ArrayDeque<>();

    private volatile @Nullable Throwable failure;

    /** {@code isContended} returns true while another transfer waits for the memory of this one. */
    BackgroundWriter(BooleanSupplier isContended, Duration stallTimeout, ResultStreamer.Output output) {
        this.output = output;
        this.isContended = isContended;
        this.stallTimeout = stallTimeout;
    }

    void startWrite(Write write) {
        Thread previous = threads.peekLast();
        threads.add(Thread.startVirtualThread(() -> {
            try {
                if (previous != null) {
                    Uninterruptibles.joinUninterruptibly(previous);
                }
                if (failure == null) {
                    write.run();
                }
            } catch (Throwable e) {
                failure = e;
            }
        }));
    }

    /** Returns when at most {@code remainingCount} writes remain, or throws the failure of one. */
    void waitForWrites(int remainingCount) throws IOException {
        joinThreads(remainingCount);
        Throwable cause = failure;
        if (cause instanceof IOException exception) {
            throw exception;
        } else if (cause != null) {
            throw SkyshardException.classify(cause);
        }
    }

    /** Returns false if a write is still running after {@code timeout}. */
    boolean tryJoinWrites(Duration timeout) {
        Thread thread = threads.peekLast();
        if (thread != null) {
            Uninterruptibles.joinUninterruptibly(thread, timeout);
        }
        return thread == null || !thread.isAlive();
    }

    /** A stalled write is interrupted if other downloads need its memory. */
    private void joinThreads(int remainingCount) {
        while (threads.size() > remainingCount) {
            Thread thread = threads.element();
            Uninterruptibles.joinUninterruptibly(thread, stallTimeout);
            if (!thread.isAlive()) {
                threads.remove();
            } else if (isContended.getAsBoolean() && output.isClientStalled(stallTimeout)) {
                thread.interrupt();
            }
        }
    }

    /** Returns when no write uses the response any more. */
    @Override
    public void close() {
        joinThreads(0);
    }
}

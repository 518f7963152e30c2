package org.skyshard.tap.format;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.http.BufferBudget;

/** Writes one buffer at a time on a virtual thread, for one calling thread. */
final class BackgroundWriter {
    private final ResultStreamer.Output output;
    private final BufferBudget memory;
    private final Duration stallTimeout;
    private final OutputBuffer pending = new OutputBuffer();
    private @Nullable Thread thread;
    private volatile @Nullable Throwable failure;

    BackgroundWriter(ResultStreamer.Output output, BufferBudget memory, Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
        this.output = output;
        this.memory = memory;
    }

    /** Takes the buffer's contents, once the previous write has ended. */
    void startWrite(OutputBuffer buffer, boolean last) throws IOException {
        waitForWrite();
        pending.clear();
        pending.swapContents(buffer);
        thread = Thread.startVirtualThread(() -> {
            try {
                output.writeBytes(pending.asByteBuffer(), last);
            } catch (Throwable e) {
                failure = e;
            }
        });
    }

    boolean hasStarted() {
        return thread != null;
    }

    /** Throws the failure of the latest write. A stalled write is interrupted if other downloads need its memory. */
    void waitForWrite() throws IOException {
        while (thread != null && thread.isAlive()) {
            Uninterruptibles.joinUninterruptibly(thread, stallTimeout);
            if (thread.isAlive() && memory.hasQueuedRequests()) {
                thread.interrupt();
            }
        }
        Throwable cause = failure;
        if (cause instanceof IOException exception) {
            throw exception;
        } else if (cause != null) {
            throw SkyshardException.classify(cause);
        }
    }
}

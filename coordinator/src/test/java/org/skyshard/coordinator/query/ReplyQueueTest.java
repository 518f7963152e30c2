package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReplyQueueTest {
    private static final long SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    @Test
    @Timeout(60)
    void endsEachWaitAfterItsTimeoutWhetherOrNotTheMonitorSleeps() throws InterruptedException {
        ReplyQueue<Integer> queue = new ReplyQueue<>();
        for (int pauseMillis = 0; pauseMillis < 12; pauseMillis++) {
            long startNanos = System.nanoTime();
            assertThat(queue.pollReply(SHORT_TIMEOUT_NANOS)).isNull();
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(SHORT_TIMEOUT_NANOS);
            Thread.sleep(pauseMillis);
        }
    }

    @Test
    @Timeout(60)
    void losesNoWakeUp() throws InterruptedException {
        ReplyQueue<Integer> queue = new ReplyQueue<>();
        for (int index = 0; index < 10_000; index++) {
            int reply = index;
            Thread.startVirtualThread(() -> queue.addReply(reply));
            assertThat(queue.pollReply(TimeUnit.HOURS.toNanos(1))).isEqualTo(reply);
        }
    }

    @Test
    void reportsAnInterruptionEvenIfAReplyIsQueued() {
        ReplyQueue<Integer> queue = new ReplyQueue<>();
        queue.addReply(1);
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> queue.pollReply(SHORT_TIMEOUT_NANOS)).isInstanceOf(InterruptedException.class);
    }
}

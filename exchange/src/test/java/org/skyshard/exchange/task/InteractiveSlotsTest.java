package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.skyshard.common.SkyshardException;

class InteractiveSlotsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    /** On one core. */
    private static final int USER_SLOT_COUNT = 9;

    private final List<SkyshardException> refusals = new CopyOnWriteArrayList<>();
    private final CompletableFuture<String> lookup = new CompletableFuture<>();

    @Test
    void costlyTasksGiveTheirSlotsToTheSameUsersLookup() {
        try (InteractiveSlots interactiveSlots = new InteractiveSlots(1, TIMEOUT)) {
            Runnable costlyTask = () -> {
                while (!lookup.isDone()) {
                    InteractiveSlots.hasOverrun();
                }
            };
            for (int index = 0; index < USER_SLOT_COUNT + 3; index++) {
                interactiveSlots.submitTask("user", costlyTask, refusals::add);
            }
            interactiveSlots.submitTask("user", () -> lookup.complete("answered"), refusals::add);
            assertThat(lookup).succeedsWithin(TIMEOUT);
        } finally {
            lookup.complete("stopped");
        }
    }

    @Test
    void removesACancelledTaskFromTheQueueWhileAllSlotsAreBlocked() {
        try (InteractiveSlots interactiveSlots = new InteractiveSlots(1, TIMEOUT)) {
            for (int index = 0; index < USER_SLOT_COUNT; index++) {
                interactiveSlots.submitTask("user", lookup::join, refusals::add).run();
            }
            assertThat(refusals).isEmpty();
            Runnable withdrawal = interactiveSlots.submitTask("user", lookup::join, refusals::add);
            withdrawal.run();
            withdrawal.run();
            assertThat(interactiveSlots.getWaitingCount()).isZero();
            assertThat(refusals).hasSize(1);
        } finally {
            lookup.complete("stopped");
        }
    }

    @Test
    void demotesATaskThatKeepsRunning() {
        try (InteractiveSlots interactiveSlots = new InteractiveSlots(1, TIMEOUT)) {
            Runnable costlyTask = () -> {
                while (!InteractiveSlots.hasOverrun()) {
                    Thread.onSpinWait();
                }
                lookup.complete("demoted");
            };
            interactiveSlots.submitTask("user", costlyTask, refusals::add);
            assertThat(lookup).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void servesOtherUsersAndRefusesTasksPastTheQueueTimeout() throws InterruptedException {
        Duration queueTimeout = Duration.ofSeconds(2);
        AtomicInteger startedCount = new AtomicInteger();
        CompletableFuture<String> diskRead = new CompletableFuture<>();
        try (InteractiveSlots interactiveSlots = new InteractiveSlots(1, queueTimeout)) {
            Runnable blockedTask = () -> {
                startedCount.incrementAndGet();
                diskRead.join();
            };
            for (int index = 0; index < USER_SLOT_COUNT + 5; index++) {
                interactiveSlots.submitTask("flooder", blockedTask, refusals::add);
            }
            interactiveSlots.submitTask("other", () -> lookup.complete("answered"), refusals::add);
            assertThat(lookup).succeedsWithin(TIMEOUT);
            Thread.sleep(queueTimeout);
            diskRead.complete("");
            await().until(() -> refusals.size() == 5);
            assertThat(startedCount).hasValue(USER_SLOT_COUNT);
            assertThat(refusals).allMatch(error -> error.getCode().isRetryable());
        }
    }
}

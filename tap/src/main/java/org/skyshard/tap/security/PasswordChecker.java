package org.skyshard.tap.security;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/** Runs the costly check once for each pair of name and password, right or wrong, and lets the names take turns. Thread-safe. */
final class PasswordChecker implements AutoCloseable {
    private static final int THREAD_COUNT = 2;
    private static final int MAX_QUEUED_CHECKS_PER_NAME = 1024;

    private final BiPredicate<String, String> verifier;

    /** One name gets one thread, so that another name finds the second one free. */
    private final AdmissionQueue queue = new AdmissionQueue(() -> THREAD_COUNT, 1);

    /** bcrypt would occupy a virtual thread's carrier, so wrong passwords could delay everyone's lookups. */
    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT,
            Thread.ofPlatform().name("password-check-", 0).daemon().factory());

    private final AsyncCache<String, Boolean> outcomesByHash = Caffeine.newBuilder()
            .maximumSize(100_000)
            .expireAfterAccess(Duration.ofMinutes(10))
            .buildAsync();

    /** {@code verifier} receives a name and a password, and must always give the same outcome for them. */
    PasswordChecker(BiPredicate<String, String> verifier) {
        this.verifier = verifier;
    }

    boolean checkPassword(String name, String password) {
        try {
            return startCheck(name, password).get();
        } catch (InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    CompletableFuture<Boolean> startCheck(String name, String password) {
        return outcomesByHash.get(Passwords.hashToken(name + ":" + password), (_, _) -> {
            if (queue.getWaitingCount(name) >= MAX_QUEUED_CHECKS_PER_NAME) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "too many password checks are queued; retry later");
            }
            CompletableFuture<Boolean> outcome = new CompletableFuture<>();
            var _ = queue.enqueue(
                    name,
                    ticket -> executor.execute(() -> {
                        try (ticket) {
                            outcome.complete(verifier.test(name, password));
                        } catch (RuntimeException e) {
                            outcome.completeExceptionally(e);
                        }
                    }));
            return outcome;
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}

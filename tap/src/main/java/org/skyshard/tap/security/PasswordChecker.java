package org.skyshard.tap.security;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/**
 * Runs the costly check once for each pair of name and password, right or wrong. Client addresses take turns, and so do the names
 * of one address, whether they exist or not. Thread-safe.
 */
final class PasswordChecker implements AutoCloseable {
    private static final int THREAD_COUNT = 3;
    private static final int THREAD_COUNT_PER_ADDRESS = 2;
    private static final int MAX_QUEUED_CHECKS_PER_NAME = 1024;

    /** Each queued check holds a connection, also after its client has closed it. */
    private static final int MAX_QUEUED_CHECKS_PER_ADDRESS = 2 * MAX_QUEUED_CHECKS_PER_NAME;

    /** Beyond this number, only an address without a waiting check gets another. */
    private static final int MAX_QUEUED_CHECKS = 2 * MAX_QUEUED_CHECKS_PER_ADDRESS;

    private final BiPredicate<String, String> verifier;
    private final AtomicInteger queuedCount = new AtomicInteger();

    /** One address leaves a thread free for another address. */
    private final AdmissionQueue addressQueue = new AdmissionQueue(() -> THREAD_COUNT, THREAD_COUNT_PER_ADDRESS);

    /** One name gets one of its address's threads, so that another name finds the second one free. A queue's tickets keep it reachable. */
    private final LoadingCache<String, AdmissionQueue> nameQueuesByAddress =
            Caffeine.newBuilder().weakValues().build(_ -> new AdmissionQueue(() -> THREAD_COUNT_PER_ADDRESS, 1));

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

    boolean checkPassword(String clientAddress, String name, String password) {
        try {
            return startCheck(clientAddress, name, password).get();
        } catch (InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    CompletableFuture<Boolean> startCheck(String clientAddress, String name, String password) {
        return outcomesByHash.get(Passwords.hashToken(name + ":" + password), (_, _) -> {
            AdmissionQueue nameQueue = nameQueuesByAddress.get(clientAddress);
            if (nameQueue.getWaitingCount(name) >= MAX_QUEUED_CHECKS_PER_NAME
                    || nameQueue.getWaitingCount()
                            >= (queuedCount.get() < MAX_QUEUED_CHECKS ? MAX_QUEUED_CHECKS_PER_ADDRESS : 1)) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "too many password checks are queued; retry later");
            }
            CompletableFuture<Boolean> outcome = new CompletableFuture<>();
            queuedCount.incrementAndGet();
            var _ = nameQueue.enqueue(
                    name,
                    nameTicket -> addressQueue.enqueue(
                            clientAddress,
                            addressTicket -> executor.execute(() -> {
                                queuedCount.decrementAndGet();
                                try (nameTicket;
                                        addressTicket) {
                                    outcome.complete(verifier.test(name, password));
                                } catch (RuntimeException e) {
                                    outcome.completeExceptionally(e);
                                }
                            })));
            return outcome;
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}

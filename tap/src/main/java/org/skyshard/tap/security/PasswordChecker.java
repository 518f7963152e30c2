package org.skyshard.tap.security;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

    /** Each waiting request holds a connection, also after its client has closed it. */
    private static final int MAX_WAITING_REQUESTS_PER_ADDRESS = 2 * MAX_QUEUED_CHECKS_PER_NAME;

    /** Beyond this number, only an address without a waiting request gets another. */
    private static final int MAX_WAITING_REQUESTS = 2 * MAX_WAITING_REQUESTS_PER_ADDRESS;

    private final BiPredicate<String, String> verifier;

    /** The address of each request that waits for a check. Guarded by itself. */
    private final Multiset<String> waitingAddresses = HashMultiset.create();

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
        String hash = Passwords.hashToken(name + ":" + password);
        CompletableFuture<Boolean> known = outcomesByHash.getIfPresent(hash);
        if (known != null && known.isDone()) {
            return known;
        }
        addWaitingRequest(clientAddress);
        try {
            return joinOrQueueCheck(hash, clientAddress, name, password)
                    .whenComplete((_, _) -> removeWaitingRequest(clientAddress));
        } catch (RuntimeException e) {
            removeWaitingRequest(clientAddress);
            throw e;
        }
    }

    private void addWaitingRequest(String clientAddress) {
        synchronized (waitingAddresses) {
            if (waitingAddresses.count(clientAddress)
                    >= (waitingAddresses.size() < MAX_WAITING_REQUESTS ? MAX_WAITING_REQUESTS_PER_ADDRESS : 1)) {
                throw createOverloadError();
            }
            waitingAddresses.add(clientAddress);
        }
    }

    private void removeWaitingRequest(String clientAddress) {
        synchronized (waitingAddresses) {
            waitingAddresses.remove(clientAddress);
        }
    }

    private static SkyshardException createOverloadError() {
        return new SkyshardException(ErrorCode.UNAVAILABLE, "too many password checks are queued; retry later");
    }

    private CompletableFuture<Boolean> joinOrQueueCheck(
            String hash, String clientAddress, String name, String password) {
        return outcomesByHash.get(hash, (_, _) -> {
            AdmissionQueue nameQueue = nameQueuesByAddress.get(clientAddress);
            if (nameQueue.getWaitingCount(name) >= MAX_QUEUED_CHECKS_PER_NAME) {
                throw createOverloadError();
            }
            CompletableFuture<Boolean> outcome = new CompletableFuture<>();
            var _ = nameQueue.enqueue(
                    name,
                    nameTicket -> addressQueue.enqueue(
                            clientAddress,
                            addressTicket -> executor.execute(() -> {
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

package org.skyshard.cluster.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;

/**
 * Group commit for ZooKeeper: the requests that arrive during one round trip are sent as one multi-operation request. A request
 * never waits for later ones. An instance takes either reads or writes, which ZooKeeper does not mix. Thread-safe.
 */
final class RequestBatcher {
    @FunctionalInterface
    interface Sender {
        List<OpResult> sendOperations(List<Op> operations) throws KeeperException, InterruptedException;
    }

    sealed interface Reply {}

    record Results(List<OpResult> values) implements Reply {}

    /**
     * ZooKeeper has applied nothing of a batch. Even if {@code isCause}, the request may be valid, since its conflict may be with an
     * operation of an earlier request.
     */
    record Rollback(boolean isCause) implements Reply {}

    private record Request(List<Op> operations, int weight, CompletableFuture<Reply> reply) {}

    private final int maximumWeight;
    private final Executor threads;
    private final Sender sender;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isSending = new AtomicBoolean();

    /** The weights of a batch of several requests sum to at most {@code maximumWeight}. */
    RequestBatcher(int maximumWeight, Executor threads, Sender sender) {
        this.maximumWeight = maximumWeight;
        this.threads = threads;
        this.sender = sender;
    }

    /** The result fails like a request that was sent alone. */
    Future<Reply> submitRequest(List<Op> operations, int weight) {
        Request request = new Request(operations, weight, new CompletableFuture<>());
        requests.add(request);
        if (!isSending.get()) {
            threads.execute(this::sendBatches);
        }
        return request.reply();
    }

    private void sendBatches() {
        while (!requests.isEmpty() && isSending.compareAndSet(false, true)) {
            try {
                sendBatch();
            } finally {
                isSending.set(false);
            }
        }
    }

    private void sendBatch() {
        List<Request> batch = new ArrayList<>();
        try {
            List<Op> operations = new ArrayList<>();
            long weight = 0;
            for (Request next = requests.peek();
                    next != null && (batch.isEmpty() || weight + next.weight() <= maximumWeight);
                    next = requests.peek()) {
                batch.add(next);
                requests.remove();
                operations.addAll(next.operations());
                weight += next.weight();
            }
            if (!batch.isEmpty()) {
                distributeResults(
                        batch,
                        sender.sendOperations(operations),
                        (request, results) -> request.reply().complete(new Results(results)));
            }
        } catch (KeeperException | InterruptedException | RuntimeException | Error failure) {
            if (failure instanceof KeeperException rejection && rejection.getResults() != null) {
                distributeRejection(batch, rejection);
            } else {
                batch.forEach(request -> request.reply().completeExceptionally(failure));
            }
        }
    }

    private static void distributeRejection(List<Request> batch, KeeperException rejection) {
        distributeResults(batch, rejection.getResults(), (request, results) -> {
            boolean isCause = results.stream()
                    .anyMatch(result -> result instanceof OpResult.ErrorResult error
                            && error.getErr() == rejection.code().intValue());
            if (isCause && request.equals(batch.getFirst())) {
                request.reply().completeExceptionally(rejection);
            } else {
                request.reply().complete(new Rollback(isCause));
            }
        });
    }

    private static void distributeResults(
            List<Request> batch, List<OpResult> results, BiConsumer<Request, List<OpResult>> consumer) {
        int startIndex = 0;
        for (Request request : batch) {
            int endIndex = startIndex + request.operations().size();
            consumer.accept(request, results.subList(startIndex, endIndex));
            startIndex = endIndex;
        }
    }
}

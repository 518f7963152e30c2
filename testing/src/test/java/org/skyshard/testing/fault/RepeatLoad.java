package org.skyshard.testing.fault;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.skyshard.cluster.concurrent.Concurrency;

/** One client that sends each request several times with one idempotency key: concurrently, after failures and after its success. */
record RepeatLoad(RecordingClient client, List<Query> queries, String namePrefix, BooleanSupplier stopped) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(300);

    /** An error from the server may be the stored outcome, which no repeat changes. */
    private static final int MAXIMUM_ERROR_COUNT = 3;

    void runStep(Random random) {
        boolean hasUpload = random.nextBoolean();
        int queryIndex = IntStream.range(0, queries.size())
                .filter(index -> queries.get(index).hasUpload() == hasUpload)
                .findFirst()
                .orElse(0);
        String name = namePrefix + client.getMicros();
        for (Request.Operation operation : List.of(
                Request.Operation.REPEATED_SUBMIT,
                Request.Operation.REPEATED_CREATE,
                Request.Operation.REPEATED_DROP)) {
            Supplier<Request> requests = () -> new Request(
                    operation, client.chooseCoordinator(random), queryIndex, -1, "", name, name + "-" + operation);
            if (!repeatUntilSuccess(requests)) {
                return;
            }
            sendRequest(requests.get());
        }
    }

    private boolean repeatUntilSuccess(Supplier<Request> requests) {
        int errorCount = 0;
        while (errorCount < MAXIMUM_ERROR_COUNT && !stopped.getAsBoolean()) {
            List<Reply> replies = Concurrency.mapInParallel(List.of(requests.get(), requests.get()), this::sendRequest);
            if (!replies.stream().allMatch(Reply::hasError)) {
                return true;
            }
            if (!replies.stream().allMatch(reply -> reply.errorCode().equals(Reply.NO_CONNECTION))) {
                errorCount++;
            }
            Concurrency.sleepFor(RETRY_DELAY);
        }
        return false;
    }

    private Reply sendRequest(Request request) {
        return client.sendRequest(request, client.getMicros());
    }
}

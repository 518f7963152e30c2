package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.RequestBatcher.Reply;

class RequestBatcherTest {
    private static final int MAXIMUM_WEIGHT = 10;

    private final List<Integer> batchSizes = new ArrayList<>();

    @Test
    void fillsBatchesUpToTheMaximumWeight() {
        List<Future<Reply>> replies = sendRequests(
                operations -> Lists.transform(operations, operation -> new OpResult.CreateResult(operation.getPath())),
                3,
                3,
                4,
                1,
                11,
                5,
                5);
        assertThat(batchSizes).containsExactly(3, 1, 1, 2);
        for (int index = 0; index < replies.size(); index++) {
            assertThat(replies.get(index).resultNow())
                    .isEqualTo(new RequestBatcher.Results(List.of(new OpResult.CreateResult("/" + index))));
        }
    }

    @Test
    void neverResendsABatchWithAnUnknownOutcome() {
        KeeperException failure = new KeeperException.ConnectionLossException();
        List<Future<Reply>> replies = sendRequests(
                _ -> {
                    throw failure;
                },
                1,
                1,
                1);
        assertThat(batchSizes).containsExactly(3);
        assertThat(replies).allMatch(reply -> reply.exceptionNow().equals(failure));
    }

    /** Queues one request for each of {@code weights} before the first batch is sent. */
    private List<Future<Reply>> sendRequests(RequestBatcher.Sender sender, int... weights) {
        List<Runnable> tasks = new ArrayList<>();
        RequestBatcher batcher = new RequestBatcher(MAXIMUM_WEIGHT, tasks::add, operations -> {
            batchSizes.add(operations.size());
            return sender.sendOperations(operations);
        });
        List<Future<Reply>> replies = IntStream.range(0, weights.length)
                .mapToObj(index -> batcher.submitRequest(List.of(Op.check("/" + index, 0)), weights[index]))
                .toList();
        tasks.forEach(Runnable::run);
        return replies;
    }
}

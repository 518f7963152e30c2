package org.skyshard.coordinator.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.protocol.ForwardedQuery;
import org.skyshard.coordinator.protocol.ForwardedRequest;
import org.skyshard.coordinator.protocol.ResultHeader;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.memory.MemoryPool;

class PeerServiceTest {
    private static QueryResult createWideResult(int rowCount) {
        Batch row = Batches.fromRows(List.of(DataType.VARCHAR), List.of(List.of("x".repeat(100_000))));
        return new StreamedResult(
                "dr1",
                List.of(new ColumnSchema("note", DataType.VARCHAR)),
                rowCount,
                false,
                (_, _) -> BatchSource.of(Collections.nCopies(rowCount, row)),
                () -> {});
    }

    @Test
    void putsOnlyAResultOfFewBytesIntoItsHeader() {
        ResultHeader.Builder header = ResultHeader.newBuilder();
        assertThat(PeerService.tryInlineFrames(createWideResult(10_000), header))
                .isFalse();
        assertThat(header.getFramesCount()).isZero();
        assertThat(PeerService.tryInlineFrames(createWideResult(3), header)).isTrue();
        assertThat(header.getFramesCount()).isEqualTo(3);
    }

    @Test
    void queuesLargeQueriesBeyondTheBudgetButNoLookup() {
        BlockedQueries queries = new BlockedQueries();
        PeerService service = new PeerService(null, null, null, queries, null, MemoryPool.createStandalone(2 << 20));
        try {
            for (String user : List.of("first", "second", "lookup")) {
                ForwardedQuery.Builder query = ForwardedQuery.newBuilder()
                        .setUser(user)
                        .setRole(UserRole.USER.name())
                        .setSql("SELECT 1" + " ".repeat(user.equals("lookup") ? 0 : 1 << 20));
                service.openResult(ForwardedRequest.newBuilder().setQuery(query).build(), new DiscardingObserver());
                waitUntil(() -> queries.threadsByUser.containsKey(user)
                        && queries.threadsByUser.get(user).getState() == Thread.State.WAITING);
            }
            waitUntil(() -> queries.startedUsers.contains("lookup"));
            assertThat(queries.startedUsers).containsExactlyInAnyOrder("first", "lookup");
        } finally {
            queries.completion.complete(null);
        }
        waitUntil(() -> queries.startedUsers.contains("second"));
    }

    private static void waitUntil(BooleanSupplier condition) {
        assertThat(Concurrency.waitUntil(condition, Duration.ofMinutes(1))).isTrue();
    }

    private static final class BlockedQueries implements QueryService {
        final Map<String, Thread> threadsByUser = new ConcurrentHashMap<>();
        final Set<String> startedUsers = ConcurrentHashMap.newKeySet();
        final CompletableFuture<Void> completion = new CompletableFuture<>();

        @Override
        public boolean admitQuery(String user) {
            threadsByUser.put(user, Thread.currentThread());
            return true;
        }

        @Override
        public QueryResult executeQuery(QueryRequest request) {
            startedUsers.add(request.user());
            completion.join();
            return createWideResult(1);
        }

        @Override
        public Map<String, Map<String, Long>> getNodeCounters() {
            return Map.of();
        }
    }

    private static final class DiscardingObserver extends ServerCallStreamObserver<ResultHeader> {
        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public void setOnCancelHandler(Runnable handler) {}

        @Override
        public void setOnReadyHandler(Runnable handler) {}

        @Override
        public void setCompression(String compression) {}

        @Override
        public void setMessageCompression(boolean isEnabled) {}

        @Override
        public void disableAutoInboundFlowControl() {}

        @Override
        public void request(int count) {}

        @Override
        public void onNext(ResultHeader header) {}

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
    }
}

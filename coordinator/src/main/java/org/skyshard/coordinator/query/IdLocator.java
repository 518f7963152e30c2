package org.skyshard.coordinator.query;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.rpc.Lane;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.schedule.SchedulerSettings;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.LocateIdsRequest;

/** The first hop of an ID lookup: asks the index shards' replicas, with hedging. A failure is never "no such ID". */
final class IdLocator {
    private static final long CALL_TIMEOUT_SECONDS = 10;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Reply(
            Set<Integer> shards,
            String workerId,
            @Nullable ChunkRowsList rows,
            @Nullable SkyshardException failure) {}

    private final NodeRuntime runtime;
    private final NodeHealth health;
    private final SchedulerSettings settings;

    private final Lane lane;

    /** A locator in the BULK lane serves long key lists: it hedges late, and its results give the key of each row. */
    IdLocator(NodeRuntime runtime, NodeHealth health, SchedulerSettings settings, Lane lane) {
        this.lane = lane;
        this.runtime = runtime;
        this.health = health;
        this.settings = settings;
    }

    /** Returns the rows of the keys by chunk. */
    Map<Integer, ChunkRows> locateKeys(PinnedRelease release, String table, long[] keys) throws InterruptedException {
        return new Lookup(release, table, keys).execute();
    }

    private final class Lookup {
        private final PinnedRelease release;
        private final String table;
        private final Map<Integer, List<Long>> missingKeys = new TreeMap<>();
        private final Map<Integer, Set<String>> askedWorkers = new HashMap<>();
        private final Set<String> awaitedWorkers = new HashSet<>();
        private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        private final Map<Integer, ChunkRows> rowsByChunk = new HashMap<>();
        private String lastError = "";

        Lookup(PinnedRelease release, String table, long[] keys) {
            this.release = release;
            this.table = table;
            for (long key : keys) {
                missingKeys
                        .computeIfAbsent(release.getManifest().getIndexUnit(table, key), _ -> new ArrayList<>())
                        .add(key);
            }
        }

        Map<Integer, ChunkRows> execute() throws InterruptedException {
            long startNanos = System.nanoTime();
            long waitNanos =
                    lane == Lane.BULK ? RETRY_NANOS : settings.hedgeDelay().toNanos();
            askReplicas(missingKeys.keySet());
            while (!missingKeys.isEmpty()) {
                Reply reply = replies.poll(waitNanos, TimeUnit.NANOSECONDS);
                if (reply != null) {
                    handleReply(reply);
                    continue;
                }
                if (System.nanoTime() - startNanos > settings.unavailableGrace().toNanos()) {
                    throw new SkyshardException(
                            ErrorCode.CHUNKS_UNAVAILABLE,
                            "release " + release.getManifest().getName()
                                    + " has no reachable replica of the ID index of " + table + ", index chunks "
                                    + missingKeys.keySet() + lastError);
                }
                boolean allowed = waitNanos == RETRY_NANOS;
                for (String workerId : awaitedWorkers) {
                    allowed |= health.reportSlowRequest(workerId);
                }
                if (waitNanos == RETRY_NANOS && awaitedWorkers.isEmpty()) {
                    askedWorkers.clear();
                }
                if (allowed) {
                    askReplicas(missingKeys.keySet());
                }
                waitNanos = RETRY_NANOS;
            }
            return rowsByChunk;
        }

        private void handleReply(Reply reply) {
            awaitedWorkers.remove(reply.workerId());
            SkyshardException failure = reply.failure();
            if (failure != null) {
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
                if (failure.getCode() == ErrorCode.UNAVAILABLE) {
                    health.reportFailure(reply.workerId());
                }
                lastError = " (last error: " + failure.getMessage() + ")";
                askReplicas(reply.shards());
            } else if (reply.rows() != null) {
                // Rows that a hedge reports twice are harmless, since they only prune.
                reply.rows()
                        .getChunksList()
                        .forEach(rows -> rowsByChunk.merge(
                                rows.getChunk(),
                                rows,
                                (old, added) -> old.toBuilder().mergeFrom(added).build()));
                missingKeys.keySet().removeAll(reply.shards());
            }
        }

        /** Sends each missing shard's keys to its first reachable replica that has not been asked, one request for each worker. */
        private void askReplicas(Set<Integer> shards) {
            Map<NodeInfo, Set<Integer>> shardsByWorker = new HashMap<>();
            for (int shard : shards) {
                if (missingKeys.containsKey(shard)) {
                    Set<String> asked = askedWorkers.computeIfAbsent(shard, _ -> new HashSet<>());
                    for (String workerId : release.getPlacement().getReplicas(shard)) {
                        NodeInfo worker = health.findReachableNode(workerId).orElse(null);
                        if (worker != null && asked.add(workerId)) {
                            shardsByWorker
                                    .computeIfAbsent(worker, _ -> new HashSet<>())
                                    .add(shard);
                            break;
                        }
                    }
                }
            }
            shardsByWorker.forEach(this::sendRequest);
        }

        private void sendRequest(NodeInfo worker, Set<Integer> shards) {
            LocateIdsRequest.Builder request = LocateIdsRequest.newBuilder()
                    .setManifestHash(release.getManifest().getHash())
                    .setTable(table)
                    .setReturnsKeys(lane == Lane.BULK);
            shards.forEach(shard -> request.addAllKeys(missingKeys.getOrDefault(shard, List.of())));
            awaitedWorkers.add(worker.id());
            health.recordRequest();
            Futures.addCallback(
                    ChunkServiceGrpc.newFutureStub(runtime.getChannels().getChannel(worker, lane))
                            .withExecutor(MoreExecutors.directExecutor())
                            .withDeadlineAfter(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .locateIds(request.build()),
                    new FutureCallback<>() {
                        @Override
                        public void onSuccess(@Nullable ChunkRowsList rows) {
                            replies.add(new Reply(shards, worker.id(), rows, null));
                        }

                        @Override
                        public void onFailure(Throwable failure) {
                            replies.add(new Reply(shards, worker.id(), null, RpcErrors.toSkyshardException(failure)));
                        }
                    },
                    MoreExecutors.directExecutor());
        }
    }
}

package org.skyshard.coordinator.query;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.SocketPool;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.schedule.SchedulerSettings;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.exchange.task.UnindexedIds;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;

/** The first hop of a lookup by ID or by key: asks the index shards' replicas, with hedging. A failure is never "no such ID". */
final class IdLocator {
    private static final long CALL_TIMEOUT_SECONDS = 10;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Bounds the size of a reply for several keys, and the memory of a lookup. */
    static final int MAXIMUM_LOCATION_COUNT = 100_000;

    private record Reply(
            LocateIdsRequest request,
            Set<Integer> shards,
            NodeInfo worker,
            @Nullable ChunkRowsList rows,
            @Nullable SkyshardException failure) {}

    private final RpcChannels channels;
    private final NodeHealth health;
    private final LookupLoads loads;
    private final SchedulerSettings settings;

    private final PriorityClass priorityClass;
    private final HedgeDelay.ByCost hedgeDelays;
    private final LocationCache cache;

    /** A locator in the BULK priority class serves long key lists: it hedges late, and caches nothing. */
    IdLocator(
            LocationCache cache,
            RpcChannels channels,
            NodeHealth health,
            LookupLoads loads,
            SchedulerSettings settings,
            PriorityClass priorityClass) {
        this.priorityClass = priorityClass;
        this.channels = channels;
        this.health = health;
        this.loads = loads;
        this.settings = settings;
        this.hedgeDelays = new HedgeDelay.ByCost(settings.hedgeDelay());
        this.cache = cache;
    }

    /** Returns the rows by chunk, each with its key, for IDs of a partitioned table or parent IDs of a child table. */
    Map<Integer, ChunkRows> locateIds(PinnedRelease release, TableSchema table, long[] keys)
            throws InterruptedException {
        Lookup lookup = new Lookup(release, new TableIndex(table.getSliceTable(), 0), keys, Integer.MAX_VALUE);
        return UnindexedIds.addLocations(release.getManifest(), table, keys, Objects.requireNonNull(lookup.execute()));
    }

    /** As {@link #locateIds}, for any index. Returns null if several keys have over {@link #MAXIMUM_LOCATION_COUNT} locations. */
    @Nullable
    Map<Integer, ChunkRows> locateKeys(PinnedRelease release, TableIndex index, long[] keys)
            throws InterruptedException {
        return new Lookup(release, index, keys, keys.length > 1 ? MAXIMUM_LOCATION_COUNT : Integer.MAX_VALUE).execute();
    }

    private final class Lookup {
        private final PinnedRelease release;
        private final TableIndex index;
        private final int locationLimit;
        private final Map<Integer, List<Long>> missingKeys = new TreeMap<>();
        private final SetMultimap<Integer, NodeInfo> askedWorkersByShard = HashMultimap.create();
        private final SetMultimap<NodeInfo, Integer> awaitedShardsByWorker = HashMultimap.create();
        private final ReplyQueue<Reply> replies = new ReplyQueue<>();
        private final Map<Integer, ChunkRows.Builder> rowsByChunk = new HashMap<>();

        /** For how long each shard has had no request at a reachable replica. */
        private final Map<Integer, Long> outageNanosByShard = new HashMap<>();

        private final HedgeDelay hedgeDelay;
        private int localErrorCount;
        private String lastError = "";
        private long locationCount;

        Lookup(PinnedRelease release, TableIndex index, long[] keys, int locationLimit) {
            this.release = release;
            this.index = index;
            this.locationLimit = locationLimit;
            for (long key : keys) {
                List<RowLocation> cached = priorityClass == PriorityClass.BULK
                        ? null
                        : cache.findLocations(release.getManifest().getHash(), index, key);
                if (cached == null) {
                    missingKeys
                            .computeIfAbsent(release.getManifest().getIndexUnit(index, key), _ -> new ArrayList<>())
                            .add(key);
                } else {
                    locationCount += cached.size();
                    cached.forEach(location ->
                            getRows(location.chunkId()).addRows(location.row()).addKeys(key));
                }
            }
            int keyCount = 0;
            for (List<Long> shardKeys : missingKeys.values()) {
                keyCount = Math.max(keyCount, shardKeys.size());
            }
            hedgeDelay = hedgeDelays.selectDelay(keyCount);
        }

        private ChunkRows.Builder getRows(int chunk) {
            return rowsByChunk.computeIfAbsent(
                    chunk, _ -> ChunkRows.newBuilder().setChunk(chunk));
        }

        @Nullable
        Map<Integer, ChunkRows> execute() throws InterruptedException {
            long startNanos = System.nanoTime();
            // The waits double, so a third replica is asked soon if the second is slow too.
            long waitNanos = priorityClass == PriorityClass.BULK ? RETRY_NANOS : hedgeDelay.getNanos();
            long deadlineNanos = startNanos + waitNanos;
            askReplicas(missingKeys.keySet());
            while (!missingKeys.isEmpty() && locationCount <= locationLimit) {
                Reply reply = replies.pollReply(deadlineNanos - System.nanoTime());
                if (reply != null) {
                    handleReply(reply);
                    // Each request of a long list takes long, so only a silence counts.
                    deadlineNanos = priorityClass == PriorityClass.BULK ? System.nanoTime() + waitNanos : deadlineNanos;
                } else if (release.isDeleted()) {
                    throw new SkyshardException(
                            ErrorCode.UNAVAILABLE,
                            "release " + release.getManifest().getName() + " was deleted" + lastError);
                } else {
                    checkGracePeriod(startNanos, waitNanos);
                    hedgeRequests(waitNanos >= RETRY_NANOS);
                    waitNanos = Math.clamp(2 * waitNanos, 1, RETRY_NANOS);
                    deadlineNanos = System.nanoTime() + waitNanos;
                }
            }
            if (locationCount > locationLimit) {
                return null;
            }
            Map<Integer, ChunkRows> rows = new HashMap<>();
            rowsByChunk.forEach((chunk, builder) -> rows.put(chunk, builder.build()));
            return rows;
        }

        private void checkGracePeriod(long startNanos, long lastWaitNanos) {
            Set<Integer> unservedShards =
                    Set.copyOf(Sets.filter(missingKeys.keySet(), shard -> !isAwaitedFromReachableWorker(shard)));
            unservedShards.forEach(shard -> outageNanosByShard.merge(shard, lastWaitNanos, Long::sum));
            long graceNanos = settings.unavailableGrace().toNanos();
            if (System.nanoTime() - startNanos <= graceNanos) {
                return;
            }
            // A replica that has only just returned has had no time to answer.
            List<Integer> unreachableShards = missingKeys.keySet().stream()
                    .filter(shard -> unservedShards.contains(shard)
                            || outageNanosByShard.getOrDefault(shard, 0L) > graceNanos / 2)
                    .toList();
            if (unreachableShards.isEmpty()) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        index.formatName(release.getManifest()) + " is reachable, but did not answer for index chunks "
                                + missingKeys.keySet() + " within "
                                + settings.unavailableGrace().toSeconds() + " s; the cluster may be overloaded"
                                + lastError);
            }
            throw new SkyshardException(
                    ErrorCode.CHUNKS_UNAVAILABLE,
                    "release " + release.getManifest().getName() + " has no reachable replica of "
                            + index.formatName(release.getManifest()) + ", index chunks " + unreachableShards
                            + lastError);
        }

        private boolean isAwaitedFromReachableWorker(int shard) {
            return awaitedShardsByWorker.entries().stream()
                    .anyMatch(entry -> entry.getValue() == shard
                            && health.findReachableNode(entry.getKey().id()).equals(Optional.of(entry.getKey())));
        }

        /** A retry ignores the hedging budget, and asks replicas again that have failed. */
        private void hedgeRequests(boolean isRetry) {
            if (isRetry) {
                askedWorkersByShard
                        .entries()
                        .removeIf(entry -> !awaitedShardsByWorker.containsEntry(entry.getValue(), entry.getKey()));
            }
            Set<Integer> shards = new HashSet<>(isRetry ? missingKeys.keySet() : Set.of());
            awaitedShardsByWorker.asMap().forEach((worker, awaitedShards) -> {
                if (awaitedShards.stream().anyMatch(missingKeys::containsKey)
                        && health.reportSlowRequest(worker.id())) {
                    shards.addAll(awaitedShards);
                }
            });
            askReplicas(shards);
        }

        private void handleReply(Reply reply) {
            awaitedShardsByWorker.get(reply.worker()).removeAll(reply.shards());
            SkyshardException failure = reply.failure();
            if (failure != null) {
                if (!failure.getCode().isRetryable()
                        && (!failure.getCode().mayBeLocal()
                                || ++localErrorCount >= ErrorCode.MAXIMUM_LOCAL_ERROR_COUNT)) {
                    throw failure;
                }
                if (failure.getCode() == ErrorCode.UNAVAILABLE && !RpcErrors.isReply(failure)) {
                    health.reportFailure(reply.worker().id());
                }
                lastError = " (last error: " + failure.getMessage() + ")";
                askReplicas(reply.shards());
            } else if (reply.rows() != null && reply.rows().getExceedsLimit()) {
                locationCount += locationLimit + 1L;
            } else if (reply.rows() != null) {
                // Rows that a hedge reports twice are harmless, since they only prune.
                for (ChunkRows rows : reply.rows().getChunksList()) {
                    getRows(rows.getChunk()).mergeFrom(rows);
                    locationCount += rows.getRowsCount();
                }
                if (priorityClass == PriorityClass.INTERACTIVE) {
                    cache.addReply(reply.request(), reply.rows());
                }
                missingKeys.keySet().removeAll(reply.shards());
            }
        }

        /** Sends each missing shard's keys to another replica, one request for each worker. */
        private void askReplicas(Set<Integer> shards) {
            Map<NodeInfo, Set<Integer>> shardsByWorker = new HashMap<>();
            for (int shard : shards) {
                NodeInfo worker = missingKeys.containsKey(shard) ? findReplica(shard) : null;
                if (worker != null) {
                    askedWorkersByShard.put(shard, worker);
                    shardsByWorker.computeIfAbsent(worker, _ -> new HashSet<>()).add(shard);
                }
            }
            shardsByWorker.forEach(this::sendRequest);
        }

        /** Returns the first reachable replica that has not been asked, preferably one that is neither silent nor loaded. */
        private @Nullable NodeInfo findReplica(int shard) {
            return release.getPlacement().getReplicas(shard).stream()
                    .flatMap(workerId -> health.findReachableNode(workerId).stream())
                    .filter(worker -> !askedWorkersByShard.containsEntry(shard, worker))
                    .min(Comparator.comparing(worker ->
                            loads.isLoaded(worker.id()) || health.isSilent(worker.id(), hedgeDelay.getNanos())))
                    .orElse(null);
        }

        private void sendRequest(NodeInfo worker, Set<Integer> shards) {
            LocateIdsRequest.Builder builder = LocateIdsRequest.newBuilder()
                    .setManifestHash(release.getManifest().getHash())
                    .setTable(index.table())
                    .setIndex(index.number())
                    .setLocationLimit(locationLimit)
                    .setReturnsKeys(true);
            shards.forEach(shard -> builder.addAllKeys(missingKeys.getOrDefault(shard, List.of())));
            LocateIdsRequest request = builder.build();
            awaitedShardsByWorker.putAll(worker, shards);
            long sendNanos = System.nanoTime();
            health.recordRequest();
            loads.beginRequest(worker.id());
            Futures.addCallback(
                    SocketPool.preferSocket(
                                    ChunkServiceGrpc.newFutureStub(channels.getChannel(worker, priorityClass)), request)
                            .withDeadlineAfter(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .locateIds(request),
                    new FutureCallback<>() {
                        @Override
                        public void onSuccess(@Nullable ChunkRowsList rows) {
                            loads.recordAnswer(worker.id(), System.nanoTime() - sendNanos, hedgeDelay);
                            loads.endRequest(worker.id());
                            replies.addReply(new Reply(request, shards, worker, rows, null));
                        }

                        @Override
                        public void onFailure(Throwable failure) {
                            loads.endRequest(worker.id());
                            replies.addReply(
                                    new Reply(request, shards, worker, null, RpcErrors.toSkyshardException(failure)));
                        }
                    },
                    MoreExecutors.directExecutor());
        }
    }
}

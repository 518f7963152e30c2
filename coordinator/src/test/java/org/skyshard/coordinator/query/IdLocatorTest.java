package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.node.FakeNodes;
import org.skyshard.coordinator.schedule.SchedulerSettings;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableEntries;

class IdLocatorTest {
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(3);
    private final FakeNodes nodes = new FakeNodes();
    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile int failureCount;

    private volatile ErrorCode failureCode = ErrorCode.INVALID_INPUT;
    private volatile boolean isReleaseDeleted;

    /** Runs on the lookup's thread before each selection of a replica. */
    private volatile Runnable selectionListener = () -> {};

    private final class IndexedRelease implements PinnedRelease {
        private final ReleaseManifest manifest;

        IndexedRelease(ReleaseManifest manifest) {
            this.manifest = manifest;
        }

        @Override
        public ReleaseManifest getManifest() {
            return manifest;
        }

        @Override
        public Placement getPlacement() {
            selectionListener.run();
            return Placement.fromReplicaLists(
                    Collections.nCopies(manifest.getUnitCount(), List.of("worker")), Map.of("worker", "rack"), 1);
        }

        @Override
        public boolean isDeleted() {
            return isReleaseDeleted;
        }

        @Override
        public void close() {}
    }

    @AfterEach
    void closeNodes() {
        nodes.close();
    }

    private void startWorker(boolean answers) {
        nodes.startNode("worker", NodeRole.WORKER, new ChunkServiceGrpc.ChunkServiceImplBase() {
            @Override
            public void locateIds(LocateIdsRequest request, StreamObserver<ChunkRowsList> observer) {
                if (requestCount.incrementAndGet() <= failureCount) {
                    RpcErrors.sendResponse(observer, () -> {
                        throw new SkyshardException(failureCode, "release catalog has format version 2");
                    });
                } else if (answers) {
                    RpcErrors.sendResponse(
                            observer,
                            () -> ChunkRowsList.newBuilder()
                                    .addChunks(ChunkRows.newBuilder()
                                            .setChunk(7)
                                            .addRows(70)
                                            .addKeys(1))
                                    .build());
                }
            }
        });
    }

    private Future<Map<Integer, ChunkRows>> startLookup() {
        ReleaseManifest manifest = ReleaseManifest.parse(ManifestEntry.newBuilder()
                .setFormatVersion(ReleaseManifest.FORMAT_VERSION)
                .setName("dr1")
                .addTables(TableEntries.toEntry(HollisSchema.OBJECT).toBuilder()
                        .addIndexShards(FileEntry.getDefaultInstance()))
                .build()
                .toByteArray());
        SchedulerSettings settings = new SchedulerSettings(
                GRACE_PERIOD,
                GRACE_PERIOD,
                GRACE_PERIOD,
                GRACE_PERIOD,
                GRACE_PERIOD,
                GRACE_PERIOD,
                Duration.ofMillis(40),
                0);
        IdLocator locator = new IdLocator(
                new LocationCache(CachePool.createStandalone(1 << 20)),
                nodes.channels,
                nodes.health,
                new LookupLoads(() -> 1),
                settings,
                PriorityClass.INTERACTIVE);
        FutureTask<Map<Integer, ChunkRows>> lookup = new FutureTask<>(() -> locator.locateIds(
                new IndexedRelease(manifest), manifest.getSchema().getTable("object"), new long[] {1}));
        Thread.startVirtualThread(lookup);
        return lookup;
    }

    /** The fifth selection of a replica is the last within {@code GRACE_PERIOD}, after waits of 2.6 s. */
    @Test
    void namesAShardWhoseReplicaReturnedTooLateToAnswer() {
        AtomicInteger selectionCount = new AtomicInteger();
        selectionListener = () -> {
            if (selectionCount.incrementAndGet() == 5) {
                startWorker(false);
            }
        };
        assertThatThrownBy(startLookup()::get)
                .hasMessageContaining("no reachable replica of the ID index of object, index chunks [0]");
    }

    @Test
    void reportsAnOverloadOfAReplicaThatWasAlwaysReachable() {
        startWorker(false);
        assertThatThrownBy(startLookup()::get)
                .hasMessageContaining("is reachable, but did not answer for index chunks [0]");
    }

    @Test
    void repeatsARequestAfterAnErrorThatMayBeLocalToTheWorker() throws Exception {
        failureCount = 1;
        startWorker(true);
        assertThat(startLookup().get()).containsOnlyKeys(7);
    }

    @Test
    void keepsAWorkerReachableThatRepliesWithAnError() throws Exception {
        failureCode = ErrorCode.UNAVAILABLE;
        failureCount = 1;
        startWorker(true);
        List<String> reachableWorkers = new ArrayList<>();
        selectionListener = () -> {
            if (requestCount.get() == 1) {
                reachableWorkers.add(String.join(",", nodes.health.getReachableWorkers()));
            }
        };
        assertThat(startLookup().get()).containsOnlyKeys(7);
        assertThat(reachableWorkers).containsOnly("worker");
    }

    @Test
    void stopsAskingForADeletedRelease() {
        failureCode = ErrorCode.UNAVAILABLE;
        failureCount = Integer.MAX_VALUE;
        isReleaseDeleted = true;
        startWorker(true);
        assertThatThrownBy(startLookup()::get).hasMessageContaining("release dr1 was deleted");
        assertThat(requestCount.get()).isLessThanOrEqualTo(1);
    }

    @Test
    void asksARestartedReplicaWhileTheRequestToItsFormerProcessIsPending() throws Exception {
        startWorker(false);
        Future<Map<Integer, ChunkRows>> lookup = startLookup();
        assertThat(Concurrency.waitUntil(() -> requestCount.get() == 1, GRACE_PERIOD))
                .isTrue();
        startWorker(true);
        assertThat(lookup.get()).containsOnlyKeys(7);
    }
}

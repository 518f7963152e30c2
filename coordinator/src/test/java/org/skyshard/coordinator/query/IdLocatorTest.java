package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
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

    private record IndexedRelease(ReleaseManifest manifest) implements PinnedRelease {
        @Override
        public ReleaseManifest getManifest() {
            return manifest;
        }

        @Override
        public Placement getPlacement() {
            return Placement.fromReplicaLists(
                    Collections.nCopies(manifest.getUnitCount(), List.of("worker")), Map.of("worker", "rack"), 1);
        }

        @Override
        public boolean isDeleted() {
            return false;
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
                        throw new SkyshardException(ErrorCode.INVALID_INPUT, "release catalog has format version 2");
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

    @Test
    void namesAShardWhoseReplicaReturnedTooLateToAnswer() {
        Future<?> lookup = startLookup();
        Concurrency.sleepFor(GRACE_PERIOD.minusMillis(600));
        startWorker(false);
        assertThatThrownBy(lookup::get)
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
    void asksARestartedReplicaWhileTheRequestToItsFormerProcessIsPending() throws Exception {
        startWorker(false);
        Future<Map<Integer, ChunkRows>> lookup = startLookup();
        assertThat(Concurrency.waitUntil(() -> requestCount.get() == 1, GRACE_PERIOD))
                .isTrue();
        startWorker(true);
        assertThat(lookup.get()).containsOnlyKeys(7);
    }
}

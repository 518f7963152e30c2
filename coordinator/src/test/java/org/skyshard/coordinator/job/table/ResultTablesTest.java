package org.skyshard.coordinator.job.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.StoredColumn;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.planner.api.ObjectType;

class ResultTablesTest {
    private static final String JOB_ID = JobIds.createId("user", 0);

    private static JobRecord createRecord(String holderId) {
        return JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(JOB_ID)
                .setResult(Payload.newBuilder()
                        .setFile(FileReferenceMessage.newBuilder()
                                .setName("list")
                                .addHolderIds(holderId)))
                .build();
    }

    @Test
    void rereadsEvictedTableFromItsPresentHolders() {
        // The description exceeds the cache of JobFiles, which therefore evicts the list of parts too.
        byte[] result = JobResult.newBuilder()
                .addColumns(
                        StoredColumn.newBuilder().setName("x").setType("BIGINT").setDescription("x".repeat(17 << 20)))
                .build()
                .toByteArray();
        AtomicReference<String> holderId = new AtomicReference<>("drained");
        AtomicInteger readCount = new AtomicInteger();
        JobFiles files = new JobFiles(
                Reflection.newProxy(ReplicatedFiles.class, (_, _, arguments) -> {
                    if (!((FileReference) arguments[0]).holderIds().equals(List.of(holderId.get()))) {
                        throw new SkyshardException(ErrorCode.UNAVAILABLE, "the holder is down");
                    }
                    readCount.incrementAndGet();
                    return result;
                }),
                null,
                2);
        MetadataStore metadata = Reflection.newProxy(
                MetadataStore.class,
                (_, _, _) -> Optional.of(
                        new VersionedValue(createRecord(holderId.get()).toByteArray(), 0)));
        JobRecord opened = createRecord(holderId.get());
        List<?> batches = new ResultTables(
                        new JobStore(metadata, null, null),
                        files,
                        CachePool.createStandalone(0),
                        MemoryPool.createStandalone(0))
                .openTable(List.of(opened), "mydb.t", () -> {})
                .getTable()
                .batches();

        holderId.set("replacement");
        readCount.set(0);
        await().untilAsserted(
                        () -> assertThatThrownBy(() -> files.readResult(opened)).hasMessageContaining("down"));

        await().untilAsserted(() -> {
            assertThat(batches).isEmpty();
            assertThat(readCount).hasPositiveValue();
        });
    }

    @Test
    void distinguishesTwoExecutionsOfOneJob() {
        ResultTables tables = new ResultTables(
                null,
                new JobFiles(null, null, 2),
                CachePool.createStandalone(20 << 20),
                MemoryPool.createStandalone(20 << 20));
        for (long endMillis = 1; endMillis <= 2; endMillis++) {
            JobResult result = JobResult.newBuilder()
                    .addColumns(
                            StoredColumn.newBuilder().setName("x" + endMillis).setType("BIGINT"))
                    .build();
            JobRecord record = JobRecord.newBuilder()
                    .setId(JOB_ID)
                    .setEndTime(endMillis)
                    .setResult(Payload.newBuilder().setInline(result.toByteString()))
                    .build();
            assertThat(tables.findCachedTable(List.of(JOB_ID), ObjectType.TABLE, endMillis, "mydb.t"))
                    .isEmpty();
            assertThat(tables.openTable(List.of(record), "mydb.t", () -> {})
                            .getTable()
                            .schema()
                            .columns()
                            .getFirst()
                            .name())
                    .isEqualTo("x" + endMillis);
            assertThat(tables.findCachedTable(List.of(JOB_ID), ObjectType.TABLE, endMillis, "mydb.t"))
                    .isPresent();
        }
    }

    @Test
    void readsNoMoreTablesAtOnceThanItsCacheHolds() {
        CompletableFuture<InputStream> response = new CompletableFuture<>();
        AtomicInteger readCount = new AtomicInteger();
        JobFiles files = new JobFiles(
                Reflection.newProxy(ReplicatedFiles.class, (_, _, _) -> {
                    readCount.incrementAndGet();
                    return response.join();
                }),
                null,
                2);
        JobResult result = JobResult.newBuilder()
                .addColumns(StoredColumn.newBuilder().setName("x").setType("BIGINT"))
                .addParts(FileReferenceMessage.newBuilder().setName("part"))
                .build();
        ResultTables tables = new ResultTables(
                null, files, CachePool.createStandalone(20 << 20), MemoryPool.createStandalone(20 << 20));
        for (int index = 0; index < 30; index++) {
            JobRecord record = JobRecord.newBuilder()
                    .setId("job-" + index)
                    .setUser("user-" + index)
                    .setRowCount(1)
                    .setByteCount(5 << 20)
                    .setResult(Payload.newBuilder().setInline(result.toByteString()))
                    .build();
            var _ = CompletableFuture.runAsync(
                    () -> tables.openTable(List.of(record), "mydb.t", () -> {}), Thread::startVirtualThread);
        }
        await().during(Duration.ofMillis(300))
                .atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(readCount).hasValue(4));
        response.complete(InputStream.nullInputStream());
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(readCount).hasValue(30));
    }
}

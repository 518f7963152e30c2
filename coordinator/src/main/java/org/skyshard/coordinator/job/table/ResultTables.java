package org.skyshard.coordinator.job.table;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ForwardingList;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.StoredGeometries;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultBlocks;
import org.skyshard.coordinator.job.store.ResultLocations;
import org.skyshard.coordinator.job.store.StoredTables;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.query.UserTables;
import org.skyshard.coordinator.tapschema.AttachedTables;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.planner.api.ObjectType;

/** Opens the results of jobs as tables. A small one is held in memory like an upload; workers scan the others. Thread-safe. */
final class ResultTables {
    /** Equal on all coordinators, since a job's next owner continues with the same plan. */
    private static final long MAXIMUM_ATTACHED_BYTES = 10 << 20;

    private static final long MAXIMUM_ATTACHED_ROW_COUNT = 100_000;

    /** How soon a running query learns of the replicas that a repair has written. */
    private static final Duration LOCATION_LIFETIME = Duration.ofSeconds(5);

    private final JobStore store;
    private final JobFiles files;

    /** A job runs again if a restore or forced start loses its completion, so its ID alone identifies no result. */
    private record ResultKey(String jobId, long endMillis) {}

    private final AsyncCache<ResultKey, AttachedTable> smallTables;

    /** The mebibytes of the tables that are being read into {@link #smallTables}. */
    private final AdmissionQueue readMemory;

    ResultTables(JobStore store, JobFiles files, CachePool cachePool, MemoryPool readPool) {
        readMemory = AdmissionQueue.createForMemory(readPool, 1 << 20);
        this.store = store;
        this.files = files;
        smallTables = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .maximumWeight(cachePool.getMaximumBytes())
                .<ResultKey, AttachedTable>weigher((_, table) -> estimateHeapBytes(table))
                .buildAsync();
        cachePool.addCache(smallTables.synchronous());
    }

    /** {@code unpinning} runs when the table is closed. */
    private record OpenTable(
            String jobId, ObjectType type, AttachedTable table, Supplier<ResultBlocks> blocks, Subscription unpinning)
            implements UserTables.PinnedTable {
        @Override
        public String getJobId() {
            return jobId;
        }

        @Override
        public AttachedTable getTable() {
            return table;
        }

        @Override
        public ObjectType getObjectType() {
            return type;
        }

        @Override
        public StoredRows locateRows(long firstRow, long rowCount) {
            return blocks.get().selectRows(firstRow, rowCount).toBuilder()
                    .addAllGeometryColumnIndexes(
                            StoredGeometries.findColumnIndexes(table.schema().columns()))
                    .build();
        }

        @Override
        public void close() {
            unpinning.close();
        }
    }

    /** Returns a table that is in memory, and so needs no pin. */
    Optional<UserTables.PinnedTable> findCachedTable(String jobId, ObjectType type, long endMillis) {
        return Optional.ofNullable(smallTables.synchronous().getIfPresent(new ResultKey(jobId, endMillis)))
                .map(table -> new OpenTable(
                        jobId,
                        type,
                        table,
                        () -> {
                            throw new IllegalStateException("the result of job " + jobId + " is attached");
                        },
                        () -> {}));
    }

    UserTables.PinnedTable openTable(JobRecord record, String qualifiedName, Subscription unpinning) {
        TableSchema schema = describeTable(record, qualifiedName);
        ObjectType type = ObjectType.fromNumber(record.getObjectType());
        // The nodes that apply a model read its file themselves.
        AttachedTable table = type != ObjectType.MODEL
                        && schema.estimateBytes(schema.rowCount()) <= MAXIMUM_ATTACHED_BYTES
                        && schema.rowCount() <= MAXIMUM_ATTACHED_ROW_COUNT
                ? attachTable(record, qualifiedName)
                : new AttachedTable(schema, List.of());
        // A refresh runs in the background, because the scheduler that asks for the blocks must not wait.
        LoadingCache<String, ResultBlocks> blocks = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .refreshAfterWrite(LOCATION_LIFETIME)
                .build(id ->
                        new ResultBlocks(files.readResult(store.findRecord(id).orElse(record))));
        blocks.put(record.getId(), new ResultBlocks(files.readResult(record)));
        return new OpenTable(record.getId(), type, table, () -> blocks.get(record.getId()), unpinning);
    }

    TableSchema describeTable(JobRecord record, String name) {
        JobResult result = files.readResult(record);
        // A record of version 0.1.0 has no byte count.
        long byteCount = Math.max(
                record.getByteCount(),
                result.getPartsList().stream()
                        .mapToLong(FileReferenceMessage::getSizeBytes)
                        .sum());
        return createSchema(record.toBuilder().setByteCount(byteCount).build(), name, decodeColumns(result));
    }

    /** Only the columns of an upload itself get the VOTable type {@code char}; table metadata declares another. */
    private static List<ColumnSchema> decodeColumns(JobResult result) {
        return StoredTables.decodeColumns(result.getColumnsList()).stream()
                .map(ColumnSchema::unmarkUploaded)
                .toList();
    }

    static TableSchema createSchema(JobRecord record, String name, List<ColumnSchema> columns) {
        String description = "Created " + Instant.ofEpochSecond(record.getEndTime() / 1000)
                + (record.getManifestHash().isEmpty() ? "" : " from release " + record.getRelease()) + "; "
                + record.getByteCount() + " bytes";
        ColumnStatistics statistics = new ColumnStatistics(
                0,
                Double.NEGATIVE_INFINITY,
                Double.POSITIVE_INFINITY,
                record.getRowCount(),
                record.getByteCount() / Math.max(1, columns.size()));
        return new TableSchema(
                name,
                TableKind.RESULT,
                description,
                columns,
                TableSchema.NO_COLUMN,
                TableSchema.NO_COLUMN,
                TableSchema.NO_COLUMN,
                "",
                record.getRowCount(),
                Collections.nCopies(columns.size(), statistics));
    }

    /** The result reads its batches through the cache, so that queued queries retain none beyond the cache's limit. */
    private AttachedTable attachTable(JobRecord record, String qualifiedName) {
        return new AttachedTable(loadTable(record, qualifiedName).schema(), new ForwardingList<>() {
            @Override
            protected List<Batch> delegate() {
                return loadTable(record, qualifiedName).batches();
            }
        });
    }

    private AttachedTable loadTable(JobRecord record, String qualifiedName) {
        try {
            return smallTables
                    .get(
                            new ResultKey(record.getId(), record.getEndTime()),
                            _ -> readWithinBudget(record, qualifiedName))
                    .get();
        } catch (InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    private AttachedTable readWithinBudget(JobRecord record, String qualifiedName) {
        int mebibytes = (int) (record.getByteCount() >> 20);
        if (mebibytes == 0) {
            return readTable(record, qualifiedName);
        }
        try (AdmissionQueue.Ticket ticket = readMemory.enqueueWeighted(record.getUser(), mebibytes)) {
            ticket.awaitAdmission();
            return readTable(record, qualifiedName);
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    private AttachedTable readTable(JobRecord record, String qualifiedName) {
        JobResult result = readMovedResult(record);
        List<Batch> batches = new ArrayList<>();
        List<ColumnSchema> columns = decodeColumns(result);
        try (BatchSource rows = StoredGeometries.reformatRows(
                ResultBlocks.openRows(
                        new ResultLocations(store, files, record.getId()), result, 0, record.getRowCount()),
                StoredGeometries.findColumnIndexes(columns))) {
            for (Batch batch; (batch = rows.readBatch()) != null; ) {
                batches.add(Batches.copy(batch));
            }
        }
        return AttachedTables.createTable(qualifiedName, columns, batches);
    }

    /** A query may have waited for hours since it read {@code record}, and a repair replaces the list of parts. */
    private JobResult readMovedResult(JobRecord record) {
        try {
            return files.readResult(record);
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            return files.readResult(store.findRecord(record.getId()).orElseThrow(() -> e));
        }
    }

    private static int estimateHeapBytes(AttachedTable table) {
        return Ints.saturatedCast(table.batches().stream()
                        .mapToLong(Batches::getByteSize)
                        .sum()
                + 256L * table.schema().columns().size() * (1 + table.batches().size()));
    }
}

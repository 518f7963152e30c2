package org.skyshard.coordinator.job.table;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ForwardingList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.time.Duration;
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
import org.skyshard.common.schema.SchemaNames;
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
    private record ResultKey(List<String> jobIds, long endMillis) {}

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
            List<String> jobIds,
            ObjectType type,
            AttachedTable table,
            Supplier<ResultBlocks> blocks,
            Subscription unpinning)
            implements UserTables.PinnedTable {
        @Override
        public List<String> listJobIds() {
            return jobIds;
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
    Optional<UserTables.PinnedTable> findCachedTable(
            List<String> jobIds, ObjectType type, long endMillis, String qualifiedName) {
        return Optional.ofNullable(smallTables.synchronous().getIfPresent(new ResultKey(jobIds, endMillis)))
                .map(table -> new OpenTable(
                        jobIds,
                        type,
                        new AttachedTable(table.schema().withName(qualifiedName, ""), table.batches()),
                        () -> {
                            throw new IllegalStateException("the results of the jobs " + jobIds + " are attached");
                        },
                        () -> {}));
    }

    /** Opens the concatenated results of {@code records}. The first defines the columns. */
    UserTables.PinnedTable openTable(List<JobRecord> records, String qualifiedName, Subscription unpinning) {
        TableSchema schema = describeTable(
                records.getFirst().toBuilder()
                        .setRowCount(records.stream()
                                .mapToLong(JobRecord::getRowCount)
                                .sum())
                        .setByteCount(records.stream()
                                .mapToLong(JobRecord::getByteCount)
                                .sum())
                        .build(),
                qualifiedName);
        ObjectType type = ObjectType.fromNumber(records.getFirst().getObjectType());
        // The nodes that apply a model read its file themselves.
        AttachedTable table = type != ObjectType.MODEL
                        && schema.estimateBytes(schema.rowCount()) <= MAXIMUM_ATTACHED_BYTES
                        && schema.rowCount() <= MAXIMUM_ATTACHED_ROW_COUNT
                ? attachTable(records, qualifiedName)
                : new AttachedTable(schema, List.of());
        // A refresh runs in the background, because the scheduler that asks for the blocks must not wait.
        LoadingCache<String, ResultBlocks> blocks = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .refreshAfterWrite(LOCATION_LIFETIME)
                .build(_ -> readBlocks(Lists.transform(
                        records, record -> store.findRecord(record.getId()).orElse(record))));
        blocks.put(qualifiedName, readBlocks(records));
        return new OpenTable(listIds(records), type, table, () -> blocks.get(qualifiedName), unpinning);
    }

    private static List<String> listIds(List<JobRecord> records) {
        return records.stream().map(JobRecord::getId).toList();
    }

    /** Only a result whose parts have exactly its rows is followed by another. */
    private ResultBlocks readBlocks(List<JobRecord> records) {
        JobResult.Builder concatenation = JobResult.newBuilder();
        for (JobRecord record : records) {
            JobResult result = files.readResult(record);
            concatenation.addAllParts(result.getPartsList()).addAllPartIndexes(result.getPartIndexesList());
        }
        return new ResultBlocks(concatenation.build());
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
    static List<ColumnSchema> decodeColumns(JobResult result) {
        return StoredTables.decodeColumns(result.getColumnsList()).stream()
                .map(ColumnSchema::unmarkUploaded)
                .toList();
    }

    static TableSchema createSchema(JobRecord record, String name, List<ColumnSchema> columns) {

        ColumnStatistics statistics = new ColumnStatistics(
                0,
                Double.NEGATIVE_INFINITY,
                Double.POSITIVE_INFINITY,
                record.getRowCount(),
                record.getByteCount() / Math.max(1, columns.size()));
        return new TableSchema(
                name,
                TableKind.RESULT,
                "",
                columns,
                TableSchema.NO_COLUMN,
                TableSchema.NO_COLUMN,
                TableSchema.NO_COLUMN,
                "",
                record.getRowCount(),
                Collections.nCopies(columns.size(), statistics));
    }

    /** The result reads its batches through the cache, so that queued queries retain none beyond the cache's limit. */
    private AttachedTable attachTable(List<JobRecord> records, String qualifiedName) {
        // The owner and the grantees have different names for one cached table.
        return new AttachedTable(loadTable(records).schema().withName(qualifiedName, ""), new ForwardingList<>() {
            @Override
            protected List<Batch> delegate() {
                return loadTable(records).batches();
            }
        });
    }

    private AttachedTable loadTable(List<JobRecord> records) {
        try {
            return smallTables
                    .get(
                            new ResultKey(listIds(records), records.getLast().getEndTime()),
                            _ -> readWithinBudget(records))
                    .get();
        } catch (InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    private AttachedTable readWithinBudget(List<JobRecord> records) {
        int mebibytes =
                (int) (records.stream().mapToLong(JobRecord::getByteCount).sum() >> 20);
        if (mebibytes == 0) {
            return readTable(records);
        }
        try (AdmissionQueue.Ticket ticket =
                readMemory.enqueueWeighted(records.getFirst().getUser(), mebibytes)) {
            ticket.awaitAdmission();
            return readTable(records);
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    private AttachedTable readTable(List<JobRecord> records) {
        List<JobResult> results = records.stream().map(this::readMovedResult).toList();
        List<Batch> batches = new ArrayList<>();
        List<ColumnSchema> columns = decodeColumns(results.getFirst());
        for (int index = 0; index < records.size(); index++) {
            JobRecord record = records.get(index);
            try (BatchSource rows = StoredGeometries.reformatRows(
                    ResultBlocks.openRows(
                            new ResultLocations(store, files, record.getId()),
                            results.get(index),
                            0,
                            record.getRowCount()),
                    StoredGeometries.findColumnIndexes(columns))) {
                for (Batch batch; (batch = rows.readBatch()) != null; ) {
                    batches.add(Batches.copy(batch));
                }
            }
        }
        return AttachedTables.createTable(SchemaNames.MYDB, columns, batches);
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

package org.skyshard.ingest.unit;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.TablePlan;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.ShuffleReader;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.IndexChunks;
import org.skyshard.storage.release.TableEntries;

/** A phase's context on one worker, shared by its units. Thread-safe. */
public final class LoadPhase {
    private final PhaseContext context;
    private final List<TableSchema> tables;
    private final ChunkMap chunks;
    private final ShuffleReader input;
    private final StoredParents storedParents;
    private final ResultSplits resultSplits;
    private final Supplier<CatalogGenerator> generator;
    private final Map<Integer, IndexChunks> indexChunksByTable = new ConcurrentHashMap<>();

    public LoadPhase(
            PhaseContext context, ShuffleReader input, StoredParents storedParents, ResultSplits resultSplits) {
        this.resultSplits = resultSplits;
        this.storedParents = storedParents;
        this.context = context;
        this.input = input;
        tables = context.getTablesList().stream()
                .map(table -> TableEntries.toSchema(table.getSchema()))
                .toList();
        chunks = new ChunkMap(
                context.getChunkStartsList().stream().mapToLong(Long::longValue).toArray());
        generator = Suppliers.memoize(() -> new CatalogGenerator(context.getGenerator()));
    }

    public PhaseContext getContext() {
        return context;
    }

    List<TableSchema> getTables() {
        return tables;
    }

    TableSchema getTable(int table) {
        return tables.get(table);
    }

    /** Returns the indexes of a partitioned table's children. */
    int[] findChildren(int parent) {
        return IntStream.range(0, tables.size())
                .filter(table ->
                        tables.get(table).parent().equals(tables.get(parent).name()))
                .toArray();
    }

    int[] findPartitionedTables() {
        return IntStream.range(0, tables.size())
                .filter(table -> tables.get(table).kind() == TableKind.PARTITIONED)
                .toArray();
    }

    int[] findIndexedTables() {
        return IntStream.range(0, tables.size())
                .filter(table -> !isStored(table))
                .filter(table -> context.getTables(table).getIndexShardCount() > 0)
                .toArray();
    }

    /** Returns the unit of CHECK_IDS and ASSIGN_CHUNKS for the first ID partition of a partitioned table. */
    int getFirstIdUnit(String table) {
        return context.getIdPartitionCount()
                * (int) Arrays.stream(findPartitionedTables())
                        .takeWhile(other -> !tables.get(other).name().equals(table))
                        .count();
    }

    /** Returns the order-29 HEALPix index that determines the chunk of each row of a partitioned table, or of a projection of it. */
    IntToLongFunction getParentIndexes(int table, TableSchema projection, Batch rows) {
        if (projection.hasPosition()) {
            return Positions.getPositions(projection, rows)::getIndex;
        }
        long bucketCount = context.getTables(table).getIdBucketCount();
        ColumnVector ids = rows.getColumn(projection.idColumn());
        // The offset keeps the buckets of different tables apart.
        long spacing = ChunkMap.INDEX_COUNT / bucketCount;
        long offset = Math.floorMod(IdKeys.getKey(projection.name()), spacing);
        return row -> Math.unsignedMultiplyHigh(IdKeys.getKey(ids, row), bucketCount) * spacing + offset;
    }

    /** Returns the partition of the output of WRITE_CHUNKS that has the entries of a table's index. */
    int getIndexPartition(int table, int index) {
        return index * tables.size() + table;
    }

    int getIdPartition(ColumnVector ids, int row) {
        return IdKeys.getShard(IdKeys.getKey(ids, row), context.getIdPartitionCount());
    }

    int countShardsBefore(int table) {
        return context.getTablesList().subList(0, table).stream()
                .mapToInt(TablePlan::getIndexShardCount)
                .sum();
    }

    /** Returns the number of partitions in the output of each unit. */
    int countOutputPartitions() {
        return switch (context.getKey().getPhase()) {
            case READ_KEYS -> context.getIdPartitionCount();
            case CHECK_IDS -> IdChecker.ADOPTION_PARTITION + 1;
            case ASSIGN_CHUNKS ->
                context.getTablesList().stream()
                        .mapToInt(TablePlan::getEndUnit)
                        .max()
                        .orElseThrow();
            case ROUTE_ROWS -> RowRouter.getOverlapPartition(chunks, chunks.getChunkCount());
            case WRITE_CHUNKS ->
                tables.size()
                        * tables.stream()
                                .mapToInt(table -> table.listIndexes().size())
                                .reduce(1, Math::max);
            case GROUP_INDEX -> countShardsBefore(tables.size());
            case INSPECT, WRITE_REPLICATED, WRITE_INDEX, PHASE_UNSPECIFIED, UNRECOGNIZED -> 0;
        };
    }

    RowPartitioner createPartitioner(
            List<DataType> types, long expectedRowCount, UnitFileWriter output, ExecutionContext resources) {
        return new RowPartitioner(types, expectedRowCount, context.getBufferBytes(), output, resources);
    }

    /** Reads a partition of what READ_KEYS or ROUTE_ROWS wrote for one table. Rows from the base of an extended table have negative units. */
    void readTablePartition(Phase phase, int table, int partition, ShuffleReader.BlockConsumer consumer) {
        TablePlan plan = context.getTables(table);
        input.readPartition(phase, plan.getFirstUnit(), plan.getEndUnit(), partition, consumer);
        input.readPartition(
                phase,
                plan.getFirstBaseUnit(),
                plan.getEndBaseUnit(),
                partition,
                (unit, rows) -> consumer.acceptBlock(unit - plan.getEndBaseUnit(), rows));
    }

    IndexChunks getIndexChunks(int table) {
        return indexChunksByTable.computeIfAbsent(
                table, _ -> new IndexChunks(context.getTables(table).getSchema()));
    }

    boolean extendsBase(int table) {
        return context.getTables(table).getExtendsBase();
    }

    /** Returns true for a unit of READ_KEYS or ROUTE_ROWS that reads an extended table from the base. */
    boolean isBaseUnit(UnitRequest unit) {
        return unit.getStoredChunksCount() > 0 && extendsBase(unit.getTable());
    }

    /** Returns true if the coordinator needs the size of each output partition, to choose the files that the load merges. */
    boolean reportsPartitions() {
        return (context.getKey().getPhase() == Phase.ROUTE_ROWS
                        || context.getKey().getPhase() == Phase.GROUP_INDEX)
                && context.getTablesList().stream().anyMatch(TablePlan::getExtendsBase);
    }

    int findParent(int child) {
        return IntStream.range(0, tables.size())
                .filter(table ->
                        tables.get(table).name().equals(tables.get(child).parent()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns true for a table of the release to which value-added tables belong. */
    boolean isStored(int table) {
        return context.getTables(table).getStored();
    }

    StoredParents getStoredParents() {
        return storedParents;
    }

    ResultSplits getResultSplits() {
        return resultSplits;
    }

    String getBaseHash() {
        return context.getBaseHash().isEmpty() ? context.getParentHash() : context.getBaseHash();
    }

    ChunkMap getChunks() {
        return chunks;
    }

    ShuffleReader getInput() {
        return input;
    }

    RowSource createRowSource(UnitResources resources, BaseFiles baseFiles, InputDigests digests) {
        return context.hasGenerator()
                ? new GeneratedRows(generator.get(), this)
                : new ShuffledRows(this, resources, baseFiles, digests);
    }
}

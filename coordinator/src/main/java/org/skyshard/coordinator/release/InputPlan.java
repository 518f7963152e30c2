package org.skyshard.coordinator.release;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.SchemaResolver;
import org.skyshard.ingest.proto.DuplicateId;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.TablePlan;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.unit.GeneratedIds;
import org.skyshard.ingest.unit.InputSplits;
import org.skyshard.storage.release.TableEntries;

/**
 * The schemas, units and sizes of a load, derived from the inspection of its files. The number of units depends on the
 * cores and not on the data, so the number of blocks that a chunk collects is bounded.
 */
final class InputPlan {
    private static final int UNITS_PER_CORE = 3;

    /** A unit is at least this fraction of a segment. */
    private static final int MAXIMUM_UNITS_PER_SEGMENT = 8;

    /** Near the middle of a split, but not where equal splits would put it exactly on a boundary. */
    private static final double SPLIT_POINT = 0.4871;

    /** The IDs of a partition then take about twice the memory of a segment. */
    private static final int SEGMENT_BYTES_PER_ID = 32;

    private static final int MINIMUM_IDS_PER_PARTITION = 50_000;

    /** A text file is about this many times the size of its stored values. */
    private static final int TEXT_EXPANSION = 3;

    /** A bucket of a table without a position fills 1/8 to 1/4 of a chunk, so that a small table has few files. */
    private static final int ID_BUCKETS_PER_CHUNK = 8;

    /** A table is expected to take at least this fraction of its files or of its values, whichever are smaller. */
    private static final double MINIMUM_SIZE_RATIO = 0.4;

    /** Parquet files are already encoded. */
    private static final double MINIMUM_PARQUET_SIZE_RATIO = 0.7;

    private final LoadSettings settings;
    /** The tables of {@link #inputs}, and then those that a derived load rewrites or extends. */
    private final List<TableSchema> schemas;

    private final List<InspectedTable> inputs;
    private final List<TablePlan> tables = new ArrayList<>();
    private final List<UnitRequest> units = new ArrayList<>();

    /** The rows of the parent release's tables. */
    private long storedRowCount;

    InputPlan(
            LoadManifest manifest,
            List<InspectedTable> inputs,
            LoadSettings settings,
            @Nullable ParentRelease parent,
            @Nullable BaseRelease base,
            List<NodeInfo> workers) {
        this.settings = settings;
        this.inputs = inputs;
        Map<String, TableSchema> storedParents = base != null
                ? Maps.uniqueIndex(base.streamRetainedTables().iterator(), TableSchema::name)
                : parent == null ? Map.of() : parent.getTablesByReference();
        schemas = new ArrayList<>(SchemaResolver.resolveSchemas(
                manifest, inputs.stream().map(InspectedTable::getLayouts).toList(), storedParents));
        if (base != null) {
            schemas.forEach(base::checkNestedChildren);
            schemas.addAll(base.listAffectedTables());
            schemas.replaceAll(table -> base.isRewritten(table) ? prepareRewrittenTable(manifest, table) : table);
        }
        long unitBytes = getUnitBytes(estimatePartitionedBytes(), settings);
        for (int table = 0; table < schemas.size(); table++) {
            if (table < inputs.size()) {
                inputs.get(table).checkRowCounts(manifest.tables().get(table).files());
            }
            TableKind kind = schemas.get(table).kind();
            long rowBytes = estimateRowBytes(table);
            TablePlan.Builder plan = TablePlan.newBuilder()
                    .setSchema(TableEntries.toEntry(schemas.get(table)))
                    .setRowBytes(rowBytes)
                    .setFirstUnit(units.size());
            if (base != null && base.isExtended(schemas.get(table))) {
                plan.setExtendsBase(true)
                        .setBaseTable(base.getBaseName(schemas.get(table).name()));
            } else if (base != null && base.isRewritten(schemas.get(table))) {
                plan.setBaseTable(base.getBaseName(schemas.get(table).name()));
                int chunkCount = base.getManifest().getChunkCount();
                int chunksPerUnit = Math.clamp(
                        (long) ((double) chunkCount * unitBytes / estimateBytes(IntStream.of(table))), 1, chunkCount);
                units.addAll(LoadPlacement.groupStoredChunks(
                        base.getPlacement(), IntStream.range(0, chunkCount), chunksPerUnit, table, workers));
            }
            if (kind != TableKind.REPLICATED && table < inputs.size()) {
                units.addAll(groupSplits(
                        GeneratedIds.numberRows(
                                inputs.get(table).getSplits(),
                                manifest.tables().get(table).findGeneratedIdColumn(),
                                schemas.get(table).rowCount()),
                        split -> split.getRowCount() * rowBytes,
                        unitBytes));
            }
            int indexCount = countShardedIndexes(schemas.get(table));
            if (indexCount > 0) {
                plan.setIndexShardCount(indexCount
                        * Math.min(
                                LoadSource.getIndexShardCount(getRowCount(table), settings),
                                parent == null
                                        ? Integer.MAX_VALUE
                                        : parent.getMaximumShardCount(schemas.stream()
                                                .mapToInt(InputPlan::countShardedIndexes)
                                                .sum())));
            }
            tables.add(plan.setEndUnit(units.size()).build());
        }
        if (parent != null) {
            addStoredTables(parent, workers);
        }
    }

    /** The table's sentinel IDs are determined again. */
    private TableSchema prepareRewrittenTable(LoadManifest manifest, TableSchema table) {
        for (int parent = 0; parent < inputs.size(); parent++) {
            if (schemas.get(parent).name().equals(table.parent())
                    && LoadOptions.hasTextIds(schemas.get(parent)) != LoadOptions.hasTextIds(table)) {
                throw manifest.tables()
                        .get(parent)
                        .name()
                        .createError("the ID of table " + table.parent() + " must be "
                                + (LoadOptions.hasTextIds(table) ? "VARCHAR" : "an integer")
                                + ", as the parent ID of its child " + table.name()
                                + " is; declare that type under 'columns', or replace both tables");
            }
        }
        return table.withLayout(table.orderColumns(), table.secondaryIndexes(), List.of());
    }

    private long getRowCount(int table) {
        return schemas.get(table).rowCount()
                + (table < inputs.size() ? inputs.get(table).getRowCount() : 0);
    }

    private static int countShardedIndexes(TableSchema table) {
        return table.kind() == TableKind.REPLICATED ? 0 : table.listIndexes().size();
    }

    private void addStoredTables(ParentRelease parent, List<NodeInfo> workers) {
        for (TableSchema table : parent.listTables()) {
            int firstUnit = units.size();
            units.addAll(parent.createKeyUnits(tables.size(), workers));
            tables.add(TablePlan.newBuilder()
                    .setStored(true)
                    .setSchema(TableEntries.toEntry(table.selectKeyColumns()))
                    .setFirstUnit(firstUnit)
                    .setEndUnit(units.size())
                    .build());
            storedRowCount += table.rowCount();
        }
    }

    static long getUnitBytes(double totalBytes, LoadSettings settings) {
        return Math.max(Math.ceilDiv(settings.getSegmentBytes(), MAXIMUM_UNITS_PER_SEGMENT), (long)
                (totalBytes / (UNITS_PER_CORE * settings.getCoreCount())));
    }

    /**
     * Cuts one table's splits into runs of about {@code unitBytes}. A split belongs to the run that holds its midpoint, so
     * the correction of a few rows hardly ever moves a boundary.
     */
    static List<UnitRequest> groupSplits(List<InputSplit> splits, ToLongFunction<InputSplit> getBytes, long unitBytes) {
        double totalBytes = splits.stream().mapToLong(getBytes).sum() + 1.0;
        long unitCount = Math.max(1, Math.round(totalBytes / unitBytes));
        Map<Long, UnitRequest.Builder> groups = new LinkedHashMap<>();
        long offset = 0;
        for (InputSplit split : splits) {
            long bytes = getBytes.applyAsLong(split);
            groups.computeIfAbsent(
                            (long) ((offset + SPLIT_POINT * bytes) / totalBytes * unitCount),
                            _ -> UnitRequest.newBuilder().setTable(split.getTable()))
                    .addSplits(split);
            offset += bytes;
        }
        return groups.values().stream().map(UnitRequest.Builder::build).toList();
    }

    List<TableSchema> getSchemas() {
        return schemas;
    }

    List<TablePlan> planTables(long chunkBytes) {
        List<TablePlan> plans = new ArrayList<>(tables);
        findTables(TableKind.PARTITIONED)
                .filter(table -> !schemas.get(table).hasPosition())
                .forEach(table -> {
                    double bytes = estimateBytes(IntStream.range(0, schemas.size())
                            .filter(other -> schemas.get(other)
                                    .getSliceTable()
                                    .equals(schemas.get(table).name())));
                    plans.set(
                            table,
                            plans.get(table).toBuilder()
                                    .setIdBucketCount(
                                            Long.highestOneBit(1 + (long) (bytes * ID_BUCKETS_PER_CHUNK / chunkBytes)))
                                    .build());
                });
        return plans;
    }

    /** Returns the units of READ_KEYS and ROUTE_ROWS. */
    List<UnitRequest> getUnits() {
        return units;
    }

    List<InputSplit> getReplicatedSplits() {
        return findTables(TableKind.REPLICATED)
                .boxed()
                .flatMap(table -> inputs.get(table).getSplits().stream())
                .toList();
    }

    Map<String, Long> getRowCounts() {
        return IntStream.range(0, schemas.size())
                .boxed()
                .collect(Collectors.toMap(table -> schemas.get(table).name(), this::getRowCount));
    }

    double estimatePartitionedBytes() {
        return estimateBytes(IntStream.concat(findTables(TableKind.PARTITIONED), findTables(TableKind.CHILD)));
    }

    /** Counts only the rows of the input files. */
    LoadSpace.Demand estimateDemand(int replicationFactor) {
        double minimumBytes = 0;
        double expectedBytes = 0;
        for (int table = 0; table < inputs.size(); table++) {
            InspectedTable input = inputs.get(table);
            double valueBytes = (double) input.getRowCount() * estimateRowBytes(table);
            boolean isParquet =
                    input.getSplits().stream().allMatch(split -> split.getName().matches("(?i).*\\.(parquet|parq|pq)"));
            minimumBytes += Math.min(valueBytes, (double) input.getFileBytes())
                    * (isParquet ? MINIMUM_PARQUET_SIZE_RATIO : MINIMUM_SIZE_RATIO);
            expectedBytes += valueBytes;
        }
        return new LoadSpace.Demand(minimumBytes, expectedBytes, true, replicationFactor);
    }

    private double estimateBytes(IntStream tableIndexes) {
        return tableIndexes
                .mapToDouble(table -> (double) getRowCount(table) * estimateRowBytes(table))
                .sum();
    }

    /** Parents must fit in memory. Children add partitions, for parallelism and unknown parents, up to two for each core. */
    int getIdPartitionCount() {
        long parentCount = countRows(TableKind.PARTITIONED) + storedRowCount;
        long parallelCount = Math.min(
                2L * settings.getCoreCount(),
                (parentCount + countRows(TableKind.CHILD) / 4) / MINIMUM_IDS_PER_PARTITION);
        return Math.toIntExact(
                Math.max(parallelCount, 1 + parentCount * SEGMENT_BYTES_PER_ID / settings.getSegmentBytes()));
    }

    /** Returns the units of CHECK_IDS and ASSIGN_CHUNKS. */
    List<UnitRequest> createIdUnits() {
        return IntStream.concat(findTables(TableKind.PARTITIONED), IntStream.range(schemas.size(), tables.size()))
                .boxed()
                .flatMap(table -> IntStream.range(0, getIdPartitionCount())
                        .mapToObj(partition -> UnitRequest.newBuilder()
                                .setTable(table)
                                .setPartition(partition)
                                .build()))
                .toList();
    }

    SkyshardException createDuplicateError(DuplicateId duplicate) {
        InputSplit first =
                duplicate.getFirstSource() < 0 ? null : InputSplits.findSource(units, duplicate.getFirstSource());
        InputSplit second = InputSplits.findSource(units, duplicate.getSecondSource());
        TableSchema table = schemas.get(second.getTable());
        return InputSplits.getFile(second)
                .createError(
                        second.getFirstRow(),
                        table.columns().get(table.idColumn()).name(),
                        "duplicate ID " + duplicate.getId() + ", which is also in "
                                + (first == null
                                        ? "table " + table.name() + " of the base"
                                        : first.getName() + ", row " + (first.getFirstRow() + 1)));
    }

    private IntStream findTables(TableKind kind) {
        return IntStream.range(0, schemas.size())
                .filter(table -> schemas.get(table).kind() == kind);
    }

    private long countRows(TableKind kind) {
        return findTables(kind).mapToLong(this::getRowCount).sum();
    }

    /** The lengths of strings are not known yet, so a table that has any is also judged by the size of its files. */
    long estimateRowBytes(int table) {
        List<DataType> types = ColumnTypes.getTypes(schemas.get(table).columns());
        long valueBytes = types.stream().mapToInt(InputPlan::getValueBytes).sum();
        if (table >= inputs.size()
                || inputs.get(table).getRowCount() < schemas.get(table).rowCount()) {
            return Math.max(valueBytes, (long) schemas.get(table).estimateBytes(1));
        }
        InspectedTable input = inputs.get(table);
        long textBytes = types.stream().anyMatch(DataType::isBytes)
                ? input.getFileBytes() / Math.max(256, input.getRowCount()) / getExpansion(types)
                : 0;
        return Math.max(valueBytes, textBytes);
    }

    /** Returns the size of the files from which {@link #estimateRowBytes} infers values of {@code byteCount} bytes. */
    static long estimateTextFileBytes(List<ColumnSchema> columns, long byteCount) {
        return byteCount * getExpansion(ColumnTypes.getTypes(columns));
    }

    private static int getExpansion(List<DataType> types) {
        return types.stream().anyMatch(DataType::isArray) ? 1 : TEXT_EXPANSION;
    }

    private static int getValueBytes(DataType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT -> 2;
            case BIGINT, DOUBLE, TIMESTAMP -> 8;
            case DECIMAL -> 16;
            default -> 4;
        };
    }
}

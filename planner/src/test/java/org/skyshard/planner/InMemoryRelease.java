package org.skyshard.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.MemoryTableData;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.SortKey;
import org.skyshard.planner.api.PlanningContext;

/** A release held as Java rows, divided into chunks as storage would, with overlaps and orphans. Thread-safe. */
public final class InMemoryRelease {
    /** A table's values are those of {@link ColumnVector#getObject}. The schema's row count and statistics are ignored. */
    public record Table(TableSchema schema, List<List<Object>> rows) {
        List<DataType> getTypes() {
            return schema.columns().stream().map(ColumnSchema::type).toList();
        }

        double getNumber(List<Object> row, int column) {
            return row.get(column) instanceof Number number ? number.doubleValue() : Double.NaN;
        }

        long getCell(List<Object> row, int order) {
            if (!schema.hasPosition()) {
                return Math.floorMod(row.get(schema.idColumn()).hashCode(), Healpix.getCellCount(order));
            }
            return Healpix.getIndex(order, getNumber(row, schema.raColumn()), getNumber(row, schema.decColumn()));
        }
    }

    /** One chunk's rows by table name, in stored order. */
    record Chunk(
            Map<String, List<List<Object>>> rows,
            Map<String, List<List<Object>>> overlaps,
            Map<String, int[]> childOffsets) {}

    private final Map<String, Table> tables = new LinkedHashMap<>();
    private final Map<List<List<Object>>, TableData> tableData = Collections.synchronizedMap(new IdentityHashMap<>());
    private final List<Chunk> chunks = new ArrayList<>();
    private final ReleaseSchema schema;
    private volatile boolean hasDictionaries;

    /** Tables of kind ATTACHED have qualified names. Each HEALPix cell of {@code chunkOrder} is one chunk. */
    public InMemoryRelease(String name, List<Table> sourceTables, double overlapDegrees, int chunkOrder) {
        sourceTables.forEach(table -> tables.put(table.schema().name(), new Table(addStatistics(table), table.rows())));
        for (long cell = 0; cell < Healpix.getCellCount(chunkOrder); cell++) {
            chunks.add(new Chunk(new HashMap<>(), new HashMap<>(), new HashMap<>()));
        }
        getTables(TableKind.PARTITIONED).forEach(table -> partitionParents(table, overlapDegrees, chunkOrder));
        getTables(TableKind.CHILD).forEach(this::partitionChildren);
        List<TableSchema> schemas = tables.values().stream()
                .map(Table::schema)
                .filter(table -> table.kind() != TableKind.ATTACHED)
                .toList();
        schema = new ReleaseSchema(name, name, overlapDegrees, chunks.size(), schemas);
    }

    /** Gives the tables that have not been read yet the dictionaries of {@link CodedTableData}. */
    public void enableDictionaries() {
        hasDictionaries = true;
    }

    public ReleaseSchema getSchema() {
        return schema;
    }

    public Table getTable(String name) {
        return tables.get(name);
    }

    public List<Table> getTables(TableKind kind) {
        return tables.values().stream()
                .filter(table -> table.schema().kind() == kind)
                .toList();
    }

    public PlanningContext createPlanningContext(int workerCount) {
        return createPlanningContext(workerCount, false);
    }

    /** With {@code storesUploads}, the attached tables have the kind RESULT, as large personal tables do. */
    public PlanningContext createPlanningContext(int workerCount, boolean storesUploads) {
        return new PlanningContext() {
            @Override
            public List<String> getReleaseNames() {
                return List.of(schema.name(), "previous");
            }

            @Override
            public ReleaseSchema pinRelease(String name) {
                return name == null
                        ? schema
                        : new ReleaseSchema(name, name, schema.overlapDegrees(), chunks.size(), schema.tables());
            }

            @Override
            public List<AttachedTable> getAttachedTables(String schemaName) {
                return getTables(TableKind.ATTACHED).stream()
                        .filter(table -> table.schema().name().startsWith(schemaName + "."))
                        .map(table -> storesUploads
                                ? convertToResult(table.schema())
                                : new AttachedTable(
                                        table.schema(), List.of(Batches.fromRows(table.getTypes(), table.rows()))))
                        .toList();
            }

            @Override
            public int getWorkerCount() {
                return workerCount;
            }

            @Override
            public long getRandomSeed() {
                return 1;
            }
        };
    }

    private static AttachedTable convertToResult(TableSchema table) {
        return new AttachedTable(
                new TableSchema(
                        table.name(),
                        TableKind.RESULT,
                        "",
                        table.columns(),
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        "",
                        table.rowCount(),
                        table.statistics()),
                List.of());
    }

    List<Chunk> getChunks() {
        return chunks;
    }

    TableData getData(String table, List<List<Object>> rows) {
        List<DataType> types = getTable(table).getTypes();
        BoundsColumns bounds = BoundsColumns.findSortingBounds(getTable(table).schema());
        return tableData.computeIfAbsent(rows, _ -> {
            TableData plain = new MemoryTableData(types, List.of(Batches.fromRows(types, rows)));
            TableData data = hasDictionaries ? new CodedTableData(plain, types, rows) : plain;
            return bounds == null ? data : new FootprintData(data, rows, bounds);
        });
    }

    /** Skips every row that regions allow it to, except in the short gaps that {@link RowRanges} fills. */
    private record FootprintData(TableData data, List<List<Object>> rows, BoundsColumns bounds) implements TableData {
        @Override
        public int getRowCount() {
            return data.getRowCount();
        }

        @Override
        public ColumnReader openColumn(int columnIndex) {
            return data.openColumn(columnIndex);
        }

        @Override
        public RowRanges findRegionRows(List<SkyRegion> regions) {
            RowRanges ranges = new RowRanges();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.get(row).get(bounds.ra()) instanceof Double ra
                        && rows.get(row).get(bounds.dec()) instanceof Double dec
                        && regions.stream().anyMatch(region -> region.mayIntersect(ra, dec, 0))) {
                    ranges.addRange(row, row + 1);
                }
            }
            return ranges;
        }
    }

    ChunkData openChunk(int chunkId) {
        Chunk chunk = chunks.get(chunkId);
        Map<Object, Object> sharedValues = new HashMap<>();
        return new ChunkData() {
            @Override
            public int getChunkId() {
                return chunkId;
            }

            @Override
            public TableData getTable(String table) {
                return getData(table, chunk.rows().get(table));
            }

            @Override
            public TableData getOverlap(String table) {
                return getData(table, chunk.overlaps().get(table));
            }

            @Override
            public int[] getChildOffsets(String childTable) {
                return chunk.childOffsets().get(childTable);
            }

            @Override
            public List<Integer> getOrderColumns(String childTable) {
                return tables.get(childTable).schema().orderColumns();
            }

            @Override
            public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
                if (!sharedValues.containsKey(key)) {
                    sharedValues.put(key, supplier.get());
                }
                return type.cast(sharedValues.get(key));
            }
        };
    }

    private void partitionParents(Table table, double overlapDegrees, int chunkOrder) {
        String name = table.schema().name();
        for (Chunk chunk : chunks) {
            chunk.rows().put(name, new ArrayList<>());
            chunk.overlaps().put(name, new ArrayList<>());
        }
        List<List<Object>> sorted = new ArrayList<>(table.rows());
        sorted.sort(Comparator.comparingLong(row -> table.getCell(row, Healpix.MAX_ORDER)));
        for (List<Object> row : sorted) {
            long cell = table.getCell(row, chunkOrder);
            chunks.get((int) cell).rows().get(name).add(row);
            if (!table.schema().hasPosition()) {
                continue;
            }
            Cone margin = new Cone(
                    table.getNumber(row, table.schema().raColumn()),
                    table.getNumber(row, table.schema().decColumn()),
                    overlapDegrees);
            for (long other = 0; other < chunks.size(); other++) {
                // As in a load, a margin of 0 stores no overlap.
                if (overlapDegrees > 0 && other != cell && Healpix.mayIntersect(margin, chunkOrder, other, 10)) {
                    chunks.get((int) other).overlaps().get(name).add(row);
                }
            }
        }
    }

    private void partitionChildren(Table table) {
        String name = table.schema().name();
        int idColumn = table.schema().idColumn();
        Map<Object, List<List<Object>>> rowsByParent =
                new TreeMap<>(Comparator.nullsLast(Comparator.comparing(id -> id instanceof Number number
                        ? "%020d".formatted(number.longValue() - Long.MIN_VALUE / 2)
                        : (String) id)));
        sortByOrderColumns(table)
                .forEach(row -> rowsByParent
                        .computeIfAbsent(row.get(idColumn), _ -> new ArrayList<>())
                        .add(row));
        TableSchema parent = getTable(table.schema().parent()).schema();
        for (Chunk chunk : chunks) {
            List<List<Object>> parents = chunk.rows().get(parent.name());
            List<List<Object>> rows = new ArrayList<>();
            int[] offsets = new int[parents.size() + 1];
            for (int index = 0; index < parents.size(); index++) {
                rows.addAll(Objects.requireNonNullElse(
                        rowsByParent.remove(parents.get(index).get(parent.idColumn())), List.of()));
                offsets[index + 1] = rows.size();
            }
            chunk.rows().put(name, rows);
            chunk.childOffsets().put(name, offsets);
        }
        // Orphans with one ID share a chunk, while those with a NULL or sentinel ID are spread over all chunks.
        rowsByParent.forEach((id, orphans) -> {
            for (int index = 0; index < orphans.size(); index++) {
                int hash = id == null || table.schema().sentinelIds().contains(id.toString())
                        ? index
                        : id.toString().hashCode();
                chunks.get(Math.floorMod(hash, chunks.size())).rows().get(name).add(orphans.get(index));
            }
        });
    }

    private static List<List<Object>> sortByOrderColumns(Table table) {
        List<SortKey> keys = table.schema().orderColumns().stream()
                .map(column -> SortKey.newBuilder().setColumn(column).build())
                .toList();
        if (keys.isEmpty()) {
            return table.rows();
        }
        return Arrays.stream(
                        RowSorter.sortRows(Batches.fromRows(table.getTypes(), table.rows()), keys),
                        0,
                        table.rows().size())
                .mapToObj(table.rows()::get)
                .toList();
    }

    private static TableSchema addStatistics(Table table) {
        TableSchema source = table.schema();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int index = 0; index < source.columns().size(); index++) {
            int column = index;
            List<Object> values = table.rows().stream()
                    .map(row -> row.get(column))
                    .filter(Objects::nonNull)
                    .toList();
            double[] numbers = values.stream()
                    .filter(Number.class::isInstance)
                    .mapToDouble(value -> ((Number) value).doubleValue())
                    .toArray();
            statistics.add(new ColumnStatistics(
                    table.rows().size() - values.size(),
                    Arrays.stream(numbers).min().orElse(Double.NEGATIVE_INFINITY),
                    Arrays.stream(numbers).max().orElse(Double.POSITIVE_INFINITY),
                    new HashSet<>(values).size(),
                    8L * values.size()));
        }
        return new TableSchema(
                        source.name(),
                        source.kind(),
                        source.description(),
                        source.columns(),
                        source.idColumn(),
                        source.raColumn(),
                        source.decColumn(),
                        source.parent(),
                        table.rows().size(),
                        statistics)
                .withLayout(source.orderColumns(), source.secondaryIndexes(), source.sentinelIds());
    }
}

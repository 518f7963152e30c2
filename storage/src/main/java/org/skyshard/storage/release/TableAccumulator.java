package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Floats;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.ColumnEntry;
import org.skyshard.storage.proto.ColumnSummary;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.TableEntry;

/** Merges the file entries of one table into its manifest entry. */
final class TableAccumulator {
    /** Each column with chunk ranges costs 8 bytes for each chunk. */
    private static final int MAX_RANGED_COLUMN_COUNT = 4;
    /** The mean chunk range, as a fraction of the table's, below which chunk ranges are worth storing. */
    private static final double MAX_RANGE_FRACTION = 0.25;

    private final TableSchema schema;
    private final TableEntry.Builder table;
    private final TreeMap<Integer, FileEntry> indexShards = new TreeMap<>();
    private final TreeMap<Integer, Long> shardKeyCounts = new TreeMap<>();
    /** For each chunk with rows: minimum, maximum, minimum, ... of each column. */
    private final Map<Integer, float[]> chunkRanges = new HashMap<>();

    /** For each column, the rows in files that counted their distinct values, and the sum of those counts. */
    private final long[] countedRowCounts;

    private final long[] distinctCountSums;

    private @Nullable ExtendedStatistics baseStatistics;
    private long keptRowCount;

    TableAccumulator(TableSchema schema) {
        this.schema = schema;
        table = TableEntries.toEntry(schema).toBuilder().clearRowCount();
        for (ColumnEntry.Builder column : table.getColumnsBuilderList()) {
            column.getSummaryBuilder().setMinimum(Double.POSITIVE_INFINITY).setMaximum(Double.NEGATIVE_INFINITY);
        }
        countedRowCounts = new long[table.getColumnsCount()];
        distinctCountSums = new long[table.getColumnsCount()];
    }

    static FileEntry removeSummaries(FileEntry entry) {
        return FileParts.mapFiles(entry, file -> file.toBuilder().clearColumns().build());
    }

    void setInputDigests(List<Long> digests) {
        table.addAllInputDigests(digests);
    }

    void extendBase(ExtendedStatistics statistics, List<Integer> indexChunkIds) {
        baseStatistics = statistics;
        table.addAllIndexChunkIds(indexChunkIds);
    }

    /** Only the entry's last file may be new. */
    void addChunkFile(int chunkId, FileEntry entry) {
        for (FileEntry file : FileParts.listFiles(entry)) {
            if (baseStatistics != null && file.getColumnsCount() == 0) {
                keptRowCount += file.getRowCount();
                baseStatistics.addKeptChunk(chunkId);
            } else {
                addNewFile(chunkId, file);
            }
        }
    }

    private void addNewFile(int chunkId, FileEntry file) {
        mergeSummaries(file);
        float[] ranges = new float[2 * file.getColumnsCount()];
        for (int column = 0; column < file.getColumnsCount(); column++) {
            ranges[2 * column] = Math.nextDown((float) file.getColumns(column).getMinimum());
            ranges[2 * column + 1] = Math.nextUp((float) file.getColumns(column).getMaximum());
        }
        chunkRanges.put(chunkId, ranges);
    }

    void setReplicatedFile(FileEntry file) {
        checkArgument(!table.hasReplicatedFile(), "table %s was added twice", schema.name());
        mergeSummaries(file);
        table.setReplicatedFile(file.toBuilder().clearColumns());
    }

    void addIndexShard(int shard, FileEntry file) {
        indexShards.put(shard, removeSummaries(file));
        shardKeyCounts.put(
                shard,
                file.getColumnsList().stream()
                        .limit(1)
                        .mapToLong(ColumnSummary::getDistinctCount)
                        .sum());
    }

    TableEntry buildEntry(int chunkCount) {
        checkState(
                indexShards.isEmpty() || indexShards.lastKey() == indexShards.size() - 1,
                "an index shard of table %s is missing",
                schema.name());
        TableEntry.Builder entry = table.build().toBuilder();
        if (schema.kind() == TableKind.REPLICATED) {
            entry.addAllReplicatedIndexes(indexShards.values());
        } else {
            entry.addAllIndexShards(indexShards.values());
        }
        ExtendedStatistics base = keptRowCount == 0 ? null : baseStatistics;
        List<Integer> rangedColumns = base == null ? selectRangedColumns() : base.listRangedColumns();
        for (int column = 0; column < entry.getColumnsCount(); column++) {
            ColumnEntry.Builder target = entry.getColumnsBuilder(column);
            target.getSummaryBuilder().setDistinctCount(estimateDistinctCount(column));
            if (rangedColumns.contains(column)) {
                target.addAllChunkRanges(Floats.asList(collectRanges(column, chunkCount)));
            }
        }
        if (base != null) {
            base.addKeptRows(entry, keptRowCount);
        }
        return entry.build();
    }

    private void mergeSummaries(FileEntry file) {
        checkArgument(file.getColumnsCount() == table.getColumnsCount(), "file %s has no summaries", file.getName());
        table.setRowCount(table.getRowCount() + file.getRowCount());
        for (int column = 0; column < file.getColumnsCount(); column++) {
            ColumnSummary part = file.getColumns(column);
            ColumnSummary.Builder total = table.getColumnsBuilder(column).getSummaryBuilder();
            total.setNullCount(total.getNullCount() + part.getNullCount())
                    .setMinimum(Math.min(total.getMinimum(), part.getMinimum()))
                    .setMaximum(Math.max(total.getMaximum(), part.getMaximum()))
                    .setDistinctCount(Math.max(total.getDistinctCount(), part.getDistinctCount()))
                    .setByteCount(total.getByteCount() + part.getByteCount());
            if (part.getDistinctCount() > 0) {
                countedRowCounts[column] += file.getRowCount();
                distinctCountSums[column] += part.getDistinctCount();
            }
        }
    }

    /** Files share their values unless the column is an ID or correlates with position. */
    private long estimateDistinctCount(int column) {
        if (schema.secondaryIndexes().contains(List.of(column))
                && (baseStatistics == null || !shardKeyCounts.containsValue(0L))) {
            return countKeys(schema.listIndexes().indexOf(List.of(column)));
        }
        ColumnSummary summary = table.getColumns(column).getSummary();
        boolean counted = countedRowCounts[column] > table.getRowCount() / 2;
        boolean disjoint = column == schema.idColumn() || getRangeFraction(column) < MAX_RANGE_FRACTION;
        long estimate =
                !counted ? table.getRowCount() : disjoint ? distinctCountSums[column] : summary.getDistinctCount();
        DataType type = schema.columns().get(column).type();
        boolean integral = List.of(DataType.BOOLEAN, DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT)
                .contains(type);
        double width = summary.getMaximum() - summary.getMinimum();
        // Beyond 2^53 the rounded bounds understate the width.
        boolean exactWidth = integral && width >= 0 && Math.abs(summary.getMaximum()) < 0x1p53;
        return exactWidth ? (long) Math.min((double) estimate, width + 1) : estimate;
    }

    private long countKeys(int index) {
        int shardCount = indexShards.size() / schema.listIndexes().size();
        return shardKeyCounts.subMap(index * shardCount, (index + 1) * shardCount).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private List<Integer> selectRangedColumns() {
        return IntStream.range(0, table.getColumnsCount())
                .filter(column -> column != schema.raColumn() && column != schema.decColumn())
                .filter(column ->
                        schema.kind() != TableKind.REPLICATED && getRangeFraction(column) < MAX_RANGE_FRACTION)
                .boxed()
                .sorted(Comparator.comparingDouble(this::getRangeFraction))
                .limit(MAX_RANGED_COLUMN_COUNT)
                .toList();
    }

    /** Returns NaN if the column has no finite range. */
    private double getRangeFraction(int column) {
        ColumnSummary summary = table.getColumns(column).getSummary();
        double widthSum = 0;
        for (float[] ranges : chunkRanges.values()) {
            widthSum += Math.max(0, (double) ranges[2 * column + 1] - ranges[2 * column]);
        }
        double tableWidth = summary.getMaximum() - summary.getMinimum();
        return tableWidth > 0 ? widthSum / chunkRanges.size() / tableWidth : Double.NaN;
    }

    private float[] collectRanges(int column, int chunkCount) {
        float[] collected = new float[2 * chunkCount];
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            float[] ranges = chunkRanges.get(chunk);
            collected[2 * chunk] = ranges == null ? Float.POSITIVE_INFINITY : ranges[2 * column];
            collected[2 * chunk + 1] = ranges == null ? Float.NEGATIVE_INFINITY : ranges[2 * column + 1];
        }
        return collected;
    }
}

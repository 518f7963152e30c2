package org.skyshard.ingest.hats;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.ingest.hats.ExportManifest.Table;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.storage.parquet.NestedParquetWriter.Children;

/**
 * Sorts parent rows by position and groups their child rows with them. It spills, and holds in memory only the parents' IDs and one row group.
 * Add all parents before any children. For one thread.
 */
final class RowNester implements AutoCloseable {
    /** {@code indexes} has the parents' order-29 HEALPix indexes, ascending. */
    record NestedRows(Batch parents, LongColumn indexes, List<Children> children) {}

    interface RowGroupConsumer {
        void acceptRows(NestedRows rows) throws IOException;
    }

    private static final long ROW_GROUP_BYTES = 32 << 20;

    private final HatsSchema schema;
    private final long memoryLimitBytes;
    private final ExternalSorter parentSorter;
    private final SpillFile sortedParents;
    private final Object2IntOpenHashMap<Object> parentRanks = new Object2IntOpenHashMap<>();
    private final List<ChildCursor> children;

    RowNester(HatsSchema schema, ExecutionContext context) {
        this.schema = schema;
        memoryLimitBytes = context.getMemory().getLimitBytes();
        parentSorter = createSorter(schema.parent(), context);
        sortedParents = new SpillFile(context);
        children = schema.children().stream()
                .map(child -> new ChildCursor(child, createSorter(child, context)))
                .toList();
    }

    /** Adds those of {@code rows} whose {@link HatsSchema#getMarginCone} passes {@code filter}. */
    void addParents(Batch rows, Predicate<Cone> filter) {
        long[] indexes = new long[rows.rowCount()];
        Arrays.setAll(indexes, row -> {
            Cone cone = schema.getMarginCone(rows, row);
            return filter.test(cone) ? Healpix.getIndex(Healpix.MAX_ORDER, cone.ra(), cone.dec()) : -1;
        });
        addKeyedRows(parentSorter, rows, indexes);
    }

    /** Returns the number of parents. */
    int finishParents() {
        BatchSource source = parentSorter.finish();
        for (Batch rows = source.readBatch(); rows != null; rows = source.readBatch()) {
            for (int row = 0; row < rows.rowCount(); row++) {
                parentRanks.put(getId(rows.getColumn(schema.parent().idColumn()), row), parentRanks.size());
            }
            sortedParents.append(rows);
        }
        parentSorter.reset();
        return parentRanks.size();
    }

    /** Adds rows of the child table with the index {@code child}, and returns those without a parent. */
    Batch addChildren(int child, Batch rows) {
        ColumnVector ids = rows.getColumn(schema.children().get(child).idColumn());
        long[] ranks = new long[rows.rowCount()];
        Arrays.setAll(ranks, row -> ids.isNull(row) ? -1 : parentRanks.getOrDefault(getId(ids, row), -1));
        addKeyedRows(children.get(child).sorter, rows, ranks);
        return selectRows(rows, row -> ranks[row] < 0);
    }

    void emitRowGroups(RowGroupConsumer consumer) throws IOException {
        BatchBuilder parents = new BatchBuilder(getKeyedTypes(schema.parent()));
        long rank = 0;
        try (BatchSource source = sortedParents.openReader()) {
            for (Batch rows = source.readBatch(); rows != null; rows = source.readBatch()) {
                for (int row = 0; row < rows.rowCount(); ) {
                    int firstRow = row;
                    long childBytes = 0;
                    while (row < rows.rowCount() && childBytes < ROW_GROUP_BYTES) {
                        childBytes = 0;
                        for (ChildCursor child : children) {
                            childBytes += child.appendList(rank, ROW_GROUP_BYTES + memoryLimitBytes);
                        }
                        rank++;
                        row++;
                    }
                    parents.appendRange(rows, firstRow, row - firstRow);
                    if (childBytes + parents.getRetainedBytes() >= ROW_GROUP_BYTES
                            || rank == sortedParents.getRowCount()) {
                        Batch group = parents.build();
                        consumer.acceptRows(new NestedRows(
                                removeKeys(group),
                                getKeys(group),
                                children.stream().map(ChildCursor::takeLists).toList()));
                    }
                }
            }
        }
    }

    @Override
    public void close() {
        parentSorter.close();
        sortedParents.close();
        children.forEach(child -> child.sorter.close());
    }

    /** Sorts by a BIGINT key that follows the table's columns, and then by its {@code orderColumns}. */
    private static ExternalSorter createSorter(Table table, ExecutionContext context) {
        return new ExternalSorter(
                getKeyedTypes(table),
                Stream.concat(Stream.of(table.columns().size()), table.orderColumns().stream())
                        .map(column -> SortKey.newBuilder().setColumn(column).build())
                        .toList(),
                context);
    }

    private static List<DataType> getKeyedTypes(Table table) {
        return Stream.concat(ColumnTypes.getTypes(table.columns()).stream(), Stream.of(DataType.BIGINT))
                .toList();
    }

    /** Omits the rows with a negative key. */
    private static void addKeyedRows(ExternalSorter sorter, Batch rows, long[] keys) {
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongColumn(keys, null));
        sorter.add(new PlainRowBatch(selectRows(new Batch(rows.rowCount(), columns), row -> keys[row] >= 0)));
    }

    private static Batch selectRows(Batch rows, IntPredicate filter) {
        int[] selected = IntStream.range(0, rows.rowCount()).filter(filter).toArray();
        return selected.length == rows.rowCount() ? rows : Batches.gather(rows, selected, 0, selected.length);
    }

    /** Returns a Long or a String, since a parent ID may have another integer type than the parent's ID. */
    private static Object getId(ColumnVector ids, int row) {
        return ids instanceof IntColumn integers
                ? Long.valueOf(integers.values()[row])
                : requireNonNull(ids.getObject(row));
    }

    private static LongColumn getKeys(Batch rows) {
        return (LongColumn) rows.columns().getLast();
    }

    private static Batch removeKeys(Batch rows) {
        return new Batch(
                rows.rowCount(), rows.columns().subList(0, rows.columns().size() - 1));
    }

    /** Cuts the sorted rows of a child table into one list for each parent. */
    private static final class ChildCursor {
        private final Table table;
        private final ExternalSorter sorter;
        private final BatchBuilder lists;
        private ImmutableIntArray.Builder offsets = ImmutableIntArray.builder().add(0);
        private @Nullable BatchSource source;
        private @Nullable Batch rows;
        private int row;

        ChildCursor(Table table, ExternalSorter sorter) {
            this.table = table;
            this.sorter = sorter;
            lists = new BatchBuilder(ColumnTypes.getTypes(table.columns()));
        }

        /** Appends the rows of the next parent, and returns the bytes of all lists since {@link #takeLists}. */
        long appendList(long parentRank, long maximumBytes) {
            if (source == null) {
                source = sorter.finish();
                rows = source.readBatch();
            }
            while (rows != null && getKeys(rows).values()[row] == parentRank) {
                long[] ranks = getKeys(rows).values();
                int firstRow = row;
                while (row < rows.rowCount() && ranks[row] == parentRank) {
                    row++;
                }
                lists.appendRange(removeKeys(rows), firstRow, row - firstRow);
                if (row == rows.rowCount()) {
                    if (lists.getRetainedBytes() > maximumBytes) {
                        throw new SkyshardException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "the rows of " + table.name() + " with the parent ID "
                                        + rows.getColumn(table.idColumn()).getObject(firstRow) + " exceed the limit of "
                                        + maximumBytes + " bytes for a nested value; export with --format parquet");
                    }
                    rows = source.readBatch();
                    row = 0;
                }
            }
            offsets.add(lists.getRowCount());
            return lists.getRetainedBytes();
        }

        Children takeLists() {
            Children result = new Children(lists.build(), offsets.build());
            offsets = ImmutableIntArray.builder().add(0);
            return result;
        }
    }
}

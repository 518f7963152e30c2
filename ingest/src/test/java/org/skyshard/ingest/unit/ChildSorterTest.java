package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.release.TableEntries;

class ChildSorterTest {
    private static final int PARENT_COUNT = 300;

    /** The limits give ranges that exceed the memory, a spill that starts midway, and a sort in memory. */
    @ParameterizedTest
    @CsvSource({"0,false", "500000,false", "1073741824,false", "0,true", "500000,true", "1073741824,true"})
    void ordersByParentOrderColumnsAndInput(long memoryBytes, boolean hasOrder, @TempDir Path directory)
            throws IOException {
        List<ColumnSchema> columns = List.of(
                new ColumnSchema("parent", DataType.INTEGER),
                new ColumnSchema("serial", DataType.INTEGER),
                new ColumnSchema("a", DataType.VARCHAR),
                new ColumnSchema("b", DataType.VARCHAR),
                new ColumnSchema("n", DataType.BIGINT),
                new ColumnSchema("m", DataType.BIGINT));
        TableSchema table = TableEntries.toSchema(InputSplits.toEntry(columns))
                .withOrderColumns(hasOrder ? List.of(3, 4) : List.of());
        SplittableRandom random = new SplittableRandom(1);
        List<List<Object>> expected = new ArrayList<>();
        int[] offsets = new int[PARENT_COUNT + 1];
        try (UnitResources resources =
                        new UnitResources(new MemoryBudget(memoryBytes, null), new LocalFileStore(directory, 0));
                ChildSorter sorter = new ChildSorter(table, PARENT_COUNT, resources)) {
            for (int block : new int[] {4, 5, 0, 1, 8, 9, 2, 3, 6, 7}) {
                List<List<Object>> values = IntStream.range(1000 * block, 1000 * block + 1000)
                        .mapToObj(serial -> Arrays.<Object>asList(
                                random.nextInt(PARENT_COUNT),
                                serial,
                                "a" + serial,
                                "b" + serial % 7,
                                serial % 3 == 0 ? null : (long) -serial,
                                (long) serial))
                        .toList();
                values.forEach(row -> offsets[(int) row.getFirst() + 1]++);
                expected.addAll(values);
                Batch rows = Batches.fromRows(ColumnTypes.getTypes(columns), values);
                sorter.add(block / 2, rows, (IntColumn) rows.getColumn(0));
            }
            Arrays.parallelPrefix(offsets, Integer::sum);
            Comparator<List<Object>> order = Comparator.comparingInt(row -> (int) row.getFirst());
            if (hasOrder) {
                order = order.thenComparing(row -> (String) row.get(3))
                        .thenComparing(row -> (Long) row.get(4), Comparator.nullsLast(Comparator.naturalOrder()));
            }
            expected.sort(order.thenComparingInt(row -> (int) row.get(1)));
            assertThat(Batches.readAll(sorter.finish(IntSequence.wrapArray(offsets))).stream()
                            .flatMap(batch -> Batches.toRows(batch).stream())
                            .toList())
                    .isEqualTo(expected);
        }
    }
}

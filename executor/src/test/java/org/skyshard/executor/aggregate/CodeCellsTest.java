package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.DictionaryFunctions;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

class CodeCellsTest {
    private static final int ROW_COUNT = 3000;

    /** Its only column is the encoded column itself. */
    private record CodedBatch(DictionaryCodes codes, Selection selection, AtomicInteger evaluatedEntryCount)
            implements RowBatch, DictionaryFunctions.Source {
        @Override
        public int getRowCount() {
            return ROW_COUNT;
        }

        @Override
        public Selection getSelection() {
            return selection;
        }

        @Override
        public ColumnVector getColumn(int index) {
            throw new AssertionError("column " + index + " was evaluated for the rows");
        }

        @Override
        public DictionaryFunctions findDictionaryFunctions(List<Integer> columnIndexes, boolean requestsCodes) {
            return new DictionaryFunctions(codes, (entries, entryCount) -> {
                evaluatedEntryCount.addAndGet(entryCount);
                return List.of(Vectors.copyRange(entries, 0, entryCount));
            });
        }
    }

    /** Each batch has another dictionary, so its rows do not repay the insertion of its codes. */
    @Test
    void assignsTheSameGroupsAfterItStopsPacking() {
        Random random = new Random(1);
        CachedGroupTable table = new CachedGroupTable(List.of(DataType.BIGINT));
        CodeCells codeCells = new CodeCells(List.of(0), table, () -> {});
        int[] rows = IntStream.range(0, ROW_COUNT).toArray();
        List<Boolean> packedBatches = new ArrayList<>();
        for (int dictionary = 0; dictionary < 6; dictionary++) {
            long[] keys = random.longs(ROW_COUNT, 0, ROW_COUNT)
                    .map(key -> key << Integer.SIZE)
                    .toArray();
            int[] codes = random.ints(ROW_COUNT, 0, ROW_COUNT).toArray();
            RowBatch batch = new CodedBatch(
                    new DictionaryCodes(codes, new LongColumn(keys, null), ROW_COUNT),
                    new RowSelection().setRows(rows, ROW_COUNT, ROW_COUNT),
                    new AtomicInteger());
            try (ArrayLease lease = new ArrayLease()) {
                CodeCells.CodeBatch result = Objects.requireNonNull(codeCells.assignCells(batch, true, lease));
                int[] groupIds = result.cells().resolveGroupIds(lease);

                assertThat(((LongColumn) table.getKeyColumn(0, groupIds, ROW_COUNT)).values())
                        .startsWith(Arrays.stream(codes)
                                .mapToLong(code -> keys[code])
                                .toArray());
                packedBatches.add(result.packsSums());
            }
        }
        assertThat(packedBatches).startsWith(true).endsWith(false);
    }

    /** The keys are too sparse for a dense cache. They repeat within a dictionary and between dictionaries. */
    @ParameterizedTest
    @CsvSource({"100, true", "20000, false"})
    void evaluatesEachSelectedCodeOnceForEachDictionary(int entryCount, boolean expectsPacking) {
        Random random = new Random(entryCount);
        CachedGroupTable table = new CachedGroupTable(List.of(DataType.BIGINT));
        CodeCells codeCells = new CodeCells(List.of(0), table, () -> {});
        BitSet expectedKeys = new BitSet();
        for (int dictionary = 0; dictionary < 3; dictionary++) {
            long[] keys = random.longs(entryCount, 0, entryCount)
                    .map(key -> key << Integer.SIZE)
                    .toArray();
            ColumnVector entries = new LongColumn(keys, null);
            AtomicInteger evaluatedEntryCount = new AtomicInteger();
            BitSet selectedCodes = new BitSet();
            for (int divisor : new int[] {6, 3, 2}) {
                int[] codes = random.ints(ROW_COUNT, 0, entryCount).toArray();
                int[] rows = IntStream.range(0, ROW_COUNT)
                        .filter(row -> codes[row] % divisor == 0)
                        .toArray();
                RowBatch batch = new CodedBatch(
                        new DictionaryCodes(codes, entries, entryCount),
                        new RowSelection().setRows(rows, rows.length, ROW_COUNT),
                        evaluatedEntryCount);
                try (ArrayLease lease = new ArrayLease()) {
                    CodeCells.CodeBatch result = Objects.requireNonNull(codeCells.assignCells(batch, true, lease));
                    int[] groupIds = result.cells().resolveGroupIds(lease);

                    assertThat(result.packsSums()).isEqualTo(expectsPacking);
                    assertThat(((LongColumn) table.getKeyColumn(0, groupIds, rows.length)).values())
                            .startsWith(Arrays.stream(rows)
                                    .mapToLong(row -> keys[codes[row]])
                                    .toArray());
                }
                Arrays.stream(rows).forEach(row -> selectedCodes.set(codes[row]));
            }
            assertThat(evaluatedEntryCount).hasValue(selectedCodes.cardinality());
            selectedCodes.stream().forEach(code -> expectedKeys.set((int) (keys[code] >> Integer.SIZE)));
        }
        assertThat(table.getGroupCount()).isEqualTo(expectedKeys.cardinality());
    }
}

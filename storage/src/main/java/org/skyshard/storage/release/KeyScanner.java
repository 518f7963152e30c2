package org.skyshard.storage.release;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;

/** Finds the rows with some keys without an index: it tests the rows of the pages whose bounds include a value of each integer column. */
final class KeyScanner {
    private KeyScanner() {}

    /** See {@link ReplicatedTable#findRows}. */
    static RowRanges findRows(ParquetTable table, List<Integer> keyColumns, Batch keys) {
        PageDirectory directory = table.getDirectory();
        BitSet pages = new BitSet();
        pages.set(0, directory.getPageCount());
        for (int index = 0; index < keyColumns.size(); index++) {
            if (!(keys.getColumn(index) instanceof BytesColumn)) {
                prunePages(directory, keyColumns.get(index), sortValues(keys.getColumn(index), keys.rowCount()), pages);
            }
        }
        long[] sortedKeys = IdKeys.getKeys(keys.columns(), keys.rowCount());
        // One bit for the leading bits of each key rejects most rows without a search.
        int shift = Long.numberOfLeadingZeros(64L * (sortedKeys.length + 1));
        BitSet prefixes = new BitSet();
        Arrays.stream(sortedKeys).forEach(key -> prefixes.set((int) (key >>> shift)));
        List<ColumnReader> readers = keyColumns.stream().map(table::openColumn).toList();
        RowRanges rows = new RowRanges();
        pages.stream().forEach(page -> {
            int firstRow = directory.getFirstRow(page);
            int rowCount = directory.getFirstRow(page + 1) - firstRow;
            List<ColumnVector> values = readers.stream()
                    .map(reader -> reader.read(firstRow, rowCount))
                    .toList();
            for (int row = 0; row < rowCount; row++) {
                if (IdKeys.hasKey(values, row)) {
                    long key = IdKeys.getKey(values, row);
                    if (prefixes.get((int) (key >>> shift)) && Arrays.binarySearch(sortedKeys, key) >= 0) {
                        rows.addRange(firstRow + row, firstRow + row + 1);
                    }
                }
            }
        });
        return rows;
    }

    private static double[] sortValues(ColumnVector integers, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(integers::getObject)
                .filter(Objects::nonNull)
                .mapToDouble(value -> ((Number) value).doubleValue())
                .sorted()
                .toArray();
    }

    /** Bounds and values are rounded to double alike, which preserves their order. */
    private static void prunePages(PageDirectory directory, int column, double[] sortedValues, BitSet pages) {
        for (int page = pages.nextSetBit(0); page >= 0; page = pages.nextSetBit(page + 1)) {
            int position = Arrays.binarySearch(sortedValues, directory.getMinimum(column, page));
            int next = position >= 0 ? position : -position - 1;
            if (next == sortedValues.length || sortedValues[next] > directory.getMaximum(column, page)) {
                pages.clear(page);
            }
        }
    }
}

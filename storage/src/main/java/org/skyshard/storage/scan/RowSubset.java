package org.skyshard.storage.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/** Some of a table's rows, as a table of their own. An <em>index</em> is a row's position in that subset. Thread-safe. */
final class RowSubset {
    /** The first row of each run of consecutive rows. */
    private final int[] firstRows;
    /** The first index of each run, then the size of the subset. */
    private final int[] firstIndexes;

    RowSubset(BitSet rows) {
        IntArrayList runRows = new IntArrayList();
        IntArrayList runIndexes = IntArrayList.of(0);
        for (int first = rows.nextSetBit(0), end; first >= 0; first = rows.nextSetBit(end)) {
            end = rows.nextClearBit(first);
            runRows.add(first);
            runIndexes.add(runIndexes.topInt() + end - first);
        }
        firstRows = runRows.toIntArray();
        firstIndexes = runIndexes.toIntArray();
    }

    /** Returns, for each of {@code rows}, the number of the subset's rows that precede it. */
    int[] countPrecedingRows(int[] rows) {
        return Arrays.stream(rows)
                .map(row -> {
                    int run = findRun(firstRows, row);
                    return run < 0 ? 0 : Math.min(firstIndexes[run + 1], firstIndexes[run] + row - firstRows[run]);
                })
                .toArray();
    }

    /** Returns the table's rows that have these indexes. */
    BitSet findRows(BitSet indexes) {
        BitSet rows = new BitSet();
        for (int index = indexes.nextSetBit(0), run = 0; index >= 0; index = indexes.nextSetBit(index + 1)) {
            while (firstIndexes[run + 1] <= index) {
                run++;
            }
            rows.set(getRow(run, index));
        }
        return rows;
    }

    /** Returns a view that reads no other row of {@code table}. */
    TableData createView(TableData table) {
        return new TableData() {
            @Override
            public int getRowCount() {
                return firstIndexes[firstRows.length];
            }

            @Override
            public ColumnReader openColumn(int columnIndex) {
                return new SubsetReader(table.openColumn(columnIndex));
            }
        };
    }

    private int getRow(int run, int index) {
        return firstRows[run] + index - firstIndexes[run];
    }

    private static int findRun(int[] starts, int value) {
        int index = Arrays.binarySearch(starts, value);
        return index >= 0 ? index : -index - 2;
    }

    private final class SubsetReader implements ColumnReader {
        private final ColumnReader reader;

        SubsetReader(ColumnReader reader) {
            this.reader = reader;
        }

        @Override
        public ColumnVector read(int firstIndex, int rowCount) {
            if (rowCount == 0) {
                return reader.read(0, 0);
            }
            int endIndex = firstIndex + rowCount;
            ColumnBuilder builder = null;
            for (int run = findRun(firstIndexes, firstIndex), index = firstIndex; ; run++) {
                int count = Math.min(endIndex, firstIndexes[run + 1]) - index;
                ColumnVector values = reader.read(getRow(run, index), count);
                if (count == rowCount) {
                    return values;
                }
                builder = builder == null ? Vectors.createBuilder(values) : builder;
                builder.appendRange(values, 0, count);
                index += count;
                if (index == endIndex) {
                    return builder.build();
                }
            }
        }

        /** Counts the rows between the runs too, which only makes the result smaller. */
        @Override
        public int limitRowCount(int firstIndex, int rowCount) {
            int lastIndex = firstIndex + rowCount - 1;
            int firstRow = getRow(findRun(firstIndexes, firstIndex), firstIndex);
            int lastRow = getRow(findRun(firstIndexes, lastIndex), lastIndex);
            int endRow = firstRow + reader.limitRowCount(firstRow, lastRow + 1 - firstRow);
            return countPrecedingRows(new int[] {endRow})[0] - firstIndex;
        }
    }
}

package org.skyshard.ingest.unit;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.storage.release.IdKeys;

/**
 * Sums the hashes of the rows of each of a unit's splits, without generated IDs. The sum over a file identifies its rows, whatever its name, format,
 * read options and row order are. Manifests store those sums, so the hash is part of their format. For one thread.
 */
final class InputDigests {
    private static final long NULL_BITS = 0x7FF8_6A09_E667_F3BCL;

    private final UnitRequest unit;
    private final long[] digests;
    private int splitIndex;
    private long splitRowCount;

    InputDigests(UnitRequest unit) {
        this.unit = unit;
        digests = new long[unit.getSplitsCount()];
    }

    /** Adds the unit's next rows, which are from one split and have all columns of {@code table}. */
    void addRows(TableSchema table, Batch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        InputSplit split = unit.getSplits(splitIndex);
        int generatedColumn = ColumnNames.getNames(table.columns()).indexOf(split.getGeneratedIdColumn());
        long[] hashes = new long[rows.rowCount()];
        Arrays.fill(hashes, 1);
        for (int column = 0; column < rows.columns().size(); column++) {
            if (column != generatedColumn) {
                mixColumn(rows.getColumn(column), hashes);
            }
        }
        for (long hash : hashes) {
            digests[splitIndex] += IdKeys.getKey(hash);
        }
        splitRowCount += rows.rowCount();
        if (splitRowCount == split.getRowCount() && splitIndex + 1 < digests.length) {
            splitIndex++;
            splitRowCount = 0;
        }
    }

    List<Long> getSplitDigests() {
        return Longs.asList(digests);
    }

    private static void mixColumn(ColumnVector column, long[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = IdKeys.getKey(hashes[row]);
        }
        switch (column) {
            case DoubleColumn(double[] values) -> {
                for (int row = 0; row < hashes.length; row++) {
                    hashes[row] += Double.doubleToLongBits(values[row]);
                }
            }
            case FloatColumn(float[] values) -> {
                for (int row = 0; row < hashes.length; row++) {
                    hashes[row] += Float.floatToIntBits(values[row]);
                }
            }
            case LongColumn longs -> {
                for (int row = 0; row < hashes.length; row++) {
                    hashes[row] += longs.isNull(row) ? NULL_BITS : longs.values()[row];
                }
            }
            case IntColumn integers -> {
                for (int row = 0; row < hashes.length; row++) {
                    hashes[row] += integers.isNull(row) ? NULL_BITS : integers.values()[row];
                }
            }
            case BooleanColumn _, DecimalColumn _, BytesColumn _ -> {
                for (int row = 0; row < hashes.length; row++) {
                    hashes[row] += column.isNull(row) ? NULL_BITS : hashValue(column, row);
                }
            }
        }
    }

    private static long hashValue(ColumnVector column, int row) {
        if (column instanceof BytesColumn) {
            return IdKeys.getKey(column, row);
        }
        if (column instanceof DecimalColumn decimals) {
            return IdKeys.getKey(decimals.high()[row]) + decimals.low()[row];
        }
        return ((BooleanColumn) column).values()[row >>> 6] >>> row & 1;
    }
}

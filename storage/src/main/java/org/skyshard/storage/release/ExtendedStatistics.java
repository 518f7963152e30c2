package org.skyshard.storage.release;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.skyshard.storage.proto.ColumnEntry;
import org.skyshard.storage.proto.ColumnSummary;
import org.skyshard.storage.proto.TableEntry;

/**
 * Derives the statistics of a table that keeps files of its base from the base's and those of the new files, which may repeat rows
 * of the base. Row counts, NULL counts and ranges stay exact, since plans rely on them. Not thread-safe.
 */
public final class ExtendedStatistics {
    private final TableEntry base;
    private final long[] addedNullCounts;
    private final IntUnaryOperator findBaseChunk;
    private final BitSet keptChunks = new BitSet();

    /** {@code addedNullCounts} has each column's NULLs in the rows that the base lacks. */
    public ExtendedStatistics(TableEntry base, long[] addedNullCounts, IntUnaryOperator findBaseChunk) {
        this.base = base;
        this.addedNullCounts = addedNullCounts;
        this.findBaseChunk = findBaseChunk;
    }

    void addKeptChunk(int chunk) {
        keptChunks.set(chunk);
    }

    List<Integer> listRangedColumns() {
        return IntStream.range(0, base.getColumnsCount())
                .filter(column -> base.getColumns(column).getChunkRangesCount() > 0)
                .boxed()
                .toList();
    }

    /** {@code table} has the statistics of the new files, with chunk ranges for {@link #listRangedColumns}. */
    void addKeptRows(TableEntry.Builder table, long keptRowCount) {
        table.setRowCount(table.getRowCount() + keptRowCount);
        for (int index = 0; index < table.getColumnsCount(); index++) {
            ColumnEntry.Builder column = table.getColumnsBuilder(index);
            ColumnSummary old = base.getColumns(index).getSummary();
            ColumnSummary.Builder summary = column.getSummaryBuilder();
            summary.setNullCount(old.getNullCount() + addedNullCounts[index])
                    .setMinimum(Math.min(old.getMinimum(), summary.getMinimum()))
                    .setMaximum(Math.max(old.getMaximum(), summary.getMaximum()))
                    .setByteCount(summary.getByteCount()
                            + Math.round((double) old.getByteCount() * keptRowCount / base.getRowCount()));
            summary.setDistinctCount(estimateDistinctCount(old, summary, table.getRowCount()));
            if (column.getChunkRangesCount() > 0) {
                addKeptRanges(base.getColumns(index), column);
            }
        }
    }

    /** Assumes that mostly distinct values grow with the rows, and others with their range, as times and serial numbers do. */
    private long estimateDistinctCount(ColumnSummary old, ColumnSummary.Builder summary, long rowCount) {
        long oldValueCount = base.getRowCount() - old.getNullCount();
        double rowGrowth = (double) rowCount / base.getRowCount();
        double rangeGrowth = (summary.getMaximum() - summary.getMinimum()) / (old.getMaximum() - old.getMinimum());
        if (rowCount - summary.getNullCount() > 2 * oldValueCount) {
            return Math.max(1, summary.getDistinctCount());
        }
        double growth = old.getDistinctCount() > oldValueCount / 2
                ? rowGrowth
                : rangeGrowth > 1 ? Math.min(rangeGrowth, rowGrowth) : 1;
        return Math.round(old.getDistinctCount() * growth);
    }

    private void addKeptRanges(ColumnEntry old, ColumnEntry.Builder column) {
        keptChunks.stream().forEach(chunk -> {
            int oldIndex = 2 * findBaseChunk.applyAsInt(chunk);
            column.setChunkRanges(2 * chunk, Math.min(column.getChunkRanges(2 * chunk), old.getChunkRanges(oldIndex)));
            column.setChunkRanges(
                    2 * chunk + 1, Math.max(column.getChunkRanges(2 * chunk + 1), old.getChunkRanges(oldIndex + 1)));
        });
    }
}

package org.skyshard.executor.window;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.Segments;
import org.skyshard.plan.WindowCall;

/** The window functions that depend only on a row's position among its partition and its peers. */
final class RankFunctions {
    private RankFunctions() {}

    /** Evaluates ROW_NUMBER or NTILE, and returns a column indexed by batch row. */
    static ColumnVector computeNumbers(WindowCall call, OrderedRows ordered) {
        long[] results = new long[ordered.getBatch().getRowCount()];
        int[] rows = ordered.getRows();
        int[] offsets = ordered.getPartitions().offsets();
        boolean tiled = call.getKind() == WindowCall.Kind.NTILE;
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            int start = offsets[partition];
            int size = offsets[partition + 1] - start;
            for (int i = 0; i < size; i++) {
                results[rows[start + i]] = tiled ? computeTile(i, size, call.getConstant()) : i + 1;
            }
        }
        return new LongColumn(results, null);
    }

    /** Evaluates RANK, DENSE_RANK, PERCENT_RANK or CUME_DIST, and returns a column indexed by batch row. */
    static ColumnVector computeRanks(WindowCall call, OrderedRows ordered) {
        Segments peers = ordered.getPeerGroups();
        int[] partitionOffsets = ordered.getPartitions().offsets();
        long[] ranks = new long[peers.count()];
        double[] fractions = new double[peers.count()];
        for (int group = 0, partition = 0, firstGroup = 0; group < peers.count(); group++) {
            if (peers.offsets()[group] == partitionOffsets[partition + 1]) {
                partition++;
                firstGroup = group;
            }
            int start = partitionOffsets[partition];
            double size = partitionOffsets[partition + 1] - start;
            int precedingCount = peers.offsets()[group] - start;
            switch (call.getKind()) {
                case RANK -> ranks[group] = precedingCount + 1L;
                case DENSE_RANK -> ranks[group] = group + 1L - firstGroup;
                case PERCENT_RANK -> fractions[group] = precedingCount / Math.max(1, size - 1);
                default -> fractions[group] = (peers.offsets()[group + 1] - start) / size;
            }
        }
        boolean integral = call.getKind() == WindowCall.Kind.RANK || call.getKind() == WindowCall.Kind.DENSE_RANK;
        return ordered.scatterValues(
                integral ? new LongColumn(ranks, null) : new DoubleColumn(fractions), peers.computeSegmentIndexes());
    }

    /** Returns the tile, from 1, of the row at {@code index}. The first tiles have one row more than the others. */
    static long computeTile(long index, long rowCount, long tileCount) {
        long smallSize = rowCount / tileCount;
        long largeCount = rowCount % tileCount;
        long largeRowCount = largeCount * (smallSize + 1);
        return 1 + (index < largeRowCount ? index / (smallSize + 1) : (index - largeCount) / smallSize);
    }
}

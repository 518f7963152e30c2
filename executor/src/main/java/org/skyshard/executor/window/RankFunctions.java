package org.skyshard.executor.window;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.plan.WindowCall;

/** The window functions that depend only on a row's position among its partition and its peers. */
final class RankFunctions {
    private RankFunctions() {}

    /** Evaluates ROW_NUMBER or NTILE, and returns a column indexed by batch row. */
    static ColumnVector computeNumbers(WindowCall call, OrderedRows ordered) {
        long[] results = ordered.getLease().takeLongs(ordered.getBatch().getRowCount());
        int[] rows = ordered.getRows();
        int[] offsets = ordered.getPartitions().offsets();
        boolean tiled = call.getKind() == WindowCall.Kind.NTILE;
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            int start = offsets[partition];
            int size = offsets[partition + 1] - start;
            long firstIndex = ordered.getExcerpt(partition).firstIndex();
            long rowCount = ordered.getExcerpt(partition).partitionRowCount();
            for (int i = 0; i < size; i++) {
                long index = firstIndex + i;
                results[rows[start + i]] = tiled ? computeTile(index, rowCount, call.getConstant()) : index + 1;
            }
        }
        return new LongColumn(results, null);
    }

    /** Evaluates RANK, DENSE_RANK, PERCENT_RANK or CUME_DIST, and returns a column indexed by batch row. */
    static ColumnVector computeRanks(WindowCall call, OrderedRows ordered) {
        WindowCall.Kind kind = call.getKind();
        boolean integral = kind == WindowCall.Kind.RANK || kind == WindowCall.Kind.DENSE_RANK;
        Segments peers = ordered.getPeerGroups();
        int[] peerOffsets = peers.offsets();
        int[] partitionOffsets = ordered.getPartitions().offsets();
        long[] ranks = new long[integral ? peers.count() : 0];
        double[] fractions = new double[integral ? 0 : peers.count()];
        for (int partition = 0, group = 0; partition < ordered.getPartitions().count(); partition++) {
            PartitionExcerpt excerpt = ordered.getExcerpt(partition);
            long indexShift = excerpt.firstIndex() - partitionOffsets[partition];
            double rowCount = (double) excerpt.partitionRowCount();
            long peerStart = excerpt.firstPeerStart();
            for (long denseRank = excerpt.firstPeerGroup() + 1;
                    peerOffsets[group] < partitionOffsets[partition + 1];
                    denseRank++) {
                long peerEnd = peerOffsets[group + 1] + indexShift;
                if (integral) {
                    ranks[group] = kind == WindowCall.Kind.RANK ? peerStart + 1 : denseRank;
                } else {
                    fractions[group] = kind == WindowCall.Kind.CUME_DIST
                            ? peerEnd / rowCount
                            : peerStart / Math.max(1, rowCount - 1);
                }
                peerStart = peerEnd;
                group++;
            }
        }
        return ordered.scatterValues(
                integral ? new LongColumn(ranks, null) : new DoubleColumn(fractions), peers.computeSegmentIndexes());
    }

    /** Returns the tile, from 1, of the row at {@code index}. The first tiles have one row more than the others. */
    private static long computeTile(long index, long rowCount, long tileCount) {
        long smallSize = rowCount / tileCount;
        long largeCount = rowCount % tileCount;
        long largeRowCount = largeCount * (smallSize + 1);
        return 1 + (index < largeRowCount ? index / (smallSize + 1) : (index - largeCount) / smallSize);
    }
}

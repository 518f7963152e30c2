package org.skyshard.executor.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.neighbor.PositionTree;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.NearestRows;

/** The right rows of a join without keys, of which each left row needs only its nearest matches. */
final class NearestTable implements JoinTable {
    private final NearestRows nearest;
    private final Batch rows;
    private final PositionTree tree;

    NearestTable(NearestRows nearest, Batch rows) {
        this.nearest = nearest;
        this.rows = rows;
        tree = new PositionTree(
                ((DoubleColumn) rows.getColumn(nearest.getRightRa())).values(),
                ((DoubleColumn) rows.getColumn(nearest.getRightDec())).values(),
                rows.rowCount());
    }

    @Override
    public ColumnVector getColumn(int index) {
        return rows.getColumn(index);
    }

    @Override
    public PairFinder createFinder() {
        return new Finder();
    }

    private final class Finder implements PairFinder {
        private final IntArrayList candidates = new IntArrayList();

        @Override
        public void findPairs(RowBatch left, PairEmitter emitter) {
            double[] ra = ((DoubleColumn) left.getColumn(nearest.getLeftRa())).values();
            double[] dec = ((DoubleColumn) left.getColumn(nearest.getLeftDec())).values();
            int[] leftRows = left.getSelection().getRows();
            for (int position = 0; position < left.getSelection().getCount(); position++) {
                int row = leftRows[position];
                if (findCandidates(row, ra[row], dec[row], emitter)) {
                    emitter.addMatches(row, candidates.elements(), 0, candidates.size());
                } else {
                    emitter.addMatches(row, null, 0, rows.rowCount());
                }
            }
        }

        /** Widens the search until enough rows meet the join's condition, which often excludes just the left row itself. */
        private boolean findCandidates(int leftRow, double ra, double dec, PairEmitter emitter) {
            for (int count = nearest.getCount() + 1; tree.findNearest(ra, dec, count, candidates); count *= 4) {
                if (emitter.countMatches(leftRow, candidates.elements(), count) >= nearest.getCount()) {
                    return true;
                }
            }
            return false;
        }
    }
}

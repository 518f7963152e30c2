package org.skyshard.executor.join;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.neighbor.Candidates;
import org.skyshard.executor.neighbor.GridSearch;
import org.skyshard.executor.neighbor.NeighborIndex;
import org.skyshard.executor.neighbor.PositionGrid;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.NeighborJoin;

/**
 * The right rows of a neighbor join that have their own radii. Rows of similar radius share an index, so a few large circles do not
 * widen the search among the others.
 */
final class CircleTable implements JoinTable {
    /** All smaller radii form one class. */
    private static final double MINIMUM_CLASS_DEGREES = 1e-3;

    private record RadiusClass(NeighborIndex index, double maximumRadius) {}

    private final NeighborJoin join;
    private final Batch rows;
    private final List<RadiusClass> classes = new ArrayList<>();

    CircleTable(NeighborJoin join, Batch rows) {
        this.join = join;
        this.rows = rows;
        double[] ra = ((DoubleColumn) rows.getColumn(join.getRightRa())).values();
        double[] dec = ((DoubleColumn) rows.getColumn(join.getRightDec())).values();
        double[] radii = ((DoubleColumn) rows.getColumn(join.getRightRadius())).values();
        Map<Integer, BitSet> rowsByClass = new TreeMap<>();
        for (int row = 0; row < rows.rowCount(); row++) {
            if (!Double.isNaN(radii[row])) {
                // The radii of a class are within a factor of 4.
                rowsByClass
                        .computeIfAbsent(
                                Math.getExponent(Math.clamp(radii[row], MINIMUM_CLASS_DEGREES, 180)) >> 1,
                                _ -> new BitSet())
                        .set(row);
            }
        }
        for (BitSet members : rowsByClass.values()) {
            long[] bitmap = Arrays.copyOf(members.toLongArray(), Bitmaps.getWordCount(rows.rowCount()));
            classes.add(new RadiusClass(
                    new NeighborIndex(ra, dec, rows.rowCount(), bitmap),
                    members.stream().mapToDouble(row -> radii[row]).max().orElseThrow()));
        }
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
        private final ExpressionEvaluator radiusEvaluator = new ExpressionEvaluator(join.getLeftRadius());
        private final GridSearch search = new GridSearch();
        private final @Nullable PositionGrid[] grids = new PositionGrid[classes.size()];
        private int[] rightRows = {};

        @Override
        public void findPairs(RowBatch left, PairEmitter emitter) {
            double[] ra = ((DoubleColumn) left.getColumn(join.getLeftRa())).values();
            double[] dec = ((DoubleColumn) left.getColumn(join.getLeftDec())).values();
            double[] radii = ((DoubleColumn) radiusEvaluator.evaluate(left)).values();
            int[] leftRows = left.getSelection().getRows();
            int leftCount = left.getSelection().getCount();
            for (int position = 0; position < leftCount; position++) {
                int row = leftRows[position];
                int matchCount = findCandidates(ra[row], dec[row], radii[row]);
                emitter.addMatches(row, rightRows, 0, matchCount);
            }
        }

        /** Leaves the candidates at the start of {@link #rightRows}, and returns their count. */
        private int findCandidates(double ra, double dec, double leftRadius) {
            Candidates candidates = search.candidates;
            candidates.count = 0;
            for (int classIndex = 0; classIndex < grids.length; classIndex++) {
                NeighborIndex index = classes.get(classIndex).index();
                double radius = Math.min(leftRadius + classes.get(classIndex).maximumRadius(), 180);
                if (radius >= 0) {
                    PositionGrid grid = grids[classIndex];
                    if (grid == null || !NeighborIndex.isSuitable(grid, radius)) {
                        grid = index.getGrid(radius);
                        grids[classIndex] = grid;
                    }
                    index.addCandidates(grid, ra, dec, radius, search);
                }
            }
            rightRows = Ints.ensureCapacity(rightRows, candidates.count, candidates.count / 4);
            for (int candidate = 0; candidate < candidates.count; candidate++) {
                rightRows[candidate] = (int) candidates.values[candidate];
            }
            return candidates.count;
        }
    }
}

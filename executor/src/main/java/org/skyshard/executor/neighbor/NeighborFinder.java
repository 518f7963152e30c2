package org.skyshard.executor.neighbor;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.join.JoinTable;
import org.skyshard.executor.join.PairEmitter;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Literal;
import org.skyshard.plan.NeighborJoin;

/** Finds exactly the pairs for which {@link Sphere#getDistance} is within a join's radius. For one thread. */
final class NeighborFinder implements JoinTable.PairFinder {
    /** The cost of starting a search, and of each pair that it finds, in units of filtering one shared pair. */
    private static final double SEARCH_COST = 30;

    private static final double FOUND_PAIR_COST = 5;
    private static final double MAXIMUM_SHARED_PAIRS_PER_ROW = 48;

    private final NeighborJoin join;
    private final NeighborIndex index;
    private final long @Nullable [] selectedRightRows;
    private final @Nullable ExpressionEvaluator radiusEvaluator;
    /** NaN if the radius is NULL or varies. */
    private final double constantRadius;

    private final Candidates candidates = new Candidates();
    private @Nullable PositionGrid grid;
    private int[] keptLeftRows = {};
    private int[] keptRightRows = {};

    NeighborFinder(NeighborJoin join, NeighborIndex index, long @Nullable [] selectedRightRows) {
        this.join = join;
        this.index = index;
        this.selectedRightRows = selectedRightRows;
        Literal literal = join.getRadius().getLiteral();
        radiusEvaluator = join.getRadius().hasLiteral() ? null : new ExpressionEvaluator(join.getRadius());
        constantRadius = literal.hasDoubleValue() ? literal.getDoubleValue() : Double.NaN;
        if (constantRadius >= 0) {
            index.registerJoin(join, Math.min(constantRadius, 180));
        }
    }

    @Override
    public void findPairs(RowBatch left, PairEmitter emitter) {
        double[] ra = ((DoubleColumn) left.getColumn(join.getLeftRa())).values();
        double[] dec = ((DoubleColumn) left.getColumn(join.getLeftDec())).values();
        BatchCandidates shared = findSharedCandidates(left, ra, dec);
        if (shared != null) {
            filterSharedCandidates(shared, left.getSelection().getBitmap(), ra, dec, emitter);
            return;
        }
        double[] radii = radiusEvaluator == null ? null : ((DoubleColumn) radiusEvaluator.evaluate(left)).values();
        int[] rows = left.getSelection().getRows();
        int count = left.getSelection().getCount();
        for (int position = 0; position < count; position++) {
            int row = rows[position];
            double radius = radii == null ? constantRadius : radii[row];
            if (radius >= 0) {
                int matchCount = findMatches(ra[row], dec[row], radius);
                emitter.addMatches(row, candidates.rows, 0, matchCount);
            }
        }
    }

    /** Leaves the matching right rows at the start of {@link #candidates}, and returns their count. */
    private int findMatches(double ra, double dec, double radius) {
        double searchRadius = Math.min(radius, 180);
        candidates.count = 0;
        index.addCandidates(getGrid(searchRadius), ra, dec, searchRadius, candidates);
        double acceptanceLimit = Candidates.getAcceptanceLimit(radius);
        int[] rows = candidates.rows;
        int matchCount = 0;
        for (int candidate = 0; candidate < candidates.count; candidate++) {
            int row = rows[candidate];
            if (candidates.squaredDistances[candidate] < acceptanceLimit || isWithinRadius(ra, dec, row, radius)) {
                rows[matchCount] = row;
                matchCount += getRightSelectionBit(row);
            }
        }
        return matchCount;
    }

    private PositionGrid getGrid(double radius) {
        if (grid == null || !NeighborIndex.isSuitable(grid, radius)) {
            grid = index.getGrid(radius);
        }
        return grid;
    }

    private boolean isWithinRadius(double ra, double dec, int rightRow, double radius) {
        double distance = index.getDistance(ra, dec, rightRow);
        return join.getInclusive() ? distance <= radius : distance < radius;
    }

    private int getRightSelectionBit(int row) {
        return selectedRightRows == null ? 1 : (int) (selectedRightRows[row >>> 6] >>> row) & 1;
    }

    /** Returns the batch's shared pairs, or null if searching around the selected rows is likely to cost less. */
    private @Nullable BatchCandidates findSharedCandidates(RowBatch left, double[] ra, double[] dec) {
        Object raKey = left.getColumnKey(join.getLeftRa());
        Object decKey = left.getColumnKey(join.getLeftDec());
        if (!(constantRadius >= 0 && constantRadius <= 180)
                || index.getJoinCount() < 2
                || raKey == null
                || decKey == null
                || !left.isFullyDefined(join.getLeftRa())
                || !left.isFullyDefined(join.getLeftDec())) {
            return null;
        }
        BatchCandidates shared = left.getShared(
                new BatchCandidates.Key(index, raKey, decKey), BatchCandidates.class, BatchCandidates::new);
        PositionGrid ownGrid = getGrid(constantRadius);
        double pairsPerSquareDegree =
                Math.PI * ownGrid.getCrowding() / (ownGrid.getCellDegrees() * ownGrid.getCellDegrees());
        double ownCost = left.getSelection().getCount() * estimateSearchCost(pairsPerSquareDegree, constantRadius);
        if (shared.coversRadius(constantRadius)) {
            return shared.right.count < ownCost ? shared : null;
        }
        double radius =
                Math.min(index.getLargestRadius(), Math.sqrt(MAXIMUM_SHARED_PAIRS_PER_ROW / pairsPerSquareDegree));
        boolean worthwhile = radius >= constantRadius
                && left.getRowCount() * estimateSearchCost(pairsPerSquareDegree, radius)
                        < ownCost * index.getJoinCount();
        return worthwhile && shared.findPairs(index, ra, dec, left.getRowCount(), radius) ? shared : null;
    }

    private static double estimateSearchCost(double pairsPerSquareDegree, double radius) {
        return SEARCH_COST + FOUND_PAIR_COST * pairsPerSquareDegree * radius * radius;
    }

    private void filterSharedCandidates(
            BatchCandidates shared, long[] selectedLeftRows, double[] ra, double[] dec, PairEmitter emitter) {
        int pairCount = shared.right.count;
        if (keptLeftRows.length < pairCount) {
            keptLeftRows = new int[pairCount + pairCount / 4];
            keptRightRows = new int[keptLeftRows.length];
        }
        double acceptanceLimit = Candidates.getAcceptanceLimit(constantRadius);
        double rejectionLimit = Candidates.getRejectionLimit(constantRadius);
        int keptCount = 0;
        for (int pair = 0; pair < pairCount; pair++) {
            int leftRow = shared.leftRows[pair];
            int rightRow = shared.right.rows[pair];
            double squaredDistance = shared.right.squaredDistances[pair];
            int accepted = (int) (Double.doubleToRawLongBits(squaredDistance - acceptanceLimit) >>> 63);
            int possible = (int) (Double.doubleToRawLongBits(squaredDistance - rejectionLimit) >>> 63);
            if (accepted != possible && isWithinRadius(ra[leftRow], dec[leftRow], rightRow, constantRadius)) {
                accepted = 1;
            }
            keptLeftRows[keptCount] = leftRow;
            keptRightRows[keptCount] = rightRow;
            keptCount +=
                    accepted & (int) (selectedLeftRows[leftRow >>> 6] >>> leftRow) & getRightSelectionBit(rightRow);
        }
        emitter.addPairs(keptLeftRows, keptRightRows, keptCount);
    }
}

package org.skyshard.executor.join;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.neighbor.BatchCandidates;
import org.skyshard.executor.neighbor.Candidates;
import org.skyshard.executor.neighbor.GridSearch;
import org.skyshard.executor.neighbor.NeighborIndex;
import org.skyshard.executor.neighbor.PositionGrid;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Literal;
import org.skyshard.plan.NeighborJoin;

/** Finds exactly the pairs for which {@link Sphere#getDistance} is within a join's radius. For one thread. */
final class NeighborFinder implements JoinTable.PairFinder {
    /** The cost of starting a search, and of each pair that it finds, in units of filtering one shared pair. */
    private static final double SEARCH_COST = 40;

    private static final double FOUND_PAIR_COST = 3;
    /** With more, storing and rereading the pairs costs as much as searching again (journal/neighbor-joins.md). */
    private static final double MAXIMUM_SHARED_PAIRS_PER_ROW = 8;

    private final NeighborJoin join;
    private final NeighborIndex index;
    private final JoinRegistry registry;
    private final long @Nullable [] selectedRightRows;
    private final @Nullable ExpressionEvaluator radiusEvaluator;
    /** NaN if the radius is NULL or varies. */
    private final double constantRadius;

    private final GridSearch search = new GridSearch();
    private @Nullable PositionGrid grid;
    private int[] keptLeftRows = {};
    private int[] keptRightRows = {};

    NeighborFinder(NeighborJoin join, NeighborIndex index, long @Nullable [] selectedRightRows, JoinRegistry registry) {
        this.registry = registry;
        this.join = join;
        this.index = index;
        this.selectedRightRows = selectedRightRows;
        Literal literal = join.getRadius().getLiteral();
        radiusEvaluator = join.getRadius().hasLiteral() ? null : new ExpressionEvaluator(join.getRadius());
        constantRadius = literal.hasDoubleValue() ? literal.getDoubleValue() : Double.NaN;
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
                emitter.addMatches(row, keptRightRows, 0, matchCount);
            }
        }
    }

    /** Leaves the matching right rows at the start of {@link #keptRightRows}, and returns their count. */
    private int findMatches(double ra, double dec, double radius) {
        double searchRadius = Math.min(radius, 180);
        Candidates candidates = search.candidates;
        candidates.count = 0;
        index.addCandidates(getGrid(searchRadius), ra, dec, searchRadius, search);
        reserveKeptRows(candidates.count);
        long acceptanceLimit = Candidates.getAcceptanceLimit(radius);
        int[] rows = keptRightRows;
        int matchCount = 0;
        for (int candidate = 0; candidate < candidates.count; candidate++) {
            int row = (int) candidates.values[candidate];
            if (candidates.values[candidate] < acceptanceLimit || isWithinRadius(ra, dec, row, radius)) {
                rows[matchCount] = row;
                matchCount += getRightSelectionBit(row);
            }
        }
        return matchCount;
    }

    private void reserveKeptRows(int count) {
        if (keptLeftRows.length < count) {
            keptLeftRows = new int[count + count / 4];
            keptRightRows = new int[keptLeftRows.length];
        }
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
        JoinRegistry.Demand demand = registry.getExpected();
        Object raKey = left.getColumnKey(join.getLeftRa());
        Object decKey = left.getColumnKey(join.getLeftDec());
        if (!(constantRadius >= 0 && constantRadius <= 180)
                || demand.joinCount() < 2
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
                Math.min(demand.largestRadius(), Math.sqrt(MAXIMUM_SHARED_PAIRS_PER_ROW / pairsPerSquareDegree));
        boolean worthwhile = radius >= constantRadius
                && left.getRowCount() * estimateSearchCost(pairsPerSquareDegree, radius) < ownCost * demand.joinCount();
        return worthwhile && shared.findPairs(index, ra, dec, left.getRowCount(), radius) ? shared : null;
    }

    private static double estimateSearchCost(double pairsPerSquareDegree, double radius) {
        return SEARCH_COST + FOUND_PAIR_COST * pairsPerSquareDegree * radius * radius;
    }

    private void filterSharedCandidates(
            BatchCandidates shared, long[] selectedLeftRows, double[] ra, double[] dec, PairEmitter emitter) {
        reserveKeptRows(shared.right.count);
        long[] values = shared.right.values;
        int[] leftRows = shared.leftRows;
        int[] keptLeft = keptLeftRows;
        int[] keptRight = keptRightRows;
        int pairCount = selectPairs(shared, selectedLeftRows, Candidates.getRejectionLimit(constantRadius), keptLeft);
        long acceptanceLimit = Candidates.getAcceptanceLimit(constantRadius);
        int keptCount = 0;
        for (int position = 0; position < pairCount; position++) {
            int pair = keptLeft[position];
            int leftRow = leftRows[pair];
            int rightRow = (int) values[pair];
            if (values[pair] < acceptanceLimit || isWithinRadius(ra[leftRow], dec[leftRow], rightRow, constantRadius)) {
                keptLeft[keptCount] = leftRow;
                keptRight[keptCount] = rightRow;
                keptCount += getRightSelectionBit(rightRow);
            }
        }
        emitter.addPairs(keptLeft, keptRight, keptCount);
    }

    /** Writes the indexes of the pairs that have a selected left row and are below the limit, and returns their count. */
    private static int selectPairs(BatchCandidates shared, long[] selectedLeftRows, long limit, int[] indexes) {
        long[] values = shared.right.values;
        int[] leftRows = shared.leftRows;
        int pairCount = shared.right.count;
        int count = 0;
        for (int pair = 0; pair < pairCount; pair++) {
            indexes[count] = pair;
            count += (int) ((values[pair] - limit) >>> 63 & selectedLeftRows[leftRows[pair] >>> 6] >>> leftRows[pair]);
        }
        return count;
    }
}

package org.skyshard.common.sky;

import org.skyshard.common.Preemption;
import org.skyshard.common.sky.SkyRegion.Relation;

/** Compares two sets of positions by subdividing the HEALPix cells that both may touch. */
public final class CellSearch {
    /** How the cells relate to a set of positions. CONTAINED is a guarantee too. */
    @FunctionalInterface
    public interface CellTest {
        Relation relateCell(int order, long cell);

        default CellTest createComplement() {
            return (order, cell) -> switch (relateCell(order, cell)) {
                case DISJOINT -> Relation.CONTAINED;
                case UNDECIDED -> Relation.UNDECIDED;
                case CONTAINED -> Relation.DISJOINT;
            };
        }
    }

    private CellSearch() {}

    /** Returns true if both sets may touch one cell of {@code finestOrder}. {@code first} should be the cheaper test. */
    public static boolean mayIntersect(CellTest first, CellTest second, int finestOrder) {
        for (int cell = 0; cell < Healpix.BASE_CELL_COUNT; cell++) {
            if (searchCell(first, second, finestOrder, 0, cell)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false only if {@code cone} has no position of {@code test}. The search ends at cells of half the cone's radius. */
    static boolean mayIntersect(CellTest test, Cone cone) {
        int finestOrder =
                Math.clamp(Math.getExponent(Healpix.getCellRadius(0) / cone.radius()) + 2L, 0, Healpix.MAX_ORDER);
        if (Double.isFinite(cone.ra()) && Math.abs(cone.dec()) <= 90) {
            // Starts at the smallest cell that is known to enclose the cone.
            long index = Healpix.getIndex(Healpix.MAX_ORDER, cone.ra(), cone.dec());
            double extent = Math.max(cone.radius(), Sphere.getRaHalfWidth(cone.dec(), cone.radius()));
            for (int order = finestOrder; order >= 0; order--) {
                if (Healpix.getEdgeMargin(order, index) > extent) {
                    return searchCell(
                            test, cone::relateCell, finestOrder, order, index >>> 2 * (Healpix.MAX_ORDER - order));
                }
            }
        }
        return mayIntersect(test, cone::relateCell, finestOrder);
    }

    private static boolean searchCell(CellTest first, CellTest second, int finestOrder, int order, long cell) {
        Relation firstRelation = first.relateCell(order, cell);
        Relation secondRelation = firstRelation == Relation.DISJOINT ? firstRelation : second.relateCell(order, cell);
        if (secondRelation == Relation.DISJOINT) {
            return false;
        }
        if (order == finestOrder || (firstRelation == Relation.CONTAINED && secondRelation == Relation.CONTAINED)) {
            return true;
        }
        Preemption.checkInterrupt();
        for (int child = 0; child < 4; child++) {
            if (searchCell(first, second, finestOrder, order + 1, 4 * cell + child)) {
                return true;
            }
        }
        return false;
    }
}

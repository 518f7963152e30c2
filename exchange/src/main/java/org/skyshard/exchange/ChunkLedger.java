package org.skyshard.exchange;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides which partial results count, so that each planned unit of work (a chunk, a partition or an input file)
 * contributes exactly once however often it runs. Not thread-safe.
 *
 * @param <P> a partial result, or a reference to one
 */
public final class ChunkLedger<P> {
    private final RoaringBitmap plannedUnits;
    private final RoaringBitmap acceptedUnits = new RoaringBitmap();

    /** By their least unit. */
    private final Map<Integer, P> partials = new LinkedHashMap<>();

    public ChunkLedger(RoaringBitmap plannedUnits) {
        this.plannedUnits = plannedUnits.clone();
    }

    /** Accepts the partial if its units are all planned and none is accepted yet; otherwise rejects it whole. */
    public boolean accept(RoaringBitmap units, P partial) {
        if (units.isEmpty() || !plannedUnits.contains(units) || RoaringBitmap.intersects(acceptedUnits, units)) {
            return false;
        }
        UnitSets.addUnits(acceptedUnits, units);
        partials.put(units.first(), partial);
        return true;
    }

    /** Removes the partial that was accepted with exactly these units. */
    public void remove(RoaringBitmap units) {
        Objects.requireNonNull(partials.remove(units.first()));
        acceptedUnits.andNot(units);
    }

    public boolean isComplete() {
        return getAcceptedCount() == getPlannedCount();
    }

    public int getPlannedCount() {
        return plannedUnits.getCardinality();
    }

    public int getAcceptedCount() {
        return acceptedUnits.getCardinality();
    }

    public RoaringBitmap getAcceptedUnits() {
        return acceptedUnits.clone();
    }

    public RoaringBitmap getMissingUnits() {
        return RoaringBitmap.andNot(plannedUnits, acceptedUnits);
    }

    /** Returns the accepted partials in the order of their acceptance. */
    public List<P> getPartials() {
        return List.copyOf(partials.values());
    }
}

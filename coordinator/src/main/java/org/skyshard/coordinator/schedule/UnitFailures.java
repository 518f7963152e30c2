package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Where the units of one stage have failed, and how often. */
final class UnitFailures {
    /** A unit that is lost with this many nodes is taken to be the cause. */
    static final int MAXIMUM_LOSS_COUNT = 8;

    /** After this many losses a unit runs in isolation, so that a query that crashes nodes adds no further loss to others. */
    private static final int ISOLATION_LOSS_COUNT = 2;

    private final Map<String, RoaringBitmap> excludedUnits = new HashMap<>();
    private final Map<String, RoaringBitmap> avoidedUnits = new HashMap<>();
    private final List<RoaringBitmap> unitsByLossCount = new ArrayList<>();
    private final RoaringBitmap isolatedUnits = new RoaringBitmap();

    private final Set<String> erroneousNodeIds = new HashSet<>();

    /** The latest exclusion is the last entry. */
    private final SequencedMap<String, SkyshardException> causesByNode = new LinkedHashMap<>();

    /** Records that the node cannot run the units: its replica is corrupt or its disk is full. */
    void exclude(String nodeId, RoaringBitmap units, SkyshardException cause) {
        excludedUnits.computeIfAbsent(nodeId, _ -> new RoaringBitmap()).or(units);
        causesByNode.putLast(nodeId, cause);
    }

    boolean isExcluded(String nodeId, int unit) {
        RoaringBitmap units = excludedUnits.get(nodeId);
        return units != null && units.contains(unit);
    }

    /** Makes the node the last choice for the units: it may be hung or partly cut off. */
    void avoid(String nodeId, RoaringBitmap units) {
        avoidedUnits.computeIfAbsent(nodeId, _ -> new RoaringBitmap()).or(units);
    }

    /** Records an error that may be the node's own. Returns false once enough nodes have reported one. */
    boolean tryRetryError(String nodeId) {
        erroneousNodeIds.add(nodeId);
        return erroneousNodeIds.size() < ErrorCode.MAXIMUM_LOCAL_ERROR_COUNT;
    }

    boolean isAvoided(String nodeId, int unit) {
        RoaringBitmap units = avoidedUnits.get(nodeId);
        return units != null && units.contains(unit);
    }

    /** Returns the units for which the node is neither excluded nor avoided. */
    RoaringBitmap removeFailedUnits(String nodeId, RoaringBitmap units) {
        RoaringBitmap remaining = RoaringBitmap.andNot(units, excludedUnits.getOrDefault(nodeId, new RoaringBitmap()));
        remaining.andNot(avoidedUnits.getOrDefault(nodeId, new RoaringBitmap()));
        return remaining;
    }

    void clearExclusions() {
        excludedUnits.clear();
    }

    /** Counts one loss for each unit, and returns the units that have reached {@link #MAXIMUM_LOSS_COUNT}. */
    RoaringBitmap countLoss(RoaringBitmap units) {
        RoaringBitmap carry = units.clone();
        for (RoaringBitmap level : unitsByLossCount) {
            RoaringBitmap repeated = RoaringBitmap.and(level, carry);
            level.or(carry);
            carry = repeated;
        }
        if (!carry.isEmpty()) {
            unitsByLossCount.add(carry);
        }
        return unitsByLossCount.size() < MAXIMUM_LOSS_COUNT
                ? new RoaringBitmap()
                : RoaringBitmap.and(unitsByLossCount.get(MAXIMUM_LOSS_COUNT - 1), units);
    }

    void isolateUnits(RoaringBitmap units) {
        isolatedUnits.or(units);
    }

    void endIsolation(RoaringBitmap units) {
        isolatedUnits.andNot(units);
    }

    boolean needsIsolation(RoaringBitmap units) {
        return RoaringBitmap.intersects(isolatedUnits, units)
                || unitsByLossCount.size() >= ISOLATION_LOSS_COUNT
                        && RoaringBitmap.intersects(unitsByLossCount.get(ISOLATION_LOSS_COUNT - 1), units);
    }

    /** Forgets all losses. Progress shows that the nodes were not lost because of this stage. */
    void clearLosses() {
        unitsByLossCount.clear();
    }

    /** Returns the mutable list whose element i holds the units with more than i losses. */
    List<RoaringBitmap> getUnitsByLossCount() {
        return unitsByLossCount;
    }

    /** Returns the latest failure of a node that is excluded for any of the units. */
    @Nullable
    SkyshardException findCause(RoaringBitmap units) {
        return causesByNode.reversed().entrySet().stream()
                .filter(entry -> RoaringBitmap.intersects(
                        excludedUnits.getOrDefault(entry.getKey(), new RoaringBitmap()), units))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }
}

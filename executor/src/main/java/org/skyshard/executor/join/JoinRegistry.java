package org.skyshard.executor.join;

import java.util.HashSet;
import java.util.Set;
import org.skyshard.plan.PlanNode;

/**
 * The neighbor joins that use one chunk's positions. The first join to reach a chunk cannot see those that follow, so
 * each brings its count from its previous chunk. The numbers only guide what is shared. Thread-safe.
 */
final class JoinRegistry {
    /** A number of joins, and their largest constant radius in degrees. */
    record Demand(int joinCount, double largestRadius) {
        static final Demand NONE = new Demand(0, 0);
    }

    private final Set<PlanNode> joins = new HashSet<>();
    private Demand observed = Demand.NONE;
    private volatile Demand expected = Demand.NONE;

    synchronized void registerJoin(PlanNode join, Demand previous) {
        joins.add(join);
        double radius =
                Math.min(180, join.getNeighborJoin().getRadius().getLiteral().getDoubleValue());
        observed = new Demand(joins.size(), Math.max(observed.largestRadius(), radius));
        expected = takeMaxima(expected, takeMaxima(observed, previous));
    }

    synchronized Demand getObserved() {
        return observed;
    }

    Demand getExpected() {
        return expected;
    }

    private static Demand takeMaxima(Demand first, Demand second) {
        return new Demand(
                Math.max(first.joinCount(), second.joinCount()),
                Math.max(first.largestRadius(), second.largestRadius()));
    }
}

package org.skyshard.planner.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.QueryPlan;

/** Plans one query again, once the size of the rows that it keeps is known. */
public interface Replanner {
    /** Returns a plan that keeps the MEASURED rows and not the ABANDONED ones. It may have other PENDING rows. Returns null if it would exceed a limit on the size of a plan. */
    @Nullable
    QueryPlan createPlan(List<KeptRows> outcomes);
}

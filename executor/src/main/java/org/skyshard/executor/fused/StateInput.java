package org.skyshard.executor.fused;

import java.util.List;
import org.skyshard.executor.aggregate.accumulator.StateDefinition.Kind;
import org.skyshard.executor.expression.graph.Node;

/**
 * One aggregate state, over the rows in which none of its {@link Numbers} is NULL.
 *
 * @param kind COUNT, MOMENTS or EXTREMA
 * @param neededProducts for MOMENTS, a bit for each of the products (0, 0), (0, 1) and (1, 1)
 */
record StateInput(Kind kind, List<Node> arguments, int neededProducts, boolean needsMinimum, boolean needsMaximum) {}

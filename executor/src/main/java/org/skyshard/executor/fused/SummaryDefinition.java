package org.skyshard.executor.fused;

import java.util.List;
import org.skyshard.executor.expression.graph.Node;

/**
 * What a {@link Summary} computes. Nodes are hash-consed, so scans with equal definitions can share one. It omits the conditions that
 * a scan can apply to the results instead.
 */
record SummaryDefinition(List<Node> parentConjuncts, List<Node> conjuncts, KeyPlan keys, List<StateInput> states) {}

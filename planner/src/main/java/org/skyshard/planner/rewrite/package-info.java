/** Equivalence-preserving rewrites of relations: decorrelation, pushdown, join ordering and aggregate splitting. */
package org.skyshard.planner.rewrite;

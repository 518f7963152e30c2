/**
 * Aggregates the rows of a child table in generated loops, from the input columns to exact sums, without vectors of intermediate
 * values. See journal/generated-loops.md.
 */
package org.skyshard.executor.fused;

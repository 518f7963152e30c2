/** Aggregation over overlapping row ranges, for window frames. */
package org.skyshard.executor.aggregate.range;

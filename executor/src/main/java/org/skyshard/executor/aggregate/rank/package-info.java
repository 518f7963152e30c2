/** The selection of values by rank, for percentiles and median deviations. */
package org.skyshard.executor.aggregate.rank;

/** Aggregation without a hash table, for input in which the rows of a group are adjacent. */
package org.skyshard.executor.aggregate.clustered;

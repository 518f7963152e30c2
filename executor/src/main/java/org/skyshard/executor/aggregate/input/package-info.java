/** Selected input rows, their segments, and order-preserving keys, as accumulators consume them. */
package org.skyshard.executor.aggregate.input;

/** One accumulator for each kind of aggregate state. */
package org.skyshard.executor.aggregate.accumulator;

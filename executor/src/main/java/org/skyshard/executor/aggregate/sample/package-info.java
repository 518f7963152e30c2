/** Statistics that need all rows of a group. */
package org.skyshard.executor.aggregate.sample;

/** The partitioning of a stage's output. */
package org.skyshard.executor.output;

/** Entry points of the executor, which runs vectorized expressions, aggregates and operators. */
package org.skyshard.executor;

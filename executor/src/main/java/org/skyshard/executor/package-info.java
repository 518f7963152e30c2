/** Vectorized expressions, aggregates and operators. */
package org.skyshard.executor;

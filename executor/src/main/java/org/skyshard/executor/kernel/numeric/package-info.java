/** Kernels for arithmetic, casts, transcendental functions and geometry. */
package org.skyshard.executor.kernel.numeric;

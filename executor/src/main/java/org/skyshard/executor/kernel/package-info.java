/** Scalar functions over whole vectors. Every kernel gives the same bits on every processor and JIT tier. */
package org.skyshard.executor.kernel;

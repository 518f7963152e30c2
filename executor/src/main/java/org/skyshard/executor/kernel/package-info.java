/** The kernel interface, buffers and predicates. Every kernel gives the same bits on every processor and JIT tier. */
package org.skyshard.executor.kernel;

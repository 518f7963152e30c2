/** Kernels for string functions. */
package org.skyshard.executor.kernel.text;

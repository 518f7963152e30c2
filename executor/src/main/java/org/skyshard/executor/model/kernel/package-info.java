/** The steps of a compiled model. Each is vectorized over rows, so its bits depend on neither the processor nor the batch. */
package org.skyshard.executor.model.kernel;

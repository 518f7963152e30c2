/** Nonlinear least squares: differentiates a model, evaluates it on blocks of rows, and minimizes chi-square. */
package org.skyshard.executor.aggregate.fit;

/** The operator interface, and the row batches and selections that pass between operators. */
package org.skyshard.executor.operator;

/** The nodes of an expression graph and their evaluation. */
package org.skyshard.executor.expression.graph;

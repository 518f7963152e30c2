/** Compiles expressions into a graph of lazily evaluated nodes, in which equal subexpressions are one node. */
package org.skyshard.executor.expression;

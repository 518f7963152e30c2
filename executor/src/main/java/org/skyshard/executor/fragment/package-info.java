/** Compiles a stage's plan tree into pipelines: a source, a view in an expression graph, and a chain of operators. */
package org.skyshard.executor.fragment;

/** Expands SQL functions into the expressions and relations of a plan. */
package org.skyshard.planner.function;

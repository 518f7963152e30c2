/** Parses ADQL with Calcite's SQL grammar. */
package org.skyshard.planner.syntax;

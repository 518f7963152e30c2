/** Resolves the names and types of Calcite's syntax tree and converts it to relations. */
package org.skyshard.planner.binding;

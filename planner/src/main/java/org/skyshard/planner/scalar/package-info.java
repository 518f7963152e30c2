/** Typed scalar expressions over named columns, and their simplification. */
package org.skyshard.planner.scalar;

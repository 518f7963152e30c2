/** Literals, type coercion, time arithmetic and physical units. */
package org.skyshard.planner.typing;

/** Reuses plans for statements that differ only in their numbers. */
package org.skyshard.planner.cache;

/** The relational algebra between binding and stage planning, and the properties derived from it. */
package org.skyshard.planner.logical;

/** The planner's inputs and its output. */
package org.skyshard.planner.api;

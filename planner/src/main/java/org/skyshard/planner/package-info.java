/** ADQL parsing, optimization and stage planning. */
package org.skyshard.planner;

/** ADQL geometries, and the functions of them, as scalar expressions. */
package org.skyshard.planner.geometry;

/** Spherical geometry in degrees. Every result has the same bits on every processor and JIT tier. */
package org.skyshard.common.sky;

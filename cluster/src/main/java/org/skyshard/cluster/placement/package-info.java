/** Computes which workers hold each chunk, and the moves that repair or balance a placement. */
package org.skyshard.cluster.placement;

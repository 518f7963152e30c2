/** Copies and streams files between nodes. */
package org.skyshard.cluster.transfer;

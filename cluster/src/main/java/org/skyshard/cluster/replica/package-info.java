/** A worker's chunk replicas: their inventory, copying, verification and deletion. */
package org.skyshard.cluster.replica;

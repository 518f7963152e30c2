/** Assembles a node's cluster services: RPC, metadata, membership, files and releases. */
package org.skyshard.cluster;

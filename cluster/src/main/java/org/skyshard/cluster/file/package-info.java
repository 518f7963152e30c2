/** A node's store of immutable files, and the interfaces to other nodes' stores. */
package org.skyshard.cluster.file;

/** The metadata store: its embedded ZooKeeper members and its client. */
package org.skyshard.cluster.metadata;

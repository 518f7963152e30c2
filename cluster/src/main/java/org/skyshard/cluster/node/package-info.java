/** A node's role, configuration, counters and directory lock. */
package org.skyshard.cluster.node;

/** The identity of a node, and the view of the live ones. */
package org.skyshard.cluster.membership;

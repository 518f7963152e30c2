package org.skyshard.cluster.rpc;

/** A class of traffic. Each has its own connection to a node, so small requests never queue behind large ones. */
public enum PriorityClass {
    INTERACTIVE,
    BULK
}

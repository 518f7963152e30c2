package org.skyshard.coordinator.forwarding;

import org.skyshard.cluster.membership.NodeInfo;

/** Where this coordinator's synchronous queries should run. */
sealed interface Route {
    Route LOCAL = new Local();

    record Local() implements Route {}

    /** The peer has confirmed that it reaches what this coordinator does not. */
    record Forward(NodeInfo peer) implements Route {}

    /** No node answers. The peer was registered when this coordinator last heard of it, and a client may reach it. */
    record Redirect(NodeInfo peer) implements Route {}
}

package org.skyshard.coordinator.job;

import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.exchange.partial.PartialFetcher;

/** The services that the parts of the job system share. */
record JobContext(
        NodeRuntime runtime,
        JobStore store,
        JobFiles files,
        ClusterClock clock,
        QueryPreparer preparer,
        QueryRunner runner,
        PartialLeases leases,
        PartialFetcher fetcher) {
    /** Names a process, so that a restarted coordinator takes over its own former jobs as any other would. */
    static String getOwnerName(NodeInfo coordinator) {
        return coordinator.getProcessName();
    }

    String getLocalOwnerName() {
        return getOwnerName(runtime.getLocalNode());
    }
}

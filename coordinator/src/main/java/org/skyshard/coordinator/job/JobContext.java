package org.skyshard.coordinator.job;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryMemoryBudget;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.exchange.partial.PartialFetcher;

/** The services that the parts of the job system share. */
record JobContext(
        NodeInfo localNode,
        Counters counters,
        Membership membership,
        RpcChannels channels,
        RpcServer server,
        MetadataStore metadataStore,
        ReleaseCatalog catalog,
        JobStore store,
        JobFiles files,
        ClusterClock clock,
        QueryPreparer preparer,
        QueryRunner runner,
        PartialLeases leases,
        PartialFetcher fetcher,
        Semaphore checkpointPermits,
        QueryMemoryBudget memoryBudget,
        QueryMemoryBudget planningBudget,
        PartPacker partPacker,
        Supplier<JobPolicy> policy,
        ByteQuotas byteQuotas,
        PersonalTables tables) {
    String getLocalOwnerName() {
        return localNode.getProcessName();
    }
}

package org.skyshard.coordinator.job;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.query.PartialLeases;
import org.skyshard.coordinator.query.QueryMemoryBudget;
import org.skyshard.coordinator.query.QueryPreparer;
import org.skyshard.coordinator.query.QueryRunner;

/** What an attempt of a job needs to plan and run its query. */
record ExecutionServices(
        NodeInfo localNode,
        QueryPreparer preparer,
        QueryRunner runner,
        PartialLeases leases,
        Semaphore checkpointPermits,
        QueryMemoryBudget memoryBudget,
        QueryMemoryBudget planningBudget,
        Supplier<JobPolicy> policy) {}

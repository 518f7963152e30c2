package org.skyshard.coordinator.job;

import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.PreviewRetention;
import org.skyshard.coordinator.node.ClusterClock;

/** The records and files of jobs, with the cluster state that their placement and expiry depend on. */
record JobStorage(
        Membership membership,
        MetadataStore metadataStore,
        ReleaseCatalog catalog,
        JobStore store,
        JobFiles files,
        ClusterClock clock,
        PreviewRetention previews) {}

package org.skyshard.tap.backend;

import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.tap.link.LinkIssuer;
import org.skyshard.tap.security.User;

/** What the HTTP layer needs from a coordinator. Thread-safe. */
public interface TapBackend {
    /** A HEALPix cell, and the rows of partitioned tables in it. */
    record Chunk(int order, long cell, long rowCount) {}

    /** A chunk with fewer live replicas than it was placed with. */
    record DegradedChunk(int chunkId, int liveReplicaCount) {}

    record ReplicaHealth(int replicaCount, List<DegradedChunk> degradedChunks, List<String> unavailableWorkers) {}

    QueryService getQueryService();

    JobService getJobService();

    /** Returns nothing unless some worker serves links. */
    default Optional<LinkIssuer> findLinkIssuer() {
        return Optional.empty();
    }

    /** Returns the releases that {@code user} may read. */
    PublishedReleases getReleases(User user);

    /** Returns all published releases. */
    default PublishedReleases getReleases() {
        return getReleases(new User("(coordinator)", true));
    }

    /** Returns the workers that hold replicas or are registered, and the registered coordinators. */
    default List<String> listExpectedNodeIds() {
        return listNodes().stream().map(NodeInfo::id).toList();
    }

    /** Returns the chunks of a published release, by chunk ID, which is HEALPix order. */
    List<Chunk> listChunks(String release);

    ReplicaHealth getReplicaHealth(String release);

    /** Returns the live coordinators and workers. */
    List<NodeInfo> listNodes();

    /** Returns the reasons why this coordinator cannot serve queries; empty if it can. */
    List<String> findReadinessProblems();
}

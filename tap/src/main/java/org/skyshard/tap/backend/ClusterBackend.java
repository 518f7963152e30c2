package org.skyshard.tap.backend;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.tap.link.LinkIssuer;
import org.skyshard.tap.security.User;

/** The backend of a running coordinator. Releases and nodes come from its caches, without metadata requests. */
public final class ClusterBackend implements TapBackend {
    private final NodeInfo localNode;
    private final Membership membership;
    private final ReleaseCatalog catalog;
    private final QueryService queryService;
    private final JobService jobService;
    private final LinkIssuer links;
    private final Cache<String, List<Chunk>> chunksByManifestHash =
            Caffeine.newBuilder().maximumSize(4).build();

    public ClusterBackend(
            NodeInfo localNode,
            Membership membership,
            ReleaseCatalog catalog,
            QueryService queryService,
            JobService jobService,
            LinkIssuer links) {
        this.links = links;
        this.localNode = localNode;
        this.membership = membership;
        this.catalog = catalog;
        this.queryService = queryService;
        this.jobService = jobService;
    }

    @Override
    public QueryService getQueryService() {
        return queryService;
    }

    @Override
    public JobService getJobService() {
        return jobService;
    }

    @Override
    public Optional<LinkIssuer> findLinkIssuer() {
        return Optional.of(links).filter(LinkIssuer::hasServers);
    }

    @Override
    public PublishedReleases getReleases(User user) {
        List<ReleaseStatus> statuses = catalog.listReleases();
        List<ReleaseSchema> releases = new ArrayList<>();
        String currentName = null;
        for (ReleaseStatus status :
                user.operator() ? statuses : ReleaseStatus.selectReadable(statuses, user.groups())) {
            if (status.state() != ReleaseState.PUBLISHED) {
                continue;
            }
            try (PinnedRelease release = catalog.pinRelease(status.name())) {
                releases.add(release.getManifest().getSchema());
                currentName = status.current() ? status.name() : currentName;
            } catch (SkyshardException e) {
                // NOT_FOUND means that the release was dropped since the listing.
                if (e.getCode() != ErrorCode.NOT_FOUND) {
                    throw e;
                }
            }
        }
        return new PublishedReleases(releases, currentName);
    }

    @Override
    public List<Chunk> listChunks(String releaseName) {
        try (PinnedRelease release = catalog.pinRelease(releaseName)) {
            ReleaseManifest manifest = release.getManifest();
            return chunksByManifestHash.get(
                    manifest.getHash(),
                    _ -> IntStream.range(0, manifest.getChunkCount())
                            .mapToObj(chunkId -> describeChunk(manifest, manifest.getChunk(chunkId)))
                            .toList());
        }
    }

    private static Chunk describeChunk(ReleaseManifest manifest, ChunkEntry chunk) {
        long rowCount = chunk.getTablesList().stream()
                .filter(table ->
                        manifest.getSchema().tables().get(table.getTable()).kind() == TableKind.PARTITIONED)
                .mapToLong(table -> table.getRows().getRowCount())
                .sum();
        return new Chunk(chunk.getOrder(), chunk.getCell(), rowCount);
    }

    @Override
    public ReplicaHealth getReplicaHealth(String releaseName) {
        try (PinnedRelease release = catalog.pinRelease(releaseName)) {
            List<DegradedChunk> degradedChunks = catalog.getReplicationReport().getReleasesList().stream()
                    .filter(replication -> replication.getName().equals(releaseName))
                    .flatMap(replication -> replication.getDegradedUnitsList().stream())
                    .filter(unit -> unit.getUnit() < release.getManifest().getChunkCount())
                    .map(unit -> new DegradedChunk(unit.getUnit(), unit.getReplicaCount()))
                    .toList();
            List<String> unavailableWorkers = catalog.getReplicationReport().getWorkersList().stream()
                    .filter(worker -> !worker.getLive() || worker.getUnresponsive())
                    .map(worker -> worker.getId())
                    .toList();
            return new ReplicaHealth(release.getPlacement().getReplicaCount(), degradedChunks, unavailableWorkers);
        }
    }

    @Override
    public List<NodeInfo> listNodes() {
        return ImmutableList.<NodeInfo>builder()
                .addAll(membership.getCoordinators())
                .addAll(membership.getWorkers())
                .build();
    }

    @Override
    public List<String> listExpectedNodeIds() {
        return Stream.concat(
                        listNodes().stream().map(NodeInfo::id),
                        catalog.getReplicationReport().getWorkersList().stream().map(worker -> worker.getId()))
                .toList();
    }

    @Override
    public List<String> findReadinessProblems() {
        List<String> problems = new ArrayList<>();
        if (!membership.isConnected()) {
            problems.add("the coordinator is not connected to a metadata quorum");
        } else if (membership
                .findNode(localNode.id())
                .filter(node -> node.incarnation() == localNode.incarnation())
                .isEmpty()) {
            problems.add(
                    "the coordinator is not registered: it is starting or stopping, or its disk has exceeded disk.timeout");
        }
        if (membership.getWorkers().isEmpty()) {
            problems.add("no worker is registered");
        }
        if (queryService.isIsolated()) {
            problems.add("no other node answers this coordinator");
        }
        return problems;
    }
}

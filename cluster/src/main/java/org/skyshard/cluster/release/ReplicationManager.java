package org.skyshard.cluster.release;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.CopyPrioritizer;
import org.skyshard.cluster.placement.MovePlanner;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaIndex;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores replication and balance. In each round it polls the workers, runs the {@link MovePlanner} of each release,
 * and publishes the changed placements, which the workers then reconcile their files with. Every coordinator plans, and
 * the leader of the {@link MaintenanceRoles} publishes; a second publisher is harmless, because each change compares and sets the
 * catalog. Called by one thread.
 */
final class ReplicationManager {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicationManager.class);

    /** Limits a coordinator to 200 status requests per second. */
    private static final Duration POLL_INTERVAL_PER_WORKER = Duration.ofMillis(5);

    /** The interval of plans whose inputs have not changed, apart from the workers' free space. */
    private static final Duration IDLE_PLAN_INTERVAL = Duration.ofMinutes(1);

    /**
     * Every worker fetches every placement, at 2 bytes for each replica. This interval between commits, for each replica
     * and worker, limits that traffic to 40 MB/s: 9 s for 600,000 replicas on 300 workers, and 30 s on 1,000.
     */
    private static final long COMMIT_INTERVAL_NANOS_PER_ENTRY = 50;

    private static final class ReleasePlan {
        final MovePlanner planner;
        List<Object> settledInputs = List.of();
        long plannedNanos;
        Set<String> publishedFailedIds = Set.of();
        long nextCommitNanos = System.nanoTime();

        ReleasePlan(MovePlanner planner) {
            this.planner = planner;
        }
    }

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;
    private final CatalogStore store;
    private final ReplicaMonitor monitor;
    private final ReplicationReporter reporter;
    private final MaintenanceRoles roles;
    private final Duration repairDelay;
    private final CopyStallDetector stallDetector;
    private final Map<String, ReleasePlan> plansByHash = new HashMap<>();
    private CopyPrioritizer prioritizer = new CopyPrioritizer();
    private long nextPollNanos = System.nanoTime();

    ReplicationManager(
            ReleaseServices services,
            CatalogFiles catalogFiles,
            ReplicaMonitor monitor,
            ReplicationReporter reporter,
            MaintenanceRoles roles) {
        this.services = services;
        this.roles = roles;
        this.catalogFiles = catalogFiles;
        this.monitor = monitor;
        this.reporter = reporter;
        store = new CatalogStore(services.metadata());
        repairDelay = services.settings().getValue(NodeSettings.REPAIR_DELAY);
        stallDetector = new CopyStallDetector(services.settings().getValue(NodeSettings.REPAIR_STALL_TIMEOUT));
    }

    void runMaintenance(CatalogSnapshot snapshot) {
        if (System.nanoTime() - nextPollNanos < 0) {
            return;
        }
        nextPollNanos = System.nanoTime()
                + POLL_INTERVAL_PER_WORKER.toNanos()
                        * services.membership().getWorkers().size();
        ReplicaMonitor.PollResult poll = monitor.pollWorkers(roles.isLeader() ? prioritizer : null);
        roles.recordPoll(poll, System.nanoTime());
        plansByHash
                .keySet()
                .removeIf(hash -> !services.membership().isConnected()
                        || snapshot.findByHash(hash).isEmpty());
        if (services.membership().isConnected()) {
            maintainReleases(snapshot, poll);
        }
        reporter.updateReport(snapshot, poll);
    }

    private void maintainReleases(CatalogSnapshot snapshot, ReplicaMonitor.PollResult poll) {
        Map<NodeInfo, Long> receivers = stallDetector.selectReceivers(poll.statuses(), System.nanoTime());
        Set<String> drainingIds = Set.copyOf(snapshot.catalog().getDrainingWorkerIdsList());
        prioritizer = new CopyPrioritizer();
        boolean isComplete = true;
        for (ReleaseRecord release : snapshot.listCompleteReleases()) {
            try {
                if (!release.getParentHash().isEmpty()) {
                    prioritizer.addRelease(
                            release.getManifestHash(), catalogFiles.loadMoves(release), poll.getIndex(release));
                    continue;
                }
                ReleasePlan plan = plansByHash.computeIfAbsent(
                        release.getManifestHash(),
                        _ -> new ReleasePlan(new MovePlanner(catalogFiles.loadUnitBytes(release), repairDelay)));
                // A dropped release may be read for hours, so it still leaves a draining worker.
                boolean rebalancingSuspended = (CatalogSnapshot.getState(release) == ReleaseState.DROPPING
                                && Collections.disjoint(
                                        catalogFiles
                                                .loadPlacement(release.getPlacement())
                                                .getWorkerIds(),
                                        drainingIds))
                        || plansByHash.values().stream()
                                .anyMatch(other -> !other.equals(plan) && other.planner.isRepairing());
                ReplicaIndex index = poll.getIndex(release);
                ReplicaMoves moves = maintainRelease(
                        snapshot,
                        release,
                        plan,
                        new MovePlanner.Inputs(
                                poll.getJointIndex(
                                        release,
                                        snapshot.listDependents(release),
                                        catalogFiles.loadPlacement(release.getPlacement())),
                                receivers,
                                drainingIds,
                                rebalancingSuspended));
                prioritizer.addRelease(release.getManifestHash(), moves, index);
            } catch (SkyshardException failure) {
                LOG.warn("cannot maintain the replication of release {}: {}", release.getName(), failure.getMessage());
                isComplete = false;
            }
        }
        if (isComplete) {
            roles.recordRound();
        }
    }

    /** Returns the moves that are published afterwards. */
    private ReplicaMoves maintainRelease(
            CatalogSnapshot snapshot, ReleaseRecord release, ReleasePlan plan, MovePlanner.Inputs inputs) {
        ReplicaMoves published = catalogFiles.loadMoves(release);
        long nowNanos = System.nanoTime();
        List<Object> comparedInputs = List.of(
                published,
                inputs.index(),
                inputs.receivers().keySet(),
                inputs.drainingIds(),
                inputs.rebalancingSuspended());
        if (comparedInputs.equals(plan.settledInputs) && nowNanos - plan.plannedNanos < IDLE_PLAN_INTERVAL.toNanos()) {
            return published;
        }
        ReplicaMoves planned = plan.planner.planMoves(published, inputs, nowNanos);
        plan.plannedNanos = nowNanos;
        boolean needsCommit = roles.isLeader() && !planned.equals(published);
        plan.settledInputs =
                planned.equals(published) && !plan.planner.hasIncompleteWorkers() ? comparedInputs : List.of();
        boolean hasNewFailure = !plan.publishedFailedIds.containsAll(plan.planner.getFailedIds());
        if (!needsCommit || (!hasNewFailure && nowNanos - plan.nextCommitNanos < 0)) {
            return published;
        }
        publishMoves(release, listDependentHashes(snapshot, release), published, planned);
        if (!planned.target().equals(published.target())) {
            LOG.info(
                    "release {} has {} units to move; workers with missing replicas: {}",
                    release.getName(),
                    planned.streamMovingUnits().count(),
                    plan.planner.getFailedIds());
        }
        plan.publishedFailedIds = plan.planner.getFailedIds();
        Placement target = planned.target();
        plan.nextCommitNanos = nowNanos
                + COMMIT_INTERVAL_NANOS_PER_ENTRY
                        * target.getUnitCount()
                        * target.getReplicaCount()
                        * target.getWorkerIds().size();
        return planned;
    }

    private static List<String> listDependentHashes(CatalogSnapshot snapshot, ReleaseRecord release) {
        return snapshot.listDependents(release).stream()
                .map(ReleaseRecord::getManifestHash)
                .toList();
    }

    /** Changes the catalog only if the release still has the placements of {@code expected}, and no new dependent catalog. */
    private void publishMoves(
            ReleaseRecord expected, List<String> dependentHashes, ReplicaMoves published, ReplicaMoves planned) {
        String directory = expected.getDirectory();
        ReleaseRecord.Builder changed = expected.toBuilder();
        if (planned.isEmpty()) {
            changed.setPlacement(catalogFiles.writePlacement(directory, planned.current()))
                    .clearTargetPlacement();
        } else {
            if (!planned.current().equals(published.current())) {
                changed.setPlacement(catalogFiles.writeIntermediatePlacement(directory, planned.current()));
            }
            if (!planned.target().equals(published.target())) {
                changed.setTargetPlacement(catalogFiles.writeIntermediatePlacement(directory, planned.target()));
            }
        }
        store.updateCatalog(snapshot -> snapshot
                .findByHash(expected.getManifestHash())
                .filter(release -> CatalogSnapshot.haveSamePlacements(release, expected)
                        && dependentHashes.containsAll(listDependentHashes(snapshot, release)))
                .map(release -> snapshot.createUpdate(
                        snapshot.putRelease(changed.setState(release.getState()).build())))
                .stream()
                .toList());
    }
}

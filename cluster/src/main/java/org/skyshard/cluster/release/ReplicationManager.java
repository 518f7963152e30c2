package org.skyshard.cluster.release;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.CopyPrioritizer;
import org.skyshard.cluster.placement.JointUnits;
import org.skyshard.cluster.placement.MovePlanner;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.RepairHolds;
import org.skyshard.cluster.placement.ReplicaIndex;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores replication and balance. In each round it polls the workers, runs the {@link MovePlanner} of each {@link ReleaseGroup},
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
        ReleaseGroup group;
        List<Object> settledInputs = List.of();
        long plannedNanos;
        Set<String> publishedFailedIds = Set.of();
        long nextCommitNanos = System.nanoTime();

        ReleasePlan(ReleaseGroup group, Duration repairDelay) {
            this.group = group;
            planner = new MovePlanner(group.getUnits().getUnitBytes(), repairDelay);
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
    private final RepairHolds repairHolds;
    private RepairHolds.Holds holds = RepairHolds.Holds.NONE;
    private final Map<ReleaseGroup.Key, ReleasePlan> plans = new HashMap<>();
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
        repairHolds = new RepairHolds(
                repairDelay,
                services.settings().getValue(NodeSettings.REPAIR_OUTAGE_DELAY),
                services.settings().getValue(NodeSettings.REPAIR_OUTAGE_WORKERS));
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
        if (services.membership().isConnected()) {
            maintainReleases(snapshot, poll);
        } else {
            plans.clear();
        }
        reporter.updateReport(snapshot, poll);
    }

    private void maintainReleases(CatalogSnapshot snapshot, ReplicaMonitor.PollResult poll) {
        Map<NodeInfo, Long> receivers = stallDetector.selectReceivers(poll.statuses(), System.nanoTime());
        Set<String> drainingIds = Set.copyOf(snapshot.catalog().getDrainingWorkerIdsList());
        prioritizer = new CopyPrioritizer();
        Map<ReleaseGroup.Key, List<ReleaseRecord>> groups = new LinkedHashMap<>();
        List<Placement> placements = new ArrayList<>();
        boolean isComplete = true;
        for (ReleaseRecord release : snapshot.listCompleteReleases()) {
            isComplete &= runStep(release, () -> {
                ReplicaMoves moves = catalogFiles.loadMoves(release);
                placements.add(moves.current());
                if (release.getParentHash().isEmpty()) {
                    // An unreadable manifest fails here, and so excludes only its own release.
                    var _ = catalogFiles.loadLayout(release);
                    ReleaseGroup.Key key = new ReleaseGroup.Key(
                            CatalogSnapshot.getLineage(release),
                            release.getReplicationFactor(),
                            moves.current().getReplicaCount(),
                            moves.target().getReplicaCount());
                    groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(release);
                } else {
                    prioritizer.addRelease(release.getManifestHash(), moves, poll.getIndex(release));
                }
            });
        }
        plans.keySet().retainAll(groups.keySet());
        holds = repairHolds.updateHolds(
                placements,
                poll.statuses().keySet().stream().map(NodeInfo::id).collect(Collectors.toSet()),
                drainingIds,
                snapshot.mapMaintenanceEnds().keySet(),
                System.nanoTime());
        for (Map.Entry<ReleaseGroup.Key, List<ReleaseRecord>> group : groups.entrySet()) {
            List<ReleaseRecord> releases = group.getValue();
            isComplete &= runStep(releases.getLast(), () -> {
                ReleasePlan plan = updatePlan(snapshot, group.getKey(), releases);
                JointUnits units = plan.group.getUnits();
                ReplicaMoves moves = maintainGroup(snapshot, plan, poll, receivers, drainingIds);
                for (int member = 0; member < releases.size(); member++) {
                    ReleaseRecord release = releases.get(member);
                    prioritizer.addRelease(
                            release.getManifestHash(),
                            moves.equals(units.getMoves())
                                    ? catalogFiles.loadMoves(release)
                                    : new ReplicaMoves(
                                            units.selectPlacement(member, moves.current()),
                                            units.selectPlacement(member, moves.target())),
                            poll.getIndex(release));
                }
            });
        }
        reporter.recordPlan(
                holds,
                plans.values().stream()
                        .mapToLong(plan -> plan.planner.getBlockedBytes())
                        .sum());
        if (isComplete) {
            roles.recordRound();
        }
    }

    /** Returns whether {@code step} succeeded. */
    private static boolean runStep(ReleaseRecord release, Runnable step) {
        try {
            step.run();
            return true;
        } catch (SkyshardException failure) {
            LOG.warn("cannot maintain the replication of release {}: {}", release.getName(), failure.getMessage());
            return false;
        }
    }

    private ReleasePlan updatePlan(CatalogSnapshot snapshot, ReleaseGroup.Key key, List<ReleaseRecord> releases) {
        ReleasePlan plan = plans.computeIfAbsent(
                key, _ -> new ReleasePlan(new ReleaseGroup(snapshot, releases, catalogFiles), repairDelay));
        if (!plan.group.getReleases().equals(releases)) {
            plan.group = new ReleaseGroup(snapshot, releases, catalogFiles);
            plan.planner.setUnitBytes(plan.group.getUnits().getUnitBytes());
        }
        return plan;
    }

    private boolean isRebalancingSuspended(ReleasePlan plan, Set<String> drainingIds) {
        // A dropped release may be read for hours, so it still leaves a draining worker.
        return (plan.group.getReleases().stream()
                                .allMatch(release -> CatalogSnapshot.getState(release) == ReleaseState.DROPPING)
                        && Collections.disjoint(
                                plan.group.getUnits().getMoves().current().getWorkerIds(), drainingIds))
                || plans.values().stream().anyMatch(other -> !other.equals(plan) && other.planner.isRepairing());
    }

    /** Returns the moves that are published afterwards. */
    private ReplicaMoves maintainGroup(
            CatalogSnapshot snapshot,
            ReleasePlan plan,
            ReplicaMonitor.PollResult poll,
            Map<NodeInfo, Long> receivers,
            Set<String> drainingIds) {
        ReplicaMoves published = plan.group.getUnits().getMoves();
        long nowNanos = System.nanoTime();
        List<ReplicaIndex> indexes = plan.group.getReleases().stream()
                .map(release -> poll.getJointIndex(
                        release, snapshot.listDependents(release), catalogFiles.loadPlacement(release.getPlacement())))
                .toList();
        boolean isSuspended = isRebalancingSuspended(plan, drainingIds);
        List<Object> comparedInputs = List.of(published, indexes, receivers.keySet(), drainingIds, isSuspended);
        if (comparedInputs.equals(plan.settledInputs) && nowNanos - plan.plannedNanos < IDLE_PLAN_INTERVAL.toNanos()) {
            return published;
        }
        ReplicaMoves planned = plan.planner.planMoves(
                published,
                new MovePlanner.Inputs(
                        plan.group.getUnits().intersectIndexes(indexes), receivers, drainingIds, holds, isSuspended),
                nowNanos);
        plan.plannedNanos = nowNanos;
        boolean needsCommit = roles.isLeader() && !planned.equals(published);
        plan.settledInputs =
                planned.equals(published) && !plan.planner.hasIncompleteWorkers() && plan.planner.getBlockedBytes() == 0
                        ? comparedInputs
                        : List.of();
        boolean hasNewFailure = !plan.publishedFailedIds.containsAll(plan.planner.getFailedIds());
        if (!needsCommit || (!hasNewFailure && nowNanos - plan.nextCommitNanos < 0)) {
            return published;
        }
        int placementCount = plan.group.publishMoves(snapshot, planned, catalogFiles, store);
        if (!planned.target().equals(published.target())) {
            LOG.info(
                    "release {} has {} units to move; workers with missing replicas: {}",
                    plan.group.getReleases().getLast().getName(),
                    planned.streamMovingUnits().count(),
                    plan.planner.getFailedIds());
        }
        plan.publishedFailedIds = plan.planner.getFailedIds();
        Placement target = planned.target();
        plan.nextCommitNanos = nowNanos
                + COMMIT_INTERVAL_NANOS_PER_ENTRY
                        * placementCount
                        * target.getUnitCount()
                        * target.getReplicaCount()
                        * target.getWorkerIds().size();
        return planned;
    }
}

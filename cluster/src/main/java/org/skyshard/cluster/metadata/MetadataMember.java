package org.skyshard.cluster.metadata;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.proto.ForceRequest;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A metadata node: ZooKeeper, started only when {@link StartupPolicy} allows it.
 *
 * <p>Transitions: WAITING to CATCHING_UP or ELECTING; CATCHING_UP to FOLLOWING, or back to WAITING if the leader
 * disappears first; ELECTING, FOLLOWING and LEADING to each other; any phase to WAITING if ZooKeeper stops or this
 * member has been replaced.
 */
public final class MetadataMember implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataMember.class);
    private static final Duration FORCE_DURATION = Duration.ofSeconds(30);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(15);

    private static final Duration LOG_DELAY = Duration.ofSeconds(3);
    private static final Duration MEMBERSHIP_CHECK_INTERVAL = Duration.ofMillis(500);

    /** After this time without a leader, the members outside the bare quorum vote too: a link within it may have failed. */
    private static final Duration BARE_QUORUM_TIMEOUT = Duration.ofSeconds(3);

    private final ShutdownRegistry shutdowns = new ShutdownRegistry();
    private final long incarnation = new SecureRandom().nextLong();
    private final MemberConfiguration configuration;
    private final Subscription directoryLock;
    private final MemberStorage storage;
    private final MemberRecovery recovery;
    private final MemberClient client;
    private final MemberPeers peers;
    private final MemberControlService controlService;
    private final RpcServer server;
    private final BackgroundTask supervisor;
    private final BackgroundTask membershipCheck;

    private volatile @Nullable EmbeddedZooKeeper zooKeeper;
    private volatile boolean catchingUp;
    private volatile long forcedUntilNanos = System.nanoTime();
    private volatile List<Integer> forcedIndexes = List.of();
    private volatile String waitReason = "";
    private volatile boolean replaced;
    private volatile boolean diskStalled;
    private volatile boolean suspended;
    private volatile boolean peerSuspended;
    private volatile long smallestHeapBytes = Runtime.getRuntime().maxMemory();
    private boolean oldDataDiscarded;
    private long eligibleSinceNanos = System.nanoTime();
    private long nextLogNanos = System.nanoTime() + LOG_DELAY.toNanos();

    /** Starts the member and returns without waiting for a quorum. */
    public MetadataMember(MemberConfiguration configuration) throws IOException {
        this.configuration = configuration;
        directoryLock = DirectoryLock.lockDirectory(configuration.dataDirectory());
        storage = new MemberStorage(configuration.dataDirectory());
        try {
            recovery = new MemberRecovery(storage, listAddresses(), configuration.index(), incarnation);
        } catch (IOException | RuntimeException failure) {
            directoryLock.close();
            throw failure;
        }
        client = new MemberClient(configuration.members(), configuration.credentials());
        peers = new MemberPeers(configuration, client, incarnation);
        controlService = new MemberControlService(this, configuration.members().size(), storage, client);
        MemberAddress address = configuration.getOwnAddress();
        server = new RpcServer(
                address.getNodeId(),
                configuration.bindHost(),
                address.getControlAddress().getPort(),
                configuration.credentials());
        server.addDiskBoundService(controlService);
        supervisor = new BackgroundTask("metadata-supervisor", Duration.ofMillis(100), this::advanceState);
        membershipCheck = new BackgroundTask("metadata-membership", MEMBERSHIP_CHECK_INTERVAL, this::detectReplacement);
        supervisor.start();
        membershipCheck.start();
    }

    /** Returns whether this member is part of an established quorum. */
    public boolean isServing() {
        return isServing(getState());
    }

    /** While {@code isStalled} is set, the member reports itself as unreachable, so that nobody counts on its vote. */
    public void setDiskStalled(boolean isStalled) {
        diskStalled = isStalled;
    }

    /** While {@code isSuspended} is set, the member neither leads, follows nor votes. It forgets no write, so it needs no catch-up afterwards. */
    public void setSuspended(boolean isSuspended) {
        suspended = isSuspended;
        setPeerSuspended(isSuspended);
    }

    /** Like {@link #setSuspended}, but the member still reports its state. */
    void setPeerSuspended(boolean isSuspended) {
        peerSuspended = isSuspended;
    }

    public MemberState getState() {
        MemberState.Builder state = recovery.getStoredState().toBuilder()
                .setPhase(catchingUp ? MemberPhase.MEMBER_PHASE_CATCHING_UP : MemberPhase.MEMBER_PHASE_WAITING);
        EmbeddedZooKeeper running = zooKeeper;
        if (running != null) {
            MemberState runningState = running.getState();
            if (running.hasServed()) {
                state = runningState.toBuilder();
            } else if (!catchingUp) {
                // The other voters still need to know whether the data is damaged or restored.
                state = runningState.toBuilder()
                        .setDamaged(state.getDamaged())
                        .setMissingZxid(state.getMissingZxid())
                        .setRestored(state.getRestored());
            }
        }
        return state.setForceId(recovery.getForceId())
                .addAllMemberAddresses(listAddresses())
                .setVoteHistory(recovery.getVoteHistory())
                .setRelocated(recovery.isRelocated())
                .setHeapBytes(Runtime.getRuntime().maxMemory())
                .setIncarnation(incarnation)
                .setWaitReason(waitReason)
                .addAllShutdowns(shutdowns.listRecords())
                .build();
    }

    /** Returns the state that other nodes see. */
    MemberState getReportedState() {
        return diskStalled || suspended
                ? MemberState.newBuilder()
                        .setWaitReason("a write to " + configuration.dataDirectory() + " hangs")
                        .build()
                : getState();
    }

    @Nullable
    EmbeddedZooKeeper getZooKeeper() {
        return zooKeeper;
    }

    ShutdownRegistry getShutdowns() {
        return shutdowns;
    }

    long getSmallestHeapBytes() {
        return smallestHeapBytes;
    }

    void allowForcedStart(ForceRequest request) {
        try {
            recovery.recordForceId(request.getForceId());
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
        Optional.ofNullable(zooKeeper).ifPresent(running -> {
            running.expectForcedEpoch();
            running.getElectionGuard().removeRestriction();
        });
        forcedIndexes = request.getReachableIndexesList();
        forcedUntilNanos = System.nanoTime() + FORCE_DURATION.toNanos();
    }

    private List<String> listAddresses() {
        return configuration.members().stream()
                .map(MemberAddress::formatClientAddress)
                .toList();
    }

    @Override
    public void close() {
        membershipCheck.close();
        supervisor.close();
        EmbeddedZooKeeper running = zooKeeper;
        List<MemberState> states = fetchStatesBeforeShutdown();
        server.close();
        if (running != null) {
            running.close();
            if (!running.isRunning()) {
                peers.reportShutdown(running.describeShutdown(configuration.index()), states);
            }
        }
        client.close();
        directoryLock.close();
    }

    static boolean isServing(MemberState state) {
        return state.getPhase() == MemberPhase.MEMBER_PHASE_LEADING
                || state.getPhase() == MemberPhase.MEMBER_PHASE_FOLLOWING;
    }

    private void advanceState() {
        try {
            EmbeddedZooKeeper running = zooKeeper;
            if (running == null) {
                startIfAllowed();
            } else if (replaced || !running.isRunning() || running.hasRefusedEpoch()) {
                LOG.warn("ZooKeeper stopped, or this member was replaced or has missed a forced start");
                stopZooKeeper(running);
            } else if (running.hasServed()) {
                if (isServing(running.getState())) {
                    controlService.notifyServing();
                }
                if (!oldDataDiscarded) {
                    recovery.completeRecovery();
                    oldDataDiscarded = true;
                    catchingUp = false;
                    LOG.info(
                            "joined the quorum at zxid 0x{}",
                            Long.toHexString(running.getState().getLastZxid()));
                }
            } else if (catchingUp
                    && (running.hasRejectedLeader() || !peers.isLeaderEstablished())
                    && !running.hasServed()) {
                LOG.warn("the leader disappeared before this member caught up");
                stopZooKeeper(running);
            }
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    private List<MemberState> fetchStatesBeforeShutdown() {
        return isServing() ? client.fetchStates(MemberPeers.SHUTDOWN_TIMEOUT) : List.of();
    }

    /** Makes the exit after a failed write an orderly shutdown, so that the restart does not wait for members that are down. */
    private void prepareExit() {
        EmbeddedZooKeeper running = zooKeeper;
        if (running != null) {
            running.blockAcknowledgments();
            List<MemberState> states = fetchStatesBeforeShutdown();
            setSuspended(true);
            peers.reportShutdown(running.describeShutdown(configuration.index()), states);
        }
    }

    private void stopZooKeeper(EmbeddedZooKeeper running) {
        catchingUp = true;
        zooKeeper = null;
        running.close();
    }

    /** A member may be replaced while it is paused or cut off, and then return without a restart. */
    private void detectReplacement() {
        EmbeddedZooKeeper running = zooKeeper;
        if (running != null && !replaced) {
            // A member that catches up has no vote. A forced start raises the accepted epoch even if it fails.
            long epoch = catchingUp ? 0 : running.getAcceptedEpoch();
            long polledForceId = recovery.getForceId();
            List<MemberState> states = peers.fetchStates();
            smallestHeapBytes = states.stream()
                    .mapToLong(MemberState::getHeapBytes)
                    .filter(bytes -> bytes > 0)
                    .reduce(Runtime.getRuntime().maxMemory(), Math::min);
            StartupPolicy.findRequiredPosition(configuration.index(), states)
                    .ifPresent(running.getElectionGuard()::lowerRequiredPosition);
            Optional<String> reason = peers.findReplacementReason(getState(), states, epoch);
            if (reason.isPresent()) {
                LOG.error("leaving the quorum: {}", reason.get());
                replaced = true;
                supervisor.requestRun();
            } else {
                StartupPolicy.findLeader(states)
                        .ifPresent(leader -> recovery.adoptForceId(getState(), leader, polledForceId));
            }
        }
    }

    private void startIfAllowed() throws IOException {
        if (catchingUp) {
            recovery.reloadState();
            eligibleSinceNanos = System.nanoTime();
            catchingUp = false;
        }
        List<MemberState> states = peers.fetchStates();
        if (StartupPolicy.isDataRedundant(configuration.index(), recovery.getStoredState(), states)) {
            recovery.deleteRedundantData();
            return;
        }
        Optional<MemberState> leader = StartupPolicy.findLeader(states);
        leader.ifPresent(recovery::compareWithLeader);
        // A member that has just started looks unreachable until the channel to it has reconnected.
        boolean forced = System.nanoTime() - forcedUntilNanos < 0
                && forcedIndexes.stream()
                        .allMatch(index -> index < states.size() && StartupChecks.isReachable(states.get(index)));
        if (forced && leader.isEmpty()) {
            recovery.keepOmittedData(states);
        }
        waitReason = peers.findWaitReason(getState(), states, forced).orElse("");
        StartupPolicy.Action action = waitReason.isEmpty()
                ? StartupPolicy.chooseAction(configuration.index(), states, forced)
                : StartupPolicy.Action.WAIT;
        Optional<MemberState> requiredPosition = waitReason.isEmpty() && !forced
                ? StartupPolicy.findRequiredPosition(configuration.index(), states)
                : Optional.empty();
        if (requiredPosition.isEmpty()) {
            eligibleSinceNanos = System.nanoTime();
        } else if (System.nanoTime() - eligibleSinceNanos > BARE_QUORUM_TIMEOUT.toNanos()) {
            action = StartupPolicy.Action.VOTE;
        }
        // The members that a forced start omits cannot answer.
        if (action == StartupPolicy.Action.WAIT || !(peers.claimShutdown(states) || forced)) {
            logWaiting(states);
            return;
        }
        ElectionGuard electionGuard;
        if (action == StartupPolicy.Action.CATCH_UP) {
            recovery.keepDivergentData(leader.orElseThrow());
            catchingUp = true;
            recovery.prepareCatchUp(leader.orElseThrow());
            electionGuard = ElectionGuard.createForCatchUp();
        } else {
            recovery.prepareVote(states, forced);
            electionGuard =
                    forced ? ElectionGuard.createUnrestricted() : new ElectionGuard(requiredPosition.orElseThrow());
        }
        LOG.info(
                "starting ZooKeeper: action={}, epoch={}, lastZxid=0x{}",
                action,
                recovery.getStoredState().getEpoch(),
                Long.toHexString(recovery.getStoredState().getLastZxid()));
        oldDataDiscarded = false;
        recovery.recordZooKeeperStart();
        replaced = false;
        zooKeeper = new EmbeddedZooKeeper(
                configuration, storage.getDataDirectory(), electionGuard, () -> peerSuspended, this::prepareExit);
    }

    private void logWaiting(List<MemberState> states) {
        if (System.nanoTime() - nextLogNanos > 0) {
            nextLogNanos = System.nanoTime() + LOG_INTERVAL.toNanos();
            LOG.warn(
                    "not voting: {}",
                    waitReason.isEmpty()
                            ? "waiting for the election; members are "
                                    + states.stream().map(MemberState::getPhase).toList()
                            : waitReason);
        }
    }
}

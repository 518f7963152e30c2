package org.skyshard.cluster.metadata;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FlagRequest;
import org.skyshard.cluster.proto.FlagState;
import org.skyshard.cluster.proto.ForceRequest;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberServiceGrpc;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ProbeRequest;
import org.skyshard.cluster.proto.Quota;
import org.skyshard.cluster.proto.QuotaRequest;
import org.skyshard.cluster.proto.ShutdownRecord;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.ErrorCode;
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
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration SERVING_TIMEOUT = Duration.ofMillis(500);
    private static final Duration FORCE_DURATION = Duration.ofSeconds(30);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(15);

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LOG_DELAY = Duration.ofSeconds(3);
    private static final Duration MEMBERSHIP_CHECK_INTERVAL = Duration.ofMillis(500);

    private static final int BACKUP_BUFFER_BYTES = 1 << 20;

    private final long incarnation = new SecureRandom().nextLong();
    private final MemberConfiguration configuration;
    private final Subscription directoryLock;
    private final MemberStorage storage;
    private final MemberClient client;
    private final RpcServer server;
    private final BackgroundTask supervisor;
    private final BackgroundTask membershipCheck;

    private volatile MemberState storedState;
    private volatile @Nullable EmbeddedZooKeeper zooKeeper;
    private volatile boolean catchingUp;
    private volatile long forcedUntilNanos = System.nanoTime();
    private final Queue<CompletableFuture<Boolean>> servingWaiters = new ConcurrentLinkedQueue<>();
    private volatile long forceId;
    private volatile List<Integer> forcedIndexes = List.of();
    private volatile String waitReason = "";
    private volatile boolean replaced;
    private volatile boolean relocated;
    private volatile boolean diskStalled;
    private volatile long smallestHeapBytes = Runtime.getRuntime().maxMemory();
    private boolean oldDataDiscarded;
    private boolean wasAheadOfLeader;
    private boolean hasKeptOmittedData;
    private long nextLogNanos = System.nanoTime() + LOG_DELAY.toNanos();

    /** Starts the member and returns without waiting for a quorum. */
    public MetadataMember(MemberConfiguration configuration) throws IOException {
        this.configuration = configuration;
        directoryLock = DirectoryLock.lockDirectory(configuration.dataDirectory());
        storage = new MemberStorage(configuration.dataDirectory());
        try {
            storedState = storage.recoverState();
            forceId = storage.readForceId();
            relocated = storage.isRelocated(listAddresses());
        } catch (IOException | RuntimeException failure) {
            directoryLock.close();
            throw failure;
        }
        client = new MemberClient(configuration.members(), configuration.credentials());
        MemberAddress address = configuration.getOwnAddress();
        server = new RpcServer(
                address.getNodeId(),
                configuration.bindHost(),
                address.getControlAddress().getPort(),
                configuration.credentials());
        server.addDiskBoundService(new ControlService());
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

    public MemberState getState() {
        MemberState.Builder state = storedState.toBuilder()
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
        return state.setForceId(forceId)
                .addAllMemberAddresses(listAddresses())
                .setRelocated(relocated)
                .setHeapBytes(Runtime.getRuntime().maxMemory())
                .setIncarnation(incarnation)
                .setWaitReason(waitReason)
                .build();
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
        List<MemberState> states = isServing() ? client.fetchStates(SHUTDOWN_TIMEOUT) : List.of();
        server.close();
        if (running != null) {
            running.close();
            reportShutdown(running, states);
        }
        client.close();
        directoryLock.close();
    }

    static boolean isServing(MemberState state) {
        return state.getPhase() == MemberPhase.MEMBER_PHASE_LEADING
                || state.getPhase() == MemberPhase.MEMBER_PHASE_FOLLOWING;
    }

    private void advanceState() {
        servingWaiters.removeIf(CompletableFuture::isDone);
        try {
            EmbeddedZooKeeper running = zooKeeper;
            if (running == null) {
                startIfAllowed();
            } else if (replaced || !running.isRunning() || running.hasRefusedEpoch()) {
                LOG.warn("ZooKeeper stopped, or this member was replaced or has missed a forced start");
                stopZooKeeper(running);
            } else if (running.hasServed()) {
                if (isServing(running.getState())) {
                    servingWaiters.forEach(waiter -> waiter.complete(true));
                }
                if (!oldDataDiscarded) {
                    storage.discardOldData();
                    storage.recordAddresses(listAddresses());
                    relocated = false;
                    oldDataDiscarded = true;
                    catchingUp = false;
                    LOG.info(
                            "joined the quorum at zxid 0x{}",
                            Long.toHexString(running.getState().getLastZxid()));
                }
            } else if (catchingUp && !isLeaderEstablished() && !running.hasServed()) {
                LOG.warn("the leader disappeared before this member caught up");
                stopZooKeeper(running);
            }
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    /** If this member was needed for the quorum, lets the others accept its vote again without the unreachable members. */
    private void reportShutdown(EmbeddedZooKeeper stopped, List<MemberState> states) {
        ShutdownRecord record = stopped.describeShutdown(configuration.index());
        List<Integer> otherIndexes = IntStream.range(0, states.size())
                .filter(index -> index != configuration.index() && StartupChecks.isReachable(states.get(index)))
                .boxed()
                .toList();
        if (!stopped.isRunning()
                && otherIndexes.size() == states.size() / 2
                && StartupPolicy.findLeader(states)
                        .filter(leader -> leader.getEpoch() == record.getEpoch())
                        .isPresent()) {
            client.reportShutdown(otherIndexes, record, SHUTDOWN_TIMEOUT.multipliedBy(2));
        }
    }

    private void stopZooKeeper(EmbeddedZooKeeper running) {
        catchingUp = true;
        zooKeeper = null;
        running.close();
    }

    private boolean isLeaderEstablished() {
        return StartupPolicy.findLeader(client.fetchStates(POLL_TIMEOUT)).isPresent();
    }

    /**
     * A member may be replaced while it is paused or cut off, and then return without a restart. It believes the leader, or else a
     * majority: its votes could keep the others from electing one.
     */
    private void detectReplacement() {
        EmbeddedZooKeeper running = zooKeeper;
        if (running != null && !replaced) {
            // A member that catches up has no vote. A forced start raises the accepted epoch even if it fails.
            long epoch = catchingUp ? 0 : running.getAcceptedEpoch();
            long polledForceId = forceId;
            List<MemberState> states = client.fetchStates(POLL_TIMEOUT);
            smallestHeapBytes = states.stream()
                    .mapToLong(MemberState::getHeapBytes)
                    .filter(bytes -> bytes > 0)
                    .reduce(Runtime.getRuntime().maxMemory(), Math::min);
            Optional<MemberState> leader = StartupPolicy.findLeader(states);
            List<String> reasons = leader.map(List::of).orElse(states).stream()
                    .flatMap(observer -> StartupChecks.checkMembership(
                            configuration.index(), getState(), states, observer::equals, this::mayBeReachedBy)
                            .or(() -> checkRecognition(states, observer::equals, false))
                            .stream())
                    .toList();
            if (reasons.size() > (leader.isPresent() ? 0 : states.size() / 2)) {
                LOG.error("leaving the quorum: {}", reasons.getFirst());
                replaced = true;
                supervisor.requestRun();
            } else if (states.stream()
                            .filter(state -> isServing(state) && state.getEpoch() < epoch)
                            .count()
                    > states.size() / 2) {
                // A majority had left all lower epochs before the poll, so only a forced start or a restore can have
                // returned it to one.
                LOG.error("not voting: a majority serves an epoch below this member's epoch {}", epoch);
                replaced = true;
                supervisor.requestRun();
            } else {
                leader.ifPresent(state -> adoptForceId(state, polledForceId));
            }
        }
    }

    /**
     * Checks that the other members that {@code isObserver} accepts reach this process at its address. A host name may have moved to a
     * replacement, and still resolve to this machine here. A member of an earlier version has no incarnation, and cannot tell.
     */
    private Optional<String> checkRecognition(
            List<MemberState> states, Predicate<MemberState> isObserver, boolean requiresAnswer) {
        for (int index = 0; index < states.size(); index++) {
            if (index != configuration.index()
                    && states.get(index).getIncarnation() != 0
                    && isObserver.test(states.get(index))) {
                MemberState seen = client.probeMember(index, configuration.index(), POLL_TIMEOUT);
                if (seen.getIncarnation() != incarnation && (requiresAnswer || StartupChecks.isReachable(seen))) {
                    return Optional.of("metadata-" + index + " reaches "
                            + (StartupChecks.isReachable(seen) ? "another" : "no")
                            + " process at " + configuration.getOwnAddress().formatClientAddress()
                            + "; if this member was replaced, stop it for good");
                }
            }
        }
        return Optional.empty();
    }

    private boolean isReachedBy(int observerIndex) {
        return client.probeMember(observerIndex, configuration.index(), POLL_TIMEOUT)
                        .getIncarnation()
                == incarnation;
    }

    /** An observer that has just stopped says nothing about this process. */
    private boolean mayBeReachedBy(int observerIndex) {
        return client.tryProbeMember(observerIndex, configuration.index(), POLL_TIMEOUT)
                .map(seen -> seen.getIncarnation() == incarnation)
                .orElse(true);
    }

    private void startIfAllowed() throws IOException {
        if (catchingUp) {
            storedState = storage.recoverState();
            catchingUp = false;
        }
        List<MemberState> states = client.fetchStates(POLL_TIMEOUT);
        if (StartupPolicy.isDataRedundant(configuration.index(), storedState, states)) {
            storage.deleteRedundantData();
            storedState = storage.recoverState();
            return;
        }
        Optional<MemberState> leader = StartupPolicy.findLeader(states);
        wasAheadOfLeader |= leader.filter(state -> StartupPolicy.LOG_ORDER.compare(storedState, state) > 0)
                .isPresent();
        // A member that has just started looks unreachable until the channel to it has reconnected.
        boolean forced = System.nanoTime() - forcedUntilNanos < 0
                && forcedIndexes.stream()
                        .allMatch(index -> index < states.size() && StartupChecks.isReachable(states.get(index)));
        if (forced && leader.isEmpty()) {
            keepOmittedData(states);
        }
        waitReason = StartupChecks.checkMembership(
                        configuration.index(), getState(), states, _ -> true, this::isReachedBy)
                .or(() -> StartupPolicy.findWaitReason(configuration.index(), states, forced))
                .or(() -> checkRecognition(
                        states, state -> leader.isEmpty() || leader.get().equals(state), true))
                .orElse("");
        StartupPolicy.Action action = waitReason.isEmpty()
                ? StartupPolicy.chooseAction(configuration.index(), states, forced)
                : StartupPolicy.Action.WAIT;
        switch (action) {
            case WAIT -> {
                logWaiting(states);
                return;
            }
            case CATCH_UP -> {
                keepDivergentData(leader.orElseThrow());
                catchingUp = true;
                storage.prepareCatchUp();
            }
            case VOTE -> {
                MemberState newest = Collections.max(
                        states.stream().filter(StartupChecks::isReachable).toList(), StartupPolicy.LOG_ORDER);
                if (!forced) {
                    keepDivergentData(newest);
                }
                storage.prepareVote(storedState);
                if (forced) {
                    storage.raiseAcceptedEpoch(
                            StartupPolicy.computeForcedEpoch(newest.getEpoch(), forceId, Instant.now()));
                }
            }
        }
        LOG.info(
                "starting ZooKeeper: action={}, epoch={}, lastZxid=0x{}",
                action,
                storedState.getEpoch(),
                Long.toHexString(storedState.getLastZxid()));
        oldDataDiscarded = false;
        hasKeptOmittedData = false;
        replaced = false;
        zooKeeper = new EmbeddedZooKeeper(configuration, storage.getDataDirectory());
    }

    /** Keeps a copy of a log that an earlier forced start has omitted. The present one has overwritten the force IDs that show it. */
    private void keepOmittedData(List<MemberState> states) throws IOException {
        if (!hasKeptOmittedData
                && StartupChecks.hasChanges(storedState)
                && states.stream()
                        .anyMatch(state -> state.getEpoch() - storedState.getEpoch()
                                > StartupPolicy.MIN_FORCED_EPOCH_INCREMENT / 2)) {
            LOG.warn("a forced start has omitted this member's log, which is kept in {}", storage.keepReplacedData());
            hasKeptOmittedData = true;
        }
    }

    /** Keeps a copy of a log that may have writes which the leader lacks. */
    private void keepDivergentData(MemberState leader) throws IOException {
        boolean missedForcedStart = leader.getForceId() != forceId;
        if (StartupChecks.hasChanges(storedState) && (wasAheadOfLeader || missedForcedStart || relocated)) {
            LOG.warn(
                    "the leader may lack writes of this member's log, which is kept in {}", storage.keepReplacedData());
        }
        wasAheadOfLeader = false;
        if (missedForcedStart) {
            if (leader.getForceId() != 0 && StartupPolicy.LOG_ORDER.compare(storedState, leader) > 0) {
                // An interrupted catch-up would restore this log, which would then win an election under the leader's
                // force ID.
                storage.deleteRedundantData();
                storedState = storage.recoverState();
            }
            recordForceId(leader.getForceId());
        }
    }

    /** A member that follows {@code leader} has its log, even if it was paused or cut off during the forced start. */
    private synchronized void adoptForceId(MemberState leader, long polledForceId) {
        MemberState own = getState();
        if (own.getPhase() == MemberPhase.MEMBER_PHASE_FOLLOWING
                && own.getEpoch() == leader.getEpoch()
                && forceId == polledForceId
                && forceId != leader.getForceId()) {
            try {
                recordForceId(leader.getForceId());
            } catch (IOException failure) {
                throw SkyshardException.classify(failure);
            }
        }
    }

    private synchronized void recordForceId(long id) throws IOException {
        storage.writeForceId(id);
        forceId = id;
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

    private final class ControlService extends MemberServiceGrpc.MemberServiceImplBase {
        private final MemberFlags flags = new MemberFlags();

        @Override
        public void getMemberState(EmptyMessage request, StreamObserver<MemberState> observer) {
            RpcErrors.sendResponse(
                    observer,
                    () -> diskStalled
                            ? MemberState.newBuilder()
                                    .setWaitReason("a write to " + configuration.dataDirectory() + " hangs")
                                    .build()
                            : getState());
        }

        @Override
        public void awaitServing(EmptyMessage request, StreamObserver<MemberState> observer) {
            if (isServing()) {
                getMemberState(request, observer);
                return;
            }
            CompletableFuture<Boolean> waiter = new CompletableFuture<>();
            servingWaiters.add(waiter);
            var _ = waiter.completeOnTimeout(false, SERVING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .thenRun(() -> getMemberState(request, observer));
        }

        @Override
        public void updateFlag(FlagRequest request, StreamObserver<FlagState> observer) {
            RpcErrors.sendResponse(
                    observer,
                    () -> flags.updateFlag(request)
                            .setMemberCount(configuration.members().size())
                            .build());
        }

        @Override
        public void getAllowance(QuotaRequest request, StreamObserver<Quota> observer) {
            RpcErrors.sendResponse(observer, () -> {
                EmbeddedZooKeeper running = zooKeeper;
                if (running == null || !isServing()) {
                    throw new SkyshardException(ErrorCode.UNAVAILABLE, "this member is not part of a quorum");
                }
                return Quota.newBuilder()
                        .setByteCount(HeapQuota.computeQuota(
                                running.getTree(), request.getPath(), smallestHeapBytes, request.getMaximumBytes()))
                        .build();
            });
        }

        @Override
        public void forceStart(ForceRequest request, StreamObserver<EmptyMessage> observer) {
            LOG.warn("an operator allowed a start without the writes of unreachable, empty or damaged members");
            RpcErrors.sendResponse(observer, () -> {
                try {
                    recordForceId(request.getForceId());
                } catch (IOException failure) {
                    throw SkyshardException.classify(failure);
                }
                Optional.ofNullable(zooKeeper).ifPresent(EmbeddedZooKeeper::expectForcedEpoch);
                forcedIndexes = request.getReachableIndexesList();
                forcedUntilNanos = System.nanoTime() + FORCE_DURATION.toNanos();
                return EmptyMessage.getDefaultInstance();
            });
        }

        @Override
        public void probeMember(ProbeRequest request, StreamObserver<MemberState> observer) {
            RpcErrors.sendResponse(observer, () -> client.fetchState(request.getMemberIndex(), PROBE_TIMEOUT));
        }

        @Override
        public void recordShutdown(ShutdownRecord request, StreamObserver<EmptyMessage> observer) {
            EmbeddedZooKeeper running = zooKeeper;
            if (running != null && running.hasServed()) {
                running.recordShutdown(request, SHUTDOWN_TIMEOUT);
            }
            RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
        }

        @Override
        public void createBackup(EmptyMessage request, StreamObserver<FileBlock> observer) {
            try {
                EmbeddedZooKeeper running = zooKeeper;
                if (running == null) {
                    throw EmbeddedZooKeeper.createLeaderChangeException();
                }
                storage.writeBackup(
                        running,
                        new BufferedOutputStream(
                                new BlockOutputStream((ServerCallStreamObserver<FileBlock>) observer),
                                BACKUP_BUFFER_BYTES));
                observer.onCompleted();
            } catch (IOException | RuntimeException failure) {
                observer.onError(RpcErrors.toStatusException(failure));
            }
        }
    }
}

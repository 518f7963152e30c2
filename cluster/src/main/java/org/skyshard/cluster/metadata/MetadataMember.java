package org.skyshard.cluster.metadata;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FlagRequest;
import org.skyshard.cluster.proto.FlagState;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberServiceGrpc;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A metadata node: ZooKeeper, started only when {@link StartupPolicy} allows it.
 *
 * <p>Transitions: WAITING to CATCHING_UP or ELECTING; CATCHING_UP to FOLLOWING, or back to WAITING if the leader
 * disappears first; ELECTING, FOLLOWING and LEADING to each other; any phase to WAITING if ZooKeeper stops.
 */
public final class MetadataMember implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataMember.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SERVING_TIMEOUT = Duration.ofMillis(500);
    private static final Duration FORCE_DURATION = Duration.ofSeconds(30);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(15);

    private final MemberConfiguration configuration;
    private final Subscription directoryLock;
    private final MemberStorage storage;
    private final MemberClient client;
    private final RpcServer server;
    private final BackgroundTask supervisor;

    private volatile MemberState storedState;
    private volatile @Nullable EmbeddedZooKeeper zooKeeper;
    private volatile boolean catchingUp;
    private volatile long forcedUntilNanos = System.nanoTime();
    private final Queue<CompletableFuture<Boolean>> servingWaiters = new ConcurrentLinkedQueue<>();
    private boolean oldDataDiscarded;
    private long lastLogNanos = System.nanoTime();

    /** Starts the member and returns without waiting for a quorum. */
    public MetadataMember(MemberConfiguration configuration) throws IOException {
        this.configuration = configuration;
        directoryLock = DirectoryLock.lockDirectory(configuration.dataDirectory());
        storage = new MemberStorage(configuration.dataDirectory());
        storedState = storage.recoverState();
        client = new MemberClient(configuration.members(), configuration.credentials());
        MemberAddress address = configuration.getOwnAddress();
        server = new RpcServer(
                address.getNodeId(),
                configuration.bindHost(),
                address.getControlAddress().getPort(),
                configuration.credentials());
        server.addDiskBoundService(new ControlService());
        supervisor = new BackgroundTask("metadata-supervisor", Duration.ofMillis(100), this::advanceState);
        supervisor.start();
    }

    /** Returns whether this member is part of an established quorum. */
    public boolean isServing() {
        return isServing(getState());
    }

    public MemberState getState() {
        EmbeddedZooKeeper running = zooKeeper;
        if (running != null) {
            MemberState state = running.getState();
            if (!catchingUp || isServing(state)) {
                return state;
            }
        }
        return storedState.toBuilder()
                .setPhase(catchingUp ? MemberPhase.MEMBER_PHASE_CATCHING_UP : MemberPhase.MEMBER_PHASE_WAITING)
                .build();
    }

    @Override
    public void close() {
        supervisor.close();
        server.close();
        EmbeddedZooKeeper running = zooKeeper;
        if (running != null) {
            running.close();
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
            } else if (isServing(running.getState()) && running.isRunning()) {
                servingWaiters.forEach(waiter -> waiter.complete(true));
                if (!oldDataDiscarded) {
                    storage.discardOldData();
                    oldDataDiscarded = true;
                    catchingUp = false;
                    LOG.info(
                            "joined the quorum at zxid 0x{}",
                            Long.toHexString(running.getState().getLastZxid()));
                }
            } else if (!running.isRunning() || (catchingUp && !isLeaderEstablished())) {
                LOG.warn("ZooKeeper stopped, or the leader disappeared before this member caught up");
                catchingUp = true;
                running.close();
                zooKeeper = null;
            }
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    private boolean isLeaderEstablished() {
        return client.fetchStates(POLL_TIMEOUT).stream()
                .anyMatch(state -> state.getPhase() == MemberPhase.MEMBER_PHASE_LEADING);
    }

    private void startIfAllowed() throws IOException {
        if (catchingUp) {
            storedState = storage.recoverState();
            catchingUp = false;
        }
        List<MemberState> states = client.fetchStates(POLL_TIMEOUT);
        StartupPolicy.Action action =
                StartupPolicy.chooseAction(configuration.index(), states, System.nanoTime() - forcedUntilNanos < 0);
        switch (action) {
            case WAIT -> {
                logWaiting(states);
                return;
            }
            case CATCH_UP -> {
                catchingUp = true;
                storage.prepareCatchUp();
            }
            case VOTE -> storage.prepareVote(storedState);
        }
        LOG.info(
                "starting ZooKeeper: action={}, epoch={}, lastZxid=0x{}",
                action,
                storedState.getEpoch(),
                Long.toHexString(storedState.getLastZxid()));
        oldDataDiscarded = false;
        zooKeeper = new EmbeddedZooKeeper(configuration, storage.getDataDirectory());
    }

    private void logWaiting(List<MemberState> states) {
        if (System.nanoTime() - lastLogNanos > LOG_INTERVAL.toNanos()) {
            lastLogNanos = System.nanoTime();
            LOG.warn(
                    "not voting until a leader is established or all members have compared logs; members are {}; see 'skyshard metadata status'",
                    states.stream().map(MemberState::getPhase).toList());
        }
    }

    private final class ControlService extends MemberServiceGrpc.MemberServiceImplBase {
        private final long incarnation = new SecureRandom().nextLong();

        /** See {@link QuorumFlags}. There is one for each publish or drop. */
        private final Set<Long> setFlagIds = ConcurrentHashMap.newKeySet();

        @Override
        public void getMemberState(EmptyMessage request, StreamObserver<MemberState> observer) {
            RpcErrors.sendResponse(observer, MetadataMember.this::getState);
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
            if (request.getSet()) {
                setFlagIds.add(request.getId());
            }
            RpcErrors.sendResponse(
                    observer,
                    () -> FlagState.newBuilder()
                            .setSet(setFlagIds.contains(request.getId()))
                            .setIncarnation(incarnation)
                            .setMemberCount(configuration.members().size())
                            .build());
        }

        @Override
        public void forceStart(EmptyMessage request, StreamObserver<EmptyMessage> observer) {
            LOG.warn("an operator allowed a start without the unreachable members");
            forcedUntilNanos = System.nanoTime() + FORCE_DURATION.toNanos();
            RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
        }

        @Override
        public void createBackup(EmptyMessage request, StreamObserver<FileBlock> observer) {
            try {
                FileBlocks.splitBytes(storage.createBackup()).forEach(observer::onNext);
                observer.onCompleted();
            } catch (IOException | RuntimeException failure) {
                observer.onError(RpcErrors.toStatusException(failure));
            }
        }
    }
}

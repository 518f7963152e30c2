package org.skyshard.cluster.metadata;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.database.ReplayCountingDatabase;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.cluster.proto.ShutdownRecord;
import org.skyshard.cluster.security.LocalAccount;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.security.OwnAccountConnectionFactory;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a ZooKeeper quorum peer in this process. */
final class EmbeddedZooKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
    private static final int TICK_MILLIS = 250;

    /** Bounds a new leader's wait for a quorum to connect and accept its epoch, during which it cannot vote for another member. */
    private static final int DISCOVERY_TICKS = 5_000 / TICK_MILLIS;

    /** The epochs of two forced starts differ only by the seconds between them, so a larger increment may come from one. */
    private static final long MAX_ELECTION_EPOCH_INCREMENT = 3;

    private static final Duration CONNECTION_RESET_INTERVAL = Duration.ofSeconds(2);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(4);

    /** A snapshot taken under writes, which is consistent together with the log up to {@code endZxid}. */
    record LeaderSnapshot(File file, long endZxid) {}

    static {
        ZooKeeperProperties.setSystemProperties();
        // This class replaces the process's handler of uncaught exceptions by one that only logs.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        Reflection.initialize(NIOServerCnxnFactory.class);
        if (handler != null) {
            Thread.setDefaultUncaughtExceptionHandler(handler);
        }
    }

    private final CompletableFuture<Peer> startedPeer = new CompletableFuture<>();
    private final DatadirCleanupManager cleanup;
    private final Thread thread;
    private final Peer peer;
    private final FailStopTransactionLog log;
    private final BooleanSupplier isSuspended;
    private final ElectionGuard electionGuard;
    private final LogBacklog backlog = new LogBacklog(Runtime.getRuntime().maxMemory());
    private final BackgroundTask connectionReset;
    private boolean wasLooking;
    private volatile boolean hasServed;
    private volatile boolean expectsForcedEpoch;
    private volatile boolean hasRefusedEpoch;
    private volatile boolean hasRejectedLeader;
    private volatile @Nullable QuorumCnxManager electionConnections;

    EmbeddedZooKeeper(MemberConfiguration member, Path dataDirectory) throws IOException {
        this(member, dataDirectory, ElectionGuard.createUnrestricted(), () -> false, () -> {});
    }

    /**
     * Returns once the data is loaded and the election has begun.
     *
     * @param isSuspended whether the peer must leave its quorum and stay out of elections
     * @param exitListener runs before the process exits on an unrecoverable error, such as a failed write
     */
    EmbeddedZooKeeper(
            MemberConfiguration member,
            Path dataDirectory,
            ElectionGuard electionGuard,
            BooleanSupplier isSuspended,
            Runnable exitListener)
            throws IOException {
        this.isSuspended = () -> isSuspended.getAsBoolean() || backlog.isExceeded();
        this.electionGuard = electionGuard;
        ServiceUtils.setSystemExitProcedure(exitCode -> haltProcess(exitCode, exitListener));
        Files.writeString(dataDirectory.resolve("myid"), Integer.toString(member.index() + 1));
        QuorumPeerConfig configuration = new QuorumPeerConfig();
        try {
            configuration.parseProperties(createProperties(member, dataDirectory));
        } catch (QuorumPeerConfig.ConfigException failure) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "invalid metadata configuration: " + failure.getMessage(), failure);
        }
        log = new FailStopTransactionLog(dataDirectory.toAbsolutePath());
        thread = Thread.ofPlatform().daemon().name("zookeeper").start(() -> runPeer(configuration));
        try {
            peer = startedPeer.join();
        } catch (CompletionException failure) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "cannot start ZooKeeper: " + failure.getCause(), failure);
        }
        cleanup = new DatadirCleanupManager(dataDirectory.toFile(), dataDirectory.toFile(), 3, 1);
        cleanup.start();
        connectionReset =
                new BackgroundTask("metadata-election", CONNECTION_RESET_INTERVAL, this::resetElectionConnections);
        connectionReset.start();
    }

    boolean isRunning() {
        return thread.isAlive();
    }

    /** Returns whether this run has been part of an established quorum, however briefly. */
    boolean hasServed() {
        return hasServed;
    }

    /** Lets this run follow the leader of a forced start that includes it, until it is part of a quorum. No effect while it is. */
    void expectForcedEpoch() {
        expectsForcedEpoch = true;
        // Checked after the write, so that a concurrent transition to BROADCAST cannot leave the flag set.
        if (peer.getZabState() == QuorumPeer.ZabState.BROADCAST) {
            expectsForcedEpoch = false;
        }
    }

    /** Returns the epoch below which this run rejects a leader. */
    long getAcceptedEpoch() {
        try {
            return peer.getAcceptedEpoch();
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    /** Returns whether a leader had the epoch of a forced start that this run was not part of. Only a new run can follow it. */
    boolean hasRefusedEpoch() {
        return hasRefusedEpoch;
    }

    MemberState getState() {
        MemberPhase phase = MemberPhase.MEMBER_PHASE_ELECTING;
        if (peer.getZabState() == QuorumPeer.ZabState.BROADCAST) {
            phase = switch (peer.getPeerState()) {
                case LEADING -> MemberPhase.MEMBER_PHASE_LEADING;
                case FOLLOWING -> MemberPhase.MEMBER_PHASE_FOLLOWING;
                case LOOKING, OBSERVING -> MemberPhase.MEMBER_PHASE_ELECTING;
            };
        }
        try {
            long epoch = peer.getCurrentEpoch();
            // A follower has acknowledged transactions that its tree does not have yet.
            long syncedZxid = log.getSyncedZxid();
            return MemberState.newBuilder()
                    .setPhase(phase)
                    .setEpoch(epoch)
                    .setLastZxid(
                            ZxidUtils.getEpochFromZxid(syncedZxid) == epoch
                                    ? Math.max(syncedZxid, peer.getLastProcessedZxid())
                                    : peer.getLastProcessedZxid())
                    .setStoreId(StoreIdentity.readStoreId(peer.getDatabase().getDataTree()))
                    .build();
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    DataTree getTree() {
        return peer.getDatabase().getDataTree();
    }

    /** Returns whether the peer has no role, not even one that it is still starting or ending. */
    boolean isElecting() {
        return peer.getZabState() == QuorumPeer.ZabState.ELECTION;
    }

    ElectionGuard getElectionGuard() {
        return electionGuard;
    }

    /** Returns whether this run has rejected the result of an election. */
    boolean hasRejectedLeader() {
        return hasRejectedLeader;
    }

    /** From now on, this run acknowledges no transaction and no epoch. The process must exit afterwards. */
    void blockAcknowledgments() {
        log.blockSyncs();
    }

    /** Returns the final position of this run, after {@link #close} or {@link #blockAcknowledgments}. */
    ShutdownRecord describeShutdown(int memberIndex) {
        return ShutdownRecord.newBuilder()
                .setMemberIndex(memberIndex)
                .setEpoch(getState().getEpoch())
                .setLastZxid(log.getStoredZxid())
                .build();
    }

    /**
     * Writes the leader's tree into the data directory {@code destination}. Returns once every transaction that was proposed
     * before the snapshot ended is committed and in this member's log, which a commit does not wait for.
     */
    LeaderSnapshot saveLeaderSnapshot(Path destination) throws IOException {
        Leader leader = peer.leader;
        if (leader == null || getState().getPhase() != MemberPhase.MEMBER_PHASE_LEADING) {
            throw createLeaderChangeException();
        }
        FileTxnSnapLog writer = new FileTxnSnapLog(destination.toFile(), destination.toFile());
        try {
            ZKDatabase database = peer.getDatabase();
            File file = writer.save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
            long endZxid = leader.getLastProposed();
            boolean isLogged = Concurrency.waitUntil(
                    () -> peer.leader != leader
                            || ZxidUtils.getCounterFromZxid(endZxid) == 0
                            || Math.min(peer.getLastProcessedZxid(), log.getSyncedZxid()) >= endZxid,
                    COMMIT_TIMEOUT);
            if (!isLogged || peer.leader != leader) {
                throw createLeaderChangeException();
            }
            return new LeaderSnapshot(file, endZxid);
        } finally {
            writer.close();
        }
    }

    static SkyshardException createLeaderChangeException() {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE, "the metadata leader changed or stalled during the backup; run it again");
    }

    @Override
    public void close() {
        connectionReset.close();
        cleanup.shutdown();
        peer.shutdown();
        Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(10));
    }

    /**
     * ZooKeeper replaces an election connection only after an I/O error. After lost packets its votes would wait for TCP's
     * retransmission timer, of up to two minutes. Each new connection repeats the last vote.
     */
    private void resetElectionConnections() {
        boolean isLooking = isElecting();
        QuorumCnxManager connections = electionConnections;
        if (isLooking && wasLooking && connections != null) {
            connections.softHalt();
            connections.connectAll();
        }
        wasLooking = isLooking;
    }

    /** {@code System.exit} would run the shutdown hook, which waits for the very thread that has failed. */
    private static void haltProcess(int exitCode, Runnable exitListener) {
        try {
            Uninterruptibles.joinUninterruptibly(
                    Thread.ofPlatform().daemon().name("metadata-exit").start(exitListener), EXIT_TIMEOUT);
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    private void runPeer(QuorumPeerConfig configuration) {
        try {
            new QuorumPeerMain() {
                @Override
                protected QuorumPeer getQuorumPeer() throws SaslException {
                    return new Peer();
                }
            }.runFromConfig(configuration);
        } catch (Throwable failure) {
            if (!startedPeer.completeExceptionally(failure)) {
                LOG.error("ZooKeeper stopped", failure);
            }
        }
    }

    private final class Peer extends QuorumPeer {
        Peer() throws SaslException {
            super.setTxnFactory(log);
        }

        /** Keeps the constructor's log instead of the default one that {@link QuorumPeerMain} supplies. */
        @Override
        public void setTxnFactory(FileTxnSnapLog defaultLog) {}

        @Override
        public void setZKDatabase(ZKDatabase defaultDatabase) {
            super.setZKDatabase(new ReplayCountingDatabase(log) {
                @Override
                public void addCommittedProposal(Request request) {
                    super.addCommittedProposal(request);
                    if (getZabState() == ZabState.BROADCAST) {
                        byte[] data = request.getSerializeData();
                        backlog.addTransaction(
                                request.zxid, data == null ? 0 : data.length, log.getSyncedZxid(), System.nanoTime());
                    }
                }
            });
        }

        @Override
        public synchronized void start() {
            try {
                super.start();
            } catch (RuntimeException failure) {
                // Releases the client port for the next attempt.
                shutdown();
                throw failure;
            }
            startedPeer.complete(this);
        }

        /** A leader and a follower poll this, and end their role once it is false. A follower that still synchronizes would acknowledge an incomplete log. */
        @Override
        public boolean isRunning() {
            return super.isRunning() && !(isSuspended.getAsBoolean() && getZabState() == ZabState.BROADCAST);
        }

        /** A leader that ends its role calls this first, and would disconnect its followers only after it has flushed its log. */
        @Override
        public void closeAllConnections() {
            Leader endingLeader = leader;
            if (endingLeader != null && isSuspended.getAsBoolean()) {
                endingLeader.getLearners().forEach(LearnerHandler::shutdown);
            }
            super.closeAllConnections();
        }

        /** The end of a role waits for the disk. If the peer still answered as the leader meanwhile, the others would keep rejoining it. */
        @Override
        public synchronized ServerState getPeerState() {
            return isSuspended.getAsBoolean() ? ServerState.LOOKING : super.getPeerState();
        }

        /** Precedes each election, which it delays until the suspension has ended. */
        @Override
        protected Election makeLEStrategy() {
            // A suspension may have begun between an election and the role that it assigned.
            setPeerState(ServerState.LOOKING);
            if (backlog.isExceeded()) {
                LOG.warn("this member left the quorum, because its disk fell too far behind the others");
            }
            backlog.clearTransactions();
            while (isSuspended.getAsBoolean() && super.isRunning()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(TICK_MILLIS));
            }
            return super.makeLEStrategy();
        }

        /** Follows each election. The peer takes no role if its state is LOOKING again, and so accepts no epoch from that leader. */
        @Override
        public synchronized void setCurrentVote(@Nullable Vote vote) {
            // Without data, ZooKeeper joins only an established quorum.
            if (vote != null
                    && getZabState() == ZabState.ELECTION
                    && getLastProcessedZxid() >= 0
                    && !electionGuard.acceptsLeader(vote.getPeerEpoch(), vote.getZxid())) {
                LOG.warn(
                        "rejecting metadata-{} as the leader: its log (epoch {}, zxid 0x{}) may lack an acknowledged write",
                        vote.getId() - 1,
                        vote.getPeerEpoch(),
                        Long.toHexString(vote.getZxid()));
                hasRejectedLeader = true;
                setPeerState(ServerState.LOOKING);
            } else {
                super.setCurrentVote(vote);
            }
        }

        /**
         * ZooKeeper takes a new leader's snapshot before a quorum has its log. If another leader then truncated that log, the snapshot
         * would bring the truncated transactions back. Once a quorum has the log, the followers wait only {@code syncLimit}, which a large
         * snapshot exceeds. So only a member without followers takes one.
         */
        @Override
        protected Leader makeLeader(FileTxnSnapLog logFactory) throws IOException, X509Exception {
            return new Leader(this, new LeaderZooKeeperServer(logFactory, this, getZkDb()) {
                @Override
                public @Nullable File takeSnapshot() throws IOException {
                    return getZabState() == ZabState.DISCOVERY && getQuorumSize() > 1 ? null : super.takeSnapshot();
                }
            }) {
                @Override
                public QuorumAuthServer getQuorumAuthServer() {
                    return new QuorumAuthServer() {
                        @Override
                        public void authenticate(Socket socket, DataInputStream input) throws SaslException {
                            if (!acceptsConnection(socket)) {
                                throw new SaslException("the peer is not a trusted local account");
                            }
                        }

                        @Override
                        public void shutdown() {}
                    };
                }
            };
        }

        @Override
        public QuorumCnxManager createCnxnManager() {
            QuorumCnxManager connections =
                    new QuorumCnxManager(
                            this,
                            getMyId(),
                            getView(),
                            new NullQuorumAuthServer(),
                            new NullQuorumAuthLearner(),
                            getTickTime() * getSyncLimit(),
                            getQuorumListenOnAllIPs(),
                            quorumCnxnThreadsSize,
                            false) {
                        @Override
                        public void receiveConnection(Socket socket) {
                            if (acceptsConnection(socket)) {
                                super.receiveConnection(socket);
                            } else {
                                IOUtils.closeStream(socket);
                            }
                        }
                    };
            electionConnections = connections;
            return connections;
        }

        private boolean acceptsConnection(Socket socket) {
            return isSslQuorum() || LocalAccount.hasTrustedPeer(socket);
        }

        /** The configured limit is long enough to transfer a snapshot, which follows the discovery. */
        @Override
        public int getInitLimit() {
            return getZabState() == ZabState.DISCOVERY ? DISCOVERY_TICKS : super.getInitLimit();
        }

        @Override
        public void setZabState(ZabState state) {
            if (state == ZabState.BROADCAST) {
                hasServed = true;
                electionGuard.removeRestriction();
            }
            super.setZabState(state);
            if (state == ZabState.BROADCAST) {
                expectsForcedEpoch = false;
            }
        }

        @Override
        public void setCurrentEpoch(long epoch) throws IOException {
            super.setCurrentEpoch(epoch);
            log.syncDirectory();
        }

        @Override
        public void setAcceptedEpoch(long epoch) throws IOException {
            // A forced start may have omitted this member while it ran. The leader's state is about to replace its own.
            long increment = epoch - getAcceptedEpoch();
            boolean isForcedEpoch = increment > StartupPolicy.MIN_FORCED_EPOCH_INCREMENT / 2;
            boolean followsForcedStart = getAcceptedEpoch() >= StartupPolicy.MIN_FORCED_EPOCH_INCREMENT;
            if (hasServed && (isForcedEpoch || (followsForcedStart && increment > MAX_ELECTION_EPOCH_INCREMENT))) {
                // If this log follows a forced start too, a wrong clock may have reversed their order. The startup
                // checks decide.
                if (!expectsForcedEpoch
                        && super.getPeerState() == ServerState.FOLLOWING
                        && isForcedEpoch
                        && followsForcedStart) {
                    hasRefusedEpoch = true;
                    throw new IOException(
                            "the leader's epoch " + epoch + " is from a forced start without this member");
                }
                LOG.warn(
                        "the store may have been started by force; this member's earlier log is kept in {}",
                        DataDirectoryRecovery.keepReplacedCopy(
                                log.getDataLogDir().toPath().resolveSibling("")));
            }
            super.setAcceptedEpoch(epoch);
            log.syncDirectory();
        }

        ZKDatabase getDatabase() {
            return getZkDb();
        }

        /** Unlike {@code getLastLoggedZxid}, never reloads the database, which a synchronization may be replacing. */
        long getLastProcessedZxid() {
            return getZkDb().getDataTreeLastProcessedZxid();
        }
    }

    private static Properties createProperties(MemberConfiguration member, Path dataDirectory) {
        Properties properties = new Properties();
        properties.setProperty("dataDir", dataDirectory.toAbsolutePath().toString());
        properties.setProperty("tickTime", Integer.toString(TICK_MILLIS));
        properties.setProperty("initLimit", Integer.toString(60_000 / TICK_MILLIS));
        properties.setProperty("syncLimit", Integer.toString(3_000 / TICK_MILLIS));
        // Bounds the attempts to reach a leader that has just failed; the default is initLimit.
        properties.setProperty("connectToLearnerMasterLimit", Integer.toString(2_000 / TICK_MILLIS));
        properties.setProperty("minSessionTimeout", "1000");
        properties.setProperty("maxSessionTimeout", "120000");
        properties.setProperty("maxClientCnxns", "0");
        properties.setProperty("clientPortListenBacklog", "2048");
        properties.setProperty("standaloneEnabled", "false");
        properties.setProperty(
                "quorumListenOnAllIPs",
                Boolean.toString(
                        new InetSocketAddress(member.bindHost(), 0).getAddress().isAnyLocalAddress()));
        // ZooKeeper turns the following keys into system properties.
        properties.setProperty("admin.enableServer", "false");
        properties.setProperty("jmx.log4j.disable", "true");
        properties.setProperty("preAllocSize", "4096");
        properties.setProperty("cnxTimeout", "2000");
        properties.setProperty("fastleader.maxNotificationInterval", "1000");
        properties.setProperty("electionPortBindRetry", "0");
        properties.setProperty("nio.numSelectorThreads", "1");
        for (MemberAddress address : member.members()) {
            properties.setProperty("server." + (address.index() + 1), address.formatQuorumAddress());
        }
        NodeCredentials credentials = member.credentials();
        String portKey = credentials == null ? "clientPort" : "secureClientPort";
        properties.setProperty(portKey, Integer.toString(member.getOwnAddress().clientPort()));
        properties.setProperty(portKey + "Address", member.bindHost());
        properties.setProperty(
                "serverCnxnFactory",
                credentials == null
                        ? OwnAccountConnectionFactory.class.getName()
                        : "org.apache.zookeeper.server.NettyServerCnxnFactory");
        if (credentials != null) {
            properties.setProperty("sslQuorum", "true");
            properties.putAll(credentials.createZooKeeperProperties("ssl."));
            properties.putAll(credentials.createZooKeeperProperties("ssl.quorum."));
        }
        return properties;
    }
}

package org.skyshard.cluster.metadata;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.common.PathUtils;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link MetadataStore} over ZooKeeper. */
public final class ZooKeeperStore implements MetadataStore, AutoCloseable {
    public static final Duration DEFAULT_SESSION_TIMEOUT =
            Settings.EMPTY.getValue(NodeSettings.METADATA_SESSION_TIMEOUT);

    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperStore.class);
    static final String BARRIER_PATH = "/barrier";
    private static final int OPERATION_OVERHEAD_BYTES = 64;
    private static final byte[] NO_DATA = {};

    private final ZooKeeperSession session;
    private final List<Runnable> connectionListeners = new CopyOnWriteArrayList<>();
    private final List<SubtreeWatch> watches = new CopyOnWriteArrayList<>();
    private final SharedEphemerals sharedEphemerals = new SharedEphemerals(this);

    /** Starts connecting in the background to the comma-separated {@code host:port} addresses. */
    public ZooKeeperStore(String addresses, Duration sessionTimeout, @Nullable NodeCredentials credentials) {
        session = new ZooKeeperSession(addresses, sessionTimeout, credentials, this::reportConnectionState);
    }

    public QuorumFlags createFlags() {
        return new QuorumFlags(session.getMemberClient());
    }

    public boolean isConnected() {
        return session.isConnected();
    }

    /** Calls {@code listener}, which must not block, after each connection and disconnection. */
    public Subscription addConnectionListener(Runnable listener) {
        connectionListeners.add(listener);
        return () -> connectionListeners.remove(listener);
    }

    @Override
    public long fetchQuota(String path, long maximumBytes) {
        return isConnected() ? session.getMemberClient().fetchQuota(path, maximumBytes) : maximumBytes;
    }

    @Override
    public Optional<VersionedValue> getValue(String path) {
        return session.sendRead(Op.getData(path)).map(result -> convertValue((OpResult.GetDataResult) result));
    }

    private static VersionedValue convertValue(OpResult.GetDataResult result) {
        return new VersionedValue(
                result.getData() == null ? NO_DATA : result.getData(),
                result.getStat().getVersion());
    }

    @Override
    public List<String> listChildren(String path) {
        return session.sendIdempotent(client -> {
            try {
                return ImmutableList.sortedCopyOf(client.getChildren(path, false));
            } catch (KeeperException.NoNodeException _) {
                return List.of();
            }
        });
    }

    /** Returns a number that changes whenever a child of {@code path} is created or deleted. */
    public long getChildrenVersion(String path) {
        return session.sendIdempotent(client -> Optional.ofNullable(client.exists(path, false))
                .map(Stat::getPzxid)
                .orElse(0L));
    }

    /** Creates an empty entry unless it exists, and returns the time at which the store created it. */
    public long createAndGetCreationMillis(String path) {
        return session.sendIdempotent(client -> {
            Stat stat = client.exists(path, false);
            if (stat == null) {
                stat = new Stat();
                client.create(path, NO_DATA, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT, stat);
            }
            return stat.getCtime();
        });
    }

    /** Returns the format level that a session needs to create a child of {@code path}, or 0. */
    public int readCreationLevel(String path) {
        return session.sendIdempotent(client ->
                client.exists(path, false) == null ? 0 : LevelPermissions.parseLevel(client.getACL(path, new Stat())));
    }

    /** Raises {@link #readCreationLevel} of an existing entry. Returns false if it is at least {@code level} already. */
    public boolean raiseCreationLevel(String path, int level) {
        return session.sendIdempotent(client -> {
            Stat stat = new Stat();
            while (LevelPermissions.parseLevel(client.getACL(path, stat)) < level) {
                try {
                    client.setACL(path, LevelPermissions.createAcl(level), stat.getAversion());
                    return true;
                } catch (KeeperException.BadVersionException _) {
                    // Another coordinator has changed the level meanwhile.
                }
            }
            return false;
        });
    }

    @Override
    public Map<String, VersionedValue> readValues(List<String> paths) {
        List<OpResult> results = session.sendIdempotent(client -> client.multi(Lists.transform(paths, Op::getData)));
        Map<String, VersionedValue> values = new LinkedHashMap<>();
        for (int index = 0; index < paths.size(); index++) {
            if (results.get(index) instanceof OpResult.GetDataResult result) {
                values.put(paths.get(index), convertValue(result));
            }
        }
        return values;
    }

    @Override
    public void commit(List<MetadataOperation> operations) {
        int byteCount = checkCommitSize(operations);
        List<Op> transaction =
                operations.stream().map(ZooKeeperStore::convertOperation).toList();
        int lastMissingParentIndex = -1;
        while (!transaction.isEmpty()) {
            try {
                var _ = session.sendTransaction(transaction, byteCount);
                return;
            } catch (InterruptedException interruption) {
                Thread.currentThread().interrupt();
                throw new UnknownCommitOutcomeException("interrupted during a metadata commit", interruption);
            } catch (KeeperException failure) {
                int index = findFailedOperation(failure);
                MetadataOperation operation = operations.get(index);
                if (!(failure.code() == KeeperException.Code.NONODE
                        && operation instanceof MetadataOperation.Create
                        && index > lastMissingParentIndex)) {
                    throw new CommitConflictException(
                            index, "metadata commit conflict: " + failure.code() + " at " + operation.path());
                }
                lastMissingParentIndex = index;
                createAncestors(operations.subList(index, operations.size()));
            }
        }
    }

    /** A restore renews the barrier's creation time, and a forced start raises the epoch, the upper half of a zxid. */
    @Override
    public boolean spansRecovery(String path) {
        return session.sendIdempotent(client -> {
            Stat entry = client.exists(path, false);
            Stat barrier = client.exists(BARRIER_PATH, false);
            if (entry == null || barrier == null) {
                return false;
            }
            return StartupPolicy.maySpanForcedStart(entry.getCzxid() >> 32, entry.getMzxid() >> 32)
                    || (entry.getCtime() < barrier.getCtime() && barrier.getCtime() <= entry.getMtime());
        });
    }

    @Override
    public Set<Long> fetchIncarnations(Set<Long> knownIncarnations) {
        return createFlags().fetchIncarnations(knownIncarnations);
    }

    @Override
    public long getSessionIndex() {
        return session.getSessionIndex();
    }

    @Override
    public long fetchStoreId() {
        return session.sendIdempotent(client -> {
            Stat barrier = client.exists(BARRIER_PATH, false);
            return barrier == null ? StoreIdentity.UNUSED : barrier.getCtime();
        });
    }

    @Override
    public void awaitWriteBarrier() {
        session.retryRequest(() -> {
            try {
                return session.sendTransaction(
                        List.of(Op.setData(BARRIER_PATH, NO_DATA, MetadataOperation.ANY_VERSION)),
                        OPERATION_OVERHEAD_BYTES);
            } catch (KeeperException.NoNodeException _) {
                // If another client wins this race, the request is retried.
                return session.sendOnce(client ->
                        client.create(BARRIER_PATH, NO_DATA, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT));
            }
        });
    }

    @Override
    public Subscription watchSubtree(String path, Consumer<String> listener) {
        SubtreeWatch watch = new SubtreeWatch(
                path,
                listener,
                watcher -> session.sendIdempotent(client -> {
                    client.addWatch(path, watcher, AddWatchMode.PERSISTENT_RECURSIVE);
                    return path;
                }));
        watches.add(watch);
        watch.start(isConnected());
        return () -> {
            if (watches.remove(watch)) {
                watch.close();
                removeWatch(path, watch);
            }
        };
    }

    @Override
    public Subscription createEphemeral(String path, byte[] data) {
        return createEphemeral(path, data, _ -> false);
    }

    /**
     * Ensures that this session owns an ephemeral entry. An entry of another session is replaced atomically if
     * {@code isReplaceable} accepts its data.
     */
    public Subscription createEphemeral(String path, byte[] data, Predicate<byte[]> isReplaceable) {
        long sessionId = session.sendIdempotent(client -> {
            Op create = Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
            while (true) {
                try {
                    Stat stat = client.exists(path, false);
                    if (stat == null) {
                        client.multi(List.of(create));
                    } else if (stat.getEphemeralOwner() != client.getSessionId()) {
                        if (!isReplaceable.test(client.getData(path, false, null))) {
                            throw new CommitConflictException(0, "another session owns " + path);
                        }
                        client.multi(List.of(Op.delete(path, MetadataOperation.ANY_VERSION), create));
                    }
                    return client.getSessionId();
                } catch (KeeperException.NoNodeException | KeeperException.NodeExistsException _) {
                    createAncestors(List.of(new MetadataOperation.Create(path, data)));
                }
            }
        });
        AtomicBoolean deleted = new AtomicBoolean();
        return () -> {
            if (!deleted.getAndSet(true)) {
                deleteEphemeral(path, sessionId);
            }
        };
    }

    @Override
    public Subscription holdEphemeralChild(String directory) {
        return sharedEphemerals.holdChild(directory);
    }

    /** Ends the session, which deletes its ephemeral entries at once. */
    @Override
    public void close() {
        watches.forEach(SubtreeWatch::close);
        sharedEphemerals.close();
        session.close();
    }

    private void removeWatch(String path, SubtreeWatch watch) {
        if (isConnected()) {
            session.sendIdempotent(client -> {
                client.removeWatches(path, watch, Watcher.WatcherType.Any, true, (_, _, _) -> {}, null);
                return path;
            });
        }
    }

    private void deleteEphemeral(String path, long sessionId) {
        try {
            session.sendIdempotent(client -> {
                Stat stat = client.exists(path, false);
                if (stat != null && stat.getEphemeralOwner() == sessionId && client.getSessionId() == sessionId) {
                    client.delete(path, MetadataOperation.ANY_VERSION);
                }
                return path;
            });
        } catch (SkyshardException failure) {
            LOG.debug("{} remains until the session expires: {}", path, failure.getMessage());
        }
    }

    private void reportConnectionState(ConnectionState state) {
        LOG.info("metadata connection is {}", state);
        if (state.isConnected()) {
            watches.forEach(SubtreeWatch::requestRegistration);
            sharedEphemerals.reportConnection();
        }
        connectionListeners.forEach(Runnable::run);
    }

    private void createAncestors(List<MetadataOperation> operations) {
        Set<String> ancestors = new LinkedHashSet<>();
        // A parent that the transaction itself creates or checks is not created here.
        Set<String> managedPaths =
                operations.stream().map(MetadataOperation::path).collect(Collectors.toSet());
        for (MetadataOperation operation : operations) {
            String path = operation.path();
            for (int end = path.indexOf('/', 1);
                    operation instanceof MetadataOperation.Create
                            && end > 0
                            && !managedPaths.contains(path.substring(0, end));
                    end = path.indexOf('/', end + 1)) {
                ancestors.add(path.substring(0, end));
            }
        }
        if (!ancestors.isEmpty()) {
            // A rejected creation would cost a quorum write.
            ancestors.removeAll(readValues(List.copyOf(ancestors)).keySet());
        }
        for (String ancestor : ancestors) {
            session.sendIdempotent(client -> {
                try {
                    return client.create(ancestor, NO_DATA, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                } catch (KeeperException.NodeExistsException _) {
                    return ancestor;
                }
            });
        }
    }

    /** Returns the index of the rejected operation; without a reply from the server the outcome is unknown. */
    private static int findFailedOperation(KeeperException failure) {
        List<OpResult> results = failure.getResults();
        boolean rejected = switch (failure.code()) {
            case NONODE, NODEEXISTS, BADVERSION, NOTEMPTY, NOCHILDRENFOREPHEMERALS -> true;
            default -> false;
        };
        for (int index = 0; rejected && results != null && index < results.size(); index++) {
            if (results.get(index) instanceof OpResult.ErrorResult error
                    && error.getErr() == failure.code().intValue()) {
                return index;
            }
        }
        throw new UnknownCommitOutcomeException(
                "the outcome of a metadata commit is unknown: " + failure.code(), failure);
    }

    /** Returns the size of the commit in bytes. */
    private static int checkCommitSize(List<MetadataOperation> operations) {
        long totalBytes = 0;
        for (MetadataOperation operation : operations) {
            PathUtils.validatePath(operation.path());
            totalBytes += OPERATION_OVERHEAD_BYTES
                    + operation.path().length()
                    + switch (operation) {
                        case MetadataOperation.Create create -> create.data().length;
                        case MetadataOperation.Update update -> update.data().length;
                        case MetadataOperation.Delete _, MetadataOperation.Check _ -> 0;
                    };
        }
        if (totalBytes > MAX_COMMIT_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "metadata commit of " + totalBytes + " bytes exceeds the limit of " + MAX_COMMIT_BYTES);
        }
        return (int) totalBytes;
    }

    private static Op convertOperation(MetadataOperation operation) {
        return switch (operation) {
            case MetadataOperation.Create(String path, byte[] data) ->
                Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
            case MetadataOperation.Update(String path, byte[] data, int version) -> Op.setData(path, data, version);
            case MetadataOperation.Delete(String path, int version) -> Op.delete(path, version);
            case MetadataOperation.Check(String path, int version) -> Op.check(path, version);
        };
    }
}

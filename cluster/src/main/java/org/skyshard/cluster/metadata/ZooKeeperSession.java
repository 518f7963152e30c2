package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A connection to ZooKeeper. Curator replaces expired sessions; requests use the plain client, because Curator would
 * resend a commit whose outcome is unknown. Thread-safe.
 *
 * <p>It sends no request to another store than the first that it used, such as the empty one of members that started without their
 * volumes: its caller would take every record for deleted.
 *
 * <p>Virtual threads never call the client. Its heartbeat thread shares locks with callers, and behind a virtual thread
 * that waits for a carrier it would stall until the session of an overloaded node expired.
 */
final class ZooKeeperSession implements AutoCloseable {
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_REQUEST_THREADS = 64;

    /** An entry has less than 1 MB, so a reply stays below {@link ZooKeeperProperties#MAX_RECORD_BYTES}. */
    private static final int MAX_BATCH_READ_COUNT = 32;

    /** A member keeps its last 500 transactions in memory. */
    private static final int MAX_BATCH_WRITE_BYTES = 16 << 10;

    /** Outlasts the round trips in which one request creates a parent that the others of its batch also need. */
    private static final int MAX_BATCH_ATTEMPT_COUNT = 5;

    static {
        ZooKeeperProperties.setSystemProperties();
    }

    @FunctionalInterface
    interface Request<T> {
        T send(ZooKeeper client) throws KeeperException, InterruptedException;
    }

    @FunctionalInterface
    interface Attempt<T> {
        T sendRequest() throws KeeperException, InterruptedException;
    }

    private final String addresses;
    private final MemberSelector selector;
    private final CuratorFramework curator;
    private final ForkJoinPool requestThreads =
            new ForkJoinPool(MAX_REQUEST_THREADS, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
    private final RequestBatcher readBatcher =
            new RequestBatcher(MAX_BATCH_READ_COUNT, requestThreads, this::sendBatch);
    private final RequestBatcher writeBatcher =
            new RequestBatcher(MAX_BATCH_WRITE_BYTES, requestThreads, this::sendBatch);
    private final AtomicLong storeId = new AtomicLong(StoreIdentity.UNUSED);

    /** A client object has one session, which only one store knows. */
    private volatile @Nullable ZooKeeper verifiedClient;

    private volatile boolean storeReplaced;
    private volatile boolean closed;

    ZooKeeperSession(
            String addresses,
            Duration sessionTimeout,
            @Nullable NodeCredentials credentials,
            Consumer<ConnectionState> stateListener) {
        this.addresses = addresses;
        selector = new MemberSelector(MemberAddress.parseAddresses(addresses), credentials);
        ZKClientConfig configuration = new ZKClientConfig();
        configuration.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        // The client drops its connection at a larger reply, such as the list of a large directory.
        configuration.setProperty(
                ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(ZooKeeperProperties.MAX_RECORD_BYTES));
        if (credentials != null) {
            configuration.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
            configuration.setProperty(
                    ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, "org.apache.zookeeper.ClientCnxnSocketNetty");
            credentials.createZooKeeperProperties("zookeeper.ssl.").forEach(configuration::setProperty);
        }
        curator = CuratorFrameworkFactory.builder()
                .connectString(addresses)
                .ensembleTracker(false)
                .sessionTimeoutMs((int) sessionTimeout.toMillis())
                .connectionTimeoutMs((int) sessionTimeout.toMillis())
                .retryPolicy(new RetryNTimes(0, 0))
                .zookeeperFactory((connectString, timeoutMillis, watcher, _) -> LevelPermissions.addIdentities(
                        new ZooKeeper(connectString, timeoutMillis, watcher, false, selector, configuration)))
                .build();
        curator.getConnectionStateListenable().addListener((_, state) -> {
            storeReplaced = false;
            stateListener.accept(state);
        });
        curator.start();
    }

    MemberClient getMemberClient() {
        return selector.getClient();
    }

    boolean isConnected() {
        return !closed && !storeReplaced && curator.getZookeeperClient().isConnected();
    }

    long getSessionIndex() {
        return curator.getZookeeperClient().getInstanceIndex();
    }

    /** Sends a request at most once. A {@link SkyshardException} of this method means that it was not sent. */
    <T> T sendOnce(Request<T> request) throws KeeperException, InterruptedException {
        awaitConnection();
        if (!Thread.currentThread().isVirtual()) {
            return request.send(getVerifiedClient());
        }
        FutureTask<T> task = new FutureTask<>(() -> request.send(getVerifiedClient()));
        requestThreads.execute(task);
        return awaitReply(task);
    }

    /** Like {@link #sendOnce} for a transaction of {@code byteCount} bytes, which may share a request with concurrent ones. */
    List<OpResult> sendTransaction(List<Op> operations, int byteCount) throws KeeperException, InterruptedException {
        return sendInBatch(writeBatcher, operations, byteCount);
    }

    /** Like {@link #sendIdempotent} for a read, which may share a request with concurrent ones. Returns nothing for a missing entry. */
    Optional<OpResult> sendRead(Op operation) {
        return retryRequest(() -> {
            OpResult result = sendInBatch(readBatcher, List.of(operation), 1).getFirst();
            if (!(result instanceof OpResult.ErrorResult error)) {
                return Optional.of(result);
            }
            if (error.getErr() == KeeperException.Code.NONODE.intValue()) {
                return Optional.empty();
            }
            throw KeeperException.create(KeeperException.Code.get(error.getErr()), operation.getPath());
        });
    }

    /** A platform thread sends its own request, so that it stays interruptible. */
    private List<OpResult> sendInBatch(RequestBatcher batcher, List<Op> operations, int weight)
            throws KeeperException, InterruptedException {
        boolean usesBatch = Thread.currentThread().isVirtual();
        for (int attempt = 0; usesBatch && attempt < MAX_BATCH_ATTEMPT_COUNT; attempt++) {
            awaitConnection();
            switch (awaitReply(batcher.submitRequest(operations, weight))) {
                case RequestBatcher.Results(List<OpResult> results) -> {
                    return results;
                }
                case RequestBatcher.Rollback(boolean isCause) -> usesBatch = !isCause;
            }
        }
        return sendOnce(client -> client.multi(operations));
    }

    /** The batches that were queued when the connection was lost must not each wait for an attempt to reconnect. */
    private List<OpResult> sendBatch(List<Op> operations) throws KeeperException, InterruptedException {
        if (closed || !curator.getZookeeperClient().isConnected()) {
            throw new KeeperException.ConnectionLossException();
        }
        return getVerifiedClient().multi(operations);
    }

    private void awaitConnection() {
        if (!Concurrency.waitUntil(() -> closed || curator.getZookeeperClient().isConnected(), CONNECTION_TIMEOUT)
                || closed) {
            throw createUnavailableException(null);
        }
    }

    private static <T> T awaitReply(Future<T> task) throws KeeperException {
        try {
            // After an interruption the request could otherwise be sent later than the caller's next one.
            return requireNonNull(Uninterruptibles.getUninterruptibly(task));
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof KeeperException keeperException) {
                throw keeperException;
            }
            throw SkyshardException.classify(failure);
        }
    }

    /** Sends a request that may be repeated, retrying for a few seconds. */
    <T> T sendIdempotent(Request<T> request) {
        return retryRequest(() -> sendOnce(request));
    }

    /** Repeats {@code attempt} for a few seconds, while it fails for a transient reason. */
    <T> T retryRequest(Attempt<T> attempt) {
        long deadlineNanos = System.nanoTime() + CONNECTION_TIMEOUT.toNanos();
        while (true) {
            try {
                return attempt.sendRequest();
            } catch (InterruptedException interruption) {
                throw Concurrency.restoreInterrupt(interruption);
            } catch (KeeperException failure) {
                boolean isLate = System.nanoTime() - deadlineNanos > 0;
                switch (failure.code()) {
                    case CONNECTIONLOSS, SESSIONEXPIRED, SESSIONMOVED, OPERATIONTIMEOUT, REQUESTTIMEOUT -> {
                        if (isLate) {
                            throw createUnavailableException(failure);
                        }
                    }
                    // Another client changed the entry between two steps of the request.
                    case NONODE, NODEEXISTS -> {
                        if (isLate) {
                            throw createRejectionException(ErrorCode.UNAVAILABLE, failure);
                        }
                    }
                    default -> throw createRejectionException(ErrorCode.INTERNAL, failure);
                }
                Concurrency.sleepFor(Duration.ofMillis(50));
            }
        }
    }

    /** The request threads end by themselves once they are idle. */
    @Override
    public void close() {
        closed = true;
        curator.close();
        selector.close();
    }

    private ZooKeeper getVerifiedClient() throws KeeperException, InterruptedException {
        ZooKeeper client = getClient();
        if (client != verifiedClient) {
            Stat barrier = client.exists(ZooKeeperStore.BARRIER_PATH, false);
            long currentId = barrier == null ? StoreIdentity.UNUSED : barrier.getCtime();
            storeId.compareAndSet(StoreIdentity.UNUSED, currentId);
            storeReplaced = currentId != storeId.get();
            if (storeReplaced) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "the metadata members at " + addresses + " serve " + StoreIdentity.describeStore(currentId)
                                + " instead of " + StoreIdentity.describeStore(storeId.get())
                                + "; correct their --dir, or restart this node after a restore");
            }
            if (barrier != null) {
                verifiedClient = client;
            }
        }
        return client;
    }

    private ZooKeeper getClient() {
        try {
            return curator.getZookeeperClient().getZooKeeper();
        } catch (Exception failure) {
            throw createUnavailableException(failure);
        }
    }

    private static SkyshardException createRejectionException(ErrorCode code, KeeperException cause) {
        return new SkyshardException(code, "the metadata store rejected a request: " + cause.getMessage(), cause);
    }

    private SkyshardException createUnavailableException(@Nullable Exception cause) {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "no metadata quorum is reachable at " + addresses
                        + (cause == null ? "" : " (" + cause.getMessage() + ")") + "; see 'skyshard metadata status'",
                cause);
    }
}

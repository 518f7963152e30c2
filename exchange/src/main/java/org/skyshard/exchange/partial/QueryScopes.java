package org.skyshard.exchange.partial;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.BlockedReads;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.MemoryPriority;
import org.skyshard.exchange.memory.TaskMemory;
import org.skyshard.exchange.protocol.JobIdList;
import org.skyshard.exchange.protocol.JobStateServiceGrpc;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.executor.api.MemoryBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queries that hold resources on this node. A scope lives while it has tasks, and then until its owner releases it
 * or stops renewing its lease. The scope of a job outlasts its lease, until a coordinator confirms that the job has ended. Scopes
 * with files are restored at startup.
 *
 * <p>Requests from an older epoch than a scope has seen are refused. Thread-safe.
 */
public final class QueryScopes {
    private static final Logger LOG = LoggerFactory.getLogger(QueryScopes.class);

    final NodeInfo localNode;
    private final Membership membership;
    private final RpcChannels channels;
    final String nodeId;
    final FileStore fileStore;
    final long diskQuotaBytes;
    final Cache<Path, PartialFile> openFiles;
    private final BlockedReads blockedReads;
    private final Duration leaseDuration;
    private final MemoryPool scanMemory;
    private final MemoryPool interactiveMemory;

    /** The buffers of {@link PartialWriter}s of scans. */
    private final MemoryPool outputMemory;

    private final MemoryPool residentMemory;
    private final AtomicLong seriesCount = new AtomicLong();
    private final Map<String, QueryScope> scopes = new HashMap<>();

    public QueryScopes(
            NodeConfiguration configuration,
            TaskMemory memory,
            NodeInfo localNode,
            Membership membership,
            RpcChannels channels,
            FileStore fileStore) {
        this.localNode = localNode;
        this.membership = membership;
        this.channels = channels;
        this.nodeId = configuration.id();
        this.leaseDuration = configuration.settings().getValue(NodeSettings.QUERY_PARTIAL_LEASE);
        this.fileStore = fileStore;
        this.blockedReads = new BlockedReads(
                configuration.settings().getValue(NodeSettings.DISK_TIMEOUT), fileStore::listDataDirectories);
        this.diskQuotaBytes = configuration.settings().getValue(NodeSettings.QUERY_DISK_QUOTA);
        this.scanMemory = memory.scanOperators();
        this.interactiveMemory = memory.interactiveOperators();
        this.outputMemory = memory.scanOutput();
        this.residentMemory = memory.residentPartials();
        this.openFiles = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(leaseDuration)
                .maximumWeight(memory.partialIndexes().getMaximumBytes())
                .<Path, PartialFile>weigher((_, file) -> file.estimateHeapBytes())
                .build();
        memory.partialIndexes().addCache(openFiles);
        restoreScopes(true);
        restoreScopes(false);
    }

    public Duration getLeaseDuration() {
        return leaseDuration;
    }

    static Path getRootDirectory(Path dataDirectory, boolean isJob) {
        return dataDirectory.resolve(isJob ? "partials/async" : "partials/sync");
    }

    private void restoreScopes(boolean isJob) {
        Set<String> queryIds = new HashSet<>();
        for (Path dataDirectory : fileStore.listDataDirectories()) {
            Collections.addAll(
                    queryIds,
                    Objects.requireNonNullElse(
                            getRootDirectory(dataDirectory, isJob).toFile().list(), new String[0]));
        }
        for (String queryId : queryIds) {
            QueryScope scope = createScope(queryId, isJob, false);
            scope.restoreFiles();
            // A job may have ended while this node was down.
            scope.renewalNanos = System.nanoTime() - (isJob ? leaseDuration.toNanos() : 0);
        }
    }

    private QueryScope createScope(String queryId, boolean isJob, boolean interactive) {
        // A job's partials must outlast the process. A ByteString has at most Integer.MAX_VALUE bytes.
        long residentByteLimit = isJob ? 0 : Math.min(residentMemory.getMaximumBytes() * 2 / 3, Integer.MAX_VALUE);
        QueryScope scope = new QueryScope(
                this,
                queryId,
                isJob,
                createBudgets(interactive),
                residentMemory.createBudget(residentByteLimit, MemoryPriority.LOW));
        scopes.put(queryId, scope);
        return scope;
    }

    private QueryScope.Budgets createBudgets(boolean interactive) {
        return new QueryScope.Budgets(
                createShare(interactive, scanMemory), createShare(interactive, outputMemory), interactive);
    }

    /** No query can take all the memory. */
    private MemoryBudget createShare(boolean interactive, MemoryPool scanPool) {
        MemoryPool pool = interactive ? interactiveMemory : scanPool;
        return pool.createBudget(
                pool.getMaximumBytes() * 2 / 3, interactive ? MemoryPriority.HIGH : MemoryPriority.LOW);
    }

    /** Adds a task, identified by the action that cancels it, and cancels the tasks of older epochs. */
    public QueryScope addTask(QueryKey query, boolean interactive, Runnable cancellation) {
        List<Runnable> fencedTasks = List.of();
        QueryScope scope;
        synchronized (this) {
            scope = scopes.get(query.getId());
            if (scope == null) {
                scope = createScope(query.getId(), query.getEpoch() > 0, interactive);
            }
            if (query.getEpoch() < scope.epoch) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "query " + query.getId() + " has epoch " + scope.epoch + ", but the request has "
                                + query.getEpoch());
            }
            if (query.getEpoch() > scope.epoch) {
                fencedTasks = List.copyOf(scope.taskCancellations);
            }
            if (!interactive && scope.isInteractive()) {
                scope.demoteQuery(createBudgets(false));
            }
            scope.epoch = query.getEpoch();
            scope.released = false;
            scope.taskCancellations.add(cancellation);
        }
        fencedTasks.forEach(Runnable::run);
        return scope;
    }

    public void removeTask(QueryScope scope, Runnable cancellation) {
        boolean removed;
        synchronized (this) {
            scope.taskCancellations.remove(cancellation);
            scope.renewalNanos = System.nanoTime();
            removed = (scope.released || !scope.hasSealedFiles) && removeIfWithoutTasks(scope);
        }
        if (removed) {
            scope.close();
        }
    }

    public synchronized void renewLease(QueryKey query) {
        QueryScope scope = scopes.get(query.getId());
        if (scope != null && query.getEpoch() >= scope.epoch) {
            scope.epoch = query.getEpoch();
            scope.renewalNanos = System.nanoTime();
        }
    }

    public void release(QueryKey query) {
        QueryScope scope;
        synchronized (this) {
            scope = scopes.get(query.getId());
            if (scope == null || query.getEpoch() < scope.epoch) {
                return;
            }
            scope.released = true;
            if (!removeIfWithoutTasks(scope)) {
                return;
            }
        }
        scope.close();
    }

    public void removeExpiredScopes() {
        List<String> jobIds = listExpiredScopes().stream()
                .filter(scope -> scope.isJob)
                .map(scope -> scope.queryId)
                .toList();
        Set<String> endedIds = jobIds.isEmpty() ? Set.of() : selectEndedJobs(jobIds);
        List<QueryScope> removed;
        synchronized (this) {
            removed = listExpiredScopes().stream()
                    .filter(scope -> (!scope.isJob || endedIds.contains(scope.queryId)) && removeIfWithoutTasks(scope))
                    .toList();
        }
        removed.forEach(QueryScope::close);
        openFiles.cleanUp();
    }

    private synchronized List<QueryScope> listExpiredScopes() {
        return scopes.values().stream()
                .filter(scope -> scope.taskCancellations.isEmpty()
                        && System.nanoTime() - scope.renewalNanos > leaseDuration.toNanos())
                .toList();
    }

    /** Returns no job during an outage of the coordinators or the metadata quorum. */
    public Set<String> selectEndedJobs(List<String> jobIds) {
        try {
            List<NodeInfo> coordinators = membership.getCoordinators();
            if (coordinators.isEmpty()) {
                return Set.of();
            }
            NodeInfo coordinator = coordinators.get(ThreadLocalRandom.current().nextInt(coordinators.size()));
            return Set.copyOf(RpcErrors.invokeCall(() -> JobStateServiceGrpc.newBlockingStub(
                                    channels.getChannel(coordinator, PriorityClass.BULK))
                            .withDeadlineAfter(Duration.ofSeconds(20))
                            .selectEndedJobs(
                                    JobIdList.newBuilder().addAllIds(jobIds).build()))
                    .getIdsList());
        } catch (SkyshardException e) {
            LOG.info(
                    "keeping the partial results of {} jobs whose state is unknown: {}", jobIds.size(), e.getMessage());
            return Set.of();
        }
    }

    private boolean removeIfWithoutTasks(QueryScope scope) {
        return scope.taskCancellations.isEmpty() && scopes.remove(scope.queryId, scope);
    }

    /** Fails with CORRUPT_DATA if the file is missing. */
    public PartialFile getFile(String queryId, String name) {
        int separatorIndex = name.indexOf(Partials.OWNER_SEPARATOR);
        if (separatorIndex >= 0) {
            return getFile(name.substring(0, separatorIndex), name.substring(separatorIndex + 1));
        }
        QueryScope scope;
        synchronized (this) {
            scope = scopes.get(queryId);
        }
        if (scope == null) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, nodeId + " does not hold partial result " + name);
        }
        return scope.getFile(name);
    }

    /** Returns the elements that {@code reader} reads from a file, lazily. Fails with UNAVAILABLE while another read of the file is blocked. */
    <T> Iterator<T> readFile(String queryId, String name, Function<PartialFile, Iterator<T>> reader) {
        Supplier<Iterator<T>> elements = Suppliers.memoize(() -> reader.apply(getFile(queryId, name)));
        return new AbstractIterator<>() {
            @Override
            protected @Nullable T computeNext() {
                try (var _ = blockedReads.beginRead(name)) {
                    return elements.get().hasNext() ? elements.get().next() : endOfData();
                }
            }
        };
    }

    public synchronized int getScopeCount() {
        return scopes.size();
    }

    public long getReservedMemoryBytes() {
        return scanMemory.getReservedBytes()
                + interactiveMemory.getReservedBytes()
                + outputMemory.getReservedBytes()
                + residentMemory.getReservedBytes();
    }

    String createSeries() {
        return Long.toUnsignedString(localNode.incarnation(), 36) + "-" + seriesCount.incrementAndGet();
    }
}

package org.skyshard.exchange.partial;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.NodeConfiguration;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.PartialOrBuilder;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.executor.MemoryBudget;

/**
 * The queries that hold resources on this node. A scope lives while it has tasks, and then until its owner releases it
 * or stops renewing its lease. Requests from an older epoch than a scope has seen are refused. Thread-safe.
 */
public final class QueryScopes {
    /** Long enough for another coordinator to take a job over and renew it. */
    public static final Duration LEASE_DURATION = Duration.ofMinutes(2);

    final NodeRuntime runtime;
    final String nodeId;
    final FileStore fileStore;
    final long diskQuotaBytes;
    private final MemoryBudget scanMemory;
    private final MemoryBudget interactiveMemory;
    private final AtomicLong partialCount = new AtomicLong();
    private final Map<String, QueryScope> scopes = new HashMap<>();

    public QueryScopes(NodeRuntime runtime) {
        NodeConfiguration configuration = runtime.getConfiguration();
        this.runtime = runtime;
        this.nodeId = configuration.id();
        this.fileStore = runtime.getFileStore();
        this.diskQuotaBytes = configuration.settings().getBytes("query.disk_quota", 1L << 40);
        this.scanMemory = new MemoryBudget(
                configuration.settings().getBytes("query.scan_memory", configuration.memoryBytes() * 2 / 5), null);
        this.interactiveMemory = new MemoryBudget(configuration.memoryBytes() / 10, null);
    }

    /** Adds a task, identified by the action that cancels it, and cancels the tasks of older epochs. */
    public QueryScope addTask(QueryKey query, boolean interactive, Runnable cancellation) {
        List<Runnable> fencedTasks = List.of();
        QueryScope scope;
        synchronized (this) {
            scope = scopes.get(query.getId());
            if (scope == null) {
                MemoryBudget memory = interactive ? interactiveMemory : scanMemory;
                // No query can take all the memory.
                scope = new QueryScope(this, query.getId(), new MemoryBudget(memory.getLimitBytes() * 2 / 3, memory));
                scopes.put(query.getId(), scope);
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
            removed = (scope.released || scope.files.isEmpty()) && removeIfWithoutTasks(scope);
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
        List<QueryScope> expired = new ArrayList<>();
        synchronized (this) {
            for (QueryScope scope : List.copyOf(scopes.values())) {
                if (System.nanoTime() - scope.renewalNanos > LEASE_DURATION.toNanos() && removeIfWithoutTasks(scope)) {
                    expired.add(scope);
                }
            }
        }
        expired.forEach(QueryScope::close);
    }

    private boolean removeIfWithoutTasks(QueryScope scope) {
        return scope.taskCancellations.isEmpty() && scopes.remove(scope.queryId, scope);
    }

    public synchronized PartialFile getFile(String queryId, String name) {
        QueryScope scope = scopes.get(queryId);
        PartialFile file = scope == null ? null : scope.files.get(name);
        if (file == null) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, nodeId + " does not hold partial result " + name);
        }
        return file;
    }

    /** Returns the non-empty partitions of a partial that this node has sealed. */
    public RoaringBitmap listPartitions(String queryId, PartialOrBuilder partial) {
        Set<Integer> partitions = partial.getHolderId().isEmpty()
                ? partial.getInlinePartitionsMap().keySet()
                : getFile(queryId, partial.getName()).extentsByPartition().keySet();
        return RoaringBitmap.bitmapOfUnordered(Ints.toArray(partitions));
    }

    public synchronized int getScopeCount() {
        return scopes.size();
    }

    public long getReservedMemoryBytes() {
        return scanMemory.getReservedBytes() + interactiveMemory.getReservedBytes();
    }

    String createPartialName() {
        return Long.toUnsignedString(runtime.getLocalNode().incarnation(), 36) + "-" + partialCount.incrementAndGet();
    }
}

package org.skyshard.exchange.partial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.executor.MemoryBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one query holds on one node: memory, disk space and partial files. Thread-safe. */
public final class QueryScope {
    private static final Logger LOG = LoggerFactory.getLogger(QueryScope.class);
    /** Free space is checked whenever the query's files grow past a multiple of 2 to this power. */
    private static final int DISK_CHECK_SHIFT = 23;

    // Guarded by the QueryScopes that owns this scope.
    final Set<Runnable> taskCancellations = new HashSet<>();
    long epoch;
    long renewalNanos;
    boolean released;

    final String queryId;
    final Map<String, PartialFile> files = new ConcurrentHashMap<>();
    private final QueryScopes owner;
    private final MemoryBudget memory;
    private final AtomicLong diskByteCount = new AtomicLong();

    QueryScope(QueryScopes owner, String queryId, MemoryBudget memory) {
        this.owner = owner;
        this.queryId = queryId;
        this.memory = memory;
    }

    public MemoryBudget getMemory() {
        return memory;
    }

    public Path createTemporaryPath() {
        return owner.fileStore.createTemporaryPath();
    }

    /** Accounts for written bytes, negative on deletion. Throws, and reserves nothing, at the quota or on a full disk. */
    public void reserveDisk(long bytes) {
        long total = diskByteCount.addAndGet(bytes);
        if (bytes <= 0) {
            return;
        }
        if (total > owner.diskQuotaBytes) {
            diskByteCount.addAndGet(-bytes);
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the query needs more than query.disk_quota=" + owner.diskQuotaBytes + " bytes on " + owner.nodeId);
        }
        if (total >>> DISK_CHECK_SHIFT != (total - bytes) >>> DISK_CHECK_SHIFT
                && owner.fileStore.getAvailableBytes() < bytes) {
            diskByteCount.addAndGet(-bytes);
            throw new SkyshardException(ErrorCode.RESOURCE_EXHAUSTED, "the disk of " + owner.nodeId + " is full");
        }
    }

    Partial.Builder createPartial() {
        return Partial.newBuilder().setName(owner.createPartialName());
    }

    void addFile(Partial.Builder partial, PartialFile file) {
        files.put(partial.getName(), file);
        NodeInfo holder = owner.runtime.getLocalNode();
        partial.setHolderId(owner.nodeId)
                .setHolderIncarnation(holder.incarnation())
                .setHolderAddress(holder.getAddress())
                .setPartitionCount(file.extentsByPartition().size());
    }

    /** Frees everything, including memory that a failed operator did not release. Requires that no task runs. */
    void close() {
        files.values().forEach(file -> deleteFile(file.path()));
        memory.release(memory.getReservedBytes());
    }

    static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("cannot delete {}", path, e);
        }
    }
}

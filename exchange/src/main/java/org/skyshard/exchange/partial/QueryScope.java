package org.skyshard.exchange.partial;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.HungDisks;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.executor.api.MemoryBudget;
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
    final boolean isJob;
    volatile boolean hasSealedFiles;
    private volatile boolean hasDirectory;
    private final String series;
    private final AtomicInteger partialCount = new AtomicInteger();
    private final QueryScopes owner;

    /** The budgets of new tasks. */
    private volatile Budgets budgets;

    /** Differs from {@link #budgets} after a demotion, since the interactive tasks release what they have reserved. */
    private final Budgets initialBudgets;

    private final MemoryBudget residentMemory;
    private final Map<String, PartialFile> memoryFiles = new ConcurrentHashMap<>();
    private final AtomicLong diskByteCount = new AtomicLong();

    record Budgets(MemoryBudget operators, MemoryBudget output, boolean isInteractive) {
        void releaseAll() {
            output.release(output.getReservedBytes());
            operators.release(operators.getReservedBytes());
        }
    }

    QueryScope(QueryScopes owner, String queryId, boolean isJob, Budgets budgets, MemoryBudget residentMemory) {
        this.isJob = isJob;
        this.series = owner.createSeries();
        this.budgets = budgets;
        this.initialBudgets = budgets;
        this.residentMemory = residentMemory;
        this.owner = owner;
        this.queryId = queryId;
    }

    boolean isInteractive() {
        return budgets.isInteractive();
    }

    void demoteQuery(Budgets scanBudgets) {
        budgets = scanBudgets;
    }

    /** A demotion replaces the budget, so the caller must release from the one that it has reserved from. */
    public MemoryBudget getMemory() {
        return budgets.operators();
    }

    MemoryBudget getOutputMemory() {
        return budgets.output();
    }

    /** Returns the budget of the partials that are never written to disk. */
    MemoryBudget getResidentMemory() {
        return residentMemory;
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

    /** A replica is optional, so it must leave half of the quota and most of the free space to the files that are not. */
    void checkRoomForReplica(long bytes) {
        if (diskByteCount.get() + bytes > owner.diskQuotaBytes / 2
                || diskByteCount.get() + bytes > owner.fileStore.getAvailableBytes() / 4) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED, owner.nodeId + " has no room for a replica of " + bytes + " bytes");
        }
    }

    String createPartialName() {
        return Partials.createName(series, partialCount.incrementAndGet());
    }

    private Path getDirectory(Path dataDirectory) {
        return QueryScopes.getRootDirectory(dataDirectory, isJob).resolve(queryId);
    }

    private List<Path> listDirectories() {
        return Lists.transform(owner.fileStore.listDataDirectories(), this::getDirectory);
    }

    /** Returns the file's path on the disk that has it, or else on the last disk. */
    private Path findPath(String name) {
        List<Path> paths = Lists.transform(listDirectories(), directory -> directory.resolve(name));
        return paths.subList(0, paths.size() - 1).stream()
                .filter(Files::exists)
                .findFirst()
                .orElse(paths.getLast());
    }

    /** A worker passes its work to another replica when its disk is full or read-only, but a coordinator's stages run nowhere else. */
    boolean allowsMemoryFiles() {
        return owner.localNode.role() == NodeRole.COORDINATOR;
    }

    boolean needsMemoryFiles() {
        return allowsMemoryFiles() && owner.fileStore.getAvailableBytes() < getMemoryFileLimit();
    }

    private long getMemoryFileLimit() {
        return Math.min(getMemory().getLimitBytes(), Integer.MAX_VALUE);
    }

    /** Accounts for bytes that are appended to a file in memory, which already has {@code fileBytes}. */
    void reserveMemoryFile(MemoryBudget memory, long fileBytes, long addedBytes) {
        if (fileBytes + addedBytes > getMemoryFileLimit() || !memory.tryReserve(addedBytes)) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "the disk of " + owner.nodeId
                            + " is full or not writable, and the query's output does not fit in its memory");
        }
    }

    Path createPartialPath() throws IOException {
        hasDirectory = true;
        Path directory = getDirectory(owner.fileStore.chooseDataDirectory());
        return HungDisks.executeCall(directory, () -> Files.createDirectories(directory))
                .resolve(createPartialName());
    }

    void addFile(PartialFile file) throws IOException {
        if (file.frames() == null) {
            HungDisks.executeWrite(file.path(), file::writeIndex);
            owner.openFiles.put(file.path(), file);
        } else {
            memoryFiles.put(file.path().toString(), file);
        }
        hasSealedFiles = true;
    }

    /** Takes over the sealed files of an earlier process, and deletes its unsealed ones. */
    void restoreFiles() {
        hasDirectory = true;
        hasSealedFiles = true;
        listDirectories().stream().filter(Files::exists).forEach(this::restoreDirectory);
    }

    private void restoreDirectory(Path directory) {
        try {
            for (Path path : MoreFiles.listFiles(directory)) {
                if (Files.exists(PartialFile.getIndexPath(path))) {
                    diskByteCount.addAndGet(Files.size(path));
                } else if (!path.toString().endsWith(PartialFile.INDEX_SUFFIX)) {
                    deleteTree(path);
                }
            }
        } catch (IOException e) {
            LOG.warn("cannot list the partial results of query {}", queryId, e);
        }
    }

    PartialFile getFile(String name) {
        return Objects.requireNonNullElseGet(
                memoryFiles.get(name), () -> owner.openFiles.get(findPath(name), PartialFile::openFile));
    }

    /** Returns the part of {@code partial} whose files exist and pass {@code verification}, or the default instance. */
    public Partial selectIntactFiles(Partial partial, Consumer<PartialFile> verification) {
        List<Partial> intact = new ArrayList<>();
        for (String name : Partials.listFileNames(partial)) {
            try {
                PartialFile file = Objects.requireNonNullElseGet(
                        memoryFiles.get(name), () -> PartialFile.openFile(findPath(name)));
                verification.accept(file);
                intact.add(file.index().getPartial());
            } catch (SkyshardException e) {
                if (e.getCode() != ErrorCode.CORRUPT_DATA) {
                    throw e;
                }
                LOG.warn("query {} has lost partial result {}: {}", queryId, name, e.getMessage());
            }
        }
        return intact.stream()
                .reduce(Partials::mergePartials)
                .map(merged -> setHolder(merged.toBuilder()).build())
                .orElse(Partial.getDefaultInstance());
    }

    Partial.Builder setHolder(Partial.Builder partial) {
        NodeInfo holder = owner.localNode;
        return partial.setHolderId(owner.nodeId)
                .setHolderIncarnation(holder.incarnation())
                .setHolderAddress(holder.getAddress());
    }

    /** Frees everything, including memory that a failed operator did not release. Requires that no task runs. */
    void close() {
        if (hasDirectory) {
            listDirectories().forEach(QueryScope::deleteTree);
        }
        memoryFiles.clear();
        residentMemory.release(residentMemory.getReservedBytes());
        initialBudgets.releaseAll();
        budgets.releaseAll();
    }

    static void deleteTree(Path path) {
        try {
            HungDisks.executeWrite(path, () -> LocalFileStore.deleteTree(path));
        } catch (IOException e) {
            LOG.warn("cannot delete {}", path, e);
        }
    }
}

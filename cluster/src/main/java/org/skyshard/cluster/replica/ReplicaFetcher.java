package org.skyshard.cluster.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.skyshard.cluster.archive.ArchivedFiles;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

/** Restores the missing and damaged files of a replica from peers or else from the archive, at the rate that both disks' schedulers allow. Thread-safe. */
final class ReplicaFetcher {
    private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(100);

    private final ReleaseServices services;
    private final Consumer<String> invalidationListener;
    private final RateLimiter rateLimiter;

    /** The size of the files that are being fetched, which the free space does not show yet. */
    private final AtomicLong incomingBytes = new AtomicLong();

    /** The source of each running transfer. Guarded by {@code this}. */
    private final Multiset<String> activeSourceIds = HashMultiset.create();

    ReplicaFetcher(ReleaseServices services, Consumer<String> invalidationListener) {
        this.services = services;
        this.invalidationListener = invalidationListener;
        rateLimiter = RateLimiter.create((double) services.settings()
                .findValue(NodeSettings.REPAIR_BYTES_PER_SECOND)
                .orElse(Long.MAX_VALUE));
    }

    /**
     * Checksums the suspect files and, while the replica is assigned, fetches those that are not intact. Of a surplus replica it
     * fetches only lost files that are still needed.
     *
     * @param preferredIds the sources to try first, the one with the fewest running transfers before the others
     * @param progressListener receives the size of each block that was read
     * @throws SkyshardException CANCELLED if the replica is no longer assigned
     */
    void restoreReplica(
            ReplicaInventory inventory, LocalReplica replica, List<String> preferredIds, IntConsumer progressListener) {
        for (ReplicaFile file : replica.getFiles()) {
            if (file.getState() == ReplicaFile.State.SUSPECT && file.verifyChecksum(IoClass.REPAIR, progressListener)) {
                invalidationListener.accept(file.getInfo().name());
            }
        }
        // One file without a source must not block the others: each replica may have lost a different file.
        SkyshardException lastFailure = null;
        boolean repairsSurplus = inventory.needsSurplusRepair(replica);
        Predicate<ReplicaFile> isNeeded = file -> replica.isAssigned() || (repairsSurplus && file.isLost());
        for (ReplicaFile file : replica.getFiles()) {
            try {
                if (!file.isVerified() && isNeeded.test(file)) {
                    fetchFile(
                            file.getInfo(),
                            preferredIds,
                            inventory,
                            replica.getUnit(),
                            byteCount ->
                                    throttleBlock(replica, () -> isNeeded.test(file), byteCount, progressListener));
                    invalidationListener.accept(file.getInfo().name());
                    file.markVerified();
                }
            } catch (SkyshardException failure) {
                if (failure.getCode() == ErrorCode.CANCELLED) {
                    throw failure;
                }
                lastFailure = failure;
            }
        }
        if (lastFailure != null) {
            throw lastFailure;
        }
        // The failure makes the scheduler back off before the next checksum.
        if (replica.hasFile(ReplicaFile.State.SUSPECT)) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "cannot read a file of unit " + replica.getUnit());
        }
    }

    private void fetchFile(
            FileInfo file, List<String> preferredIds, ReplicaInventory inventory, int unit, IntConsumer throttle) {
        LocalFileStore files = services.files();
        if (files.isReadOnly()) {
            throw new SkyshardException(ErrorCode.RESOURCE_EXHAUSTED, "no disk is writable for " + file.name());
        }
        long otherBytes = incomingBytes.getAndAdd(file.sizeBytes());
        try {
            // Replacing a damaged file takes no space for long, and the worker's queries need its replicated tables.
            long availableBytes = unit == LocalReplica.REPLICATED_TABLES || files.containsFile(file.name())
                    ? files.getRepairBytes()
                    : Math.max(0, files.getReplicaBytes() - otherBytes);
            boolean hasSpace = file.sizeBytes() <= availableBytes;
            // A read-only disk may have the last replica.
            if ((hasSpace || preferredIds.isEmpty()) && files.restoreFromReadOnlyDisk(file, IoClass.REPAIR)) {
                return;
            }
            if (!hasSpace) {
                throw files.createSpaceError("file " + file.name(), file.sizeBytes(), availableBytes);
            }
            copyFromSources(file, preferredIds, inventory, unit, throttle);
        } finally {
            incomingBytes.addAndGet(-file.sizeBytes());
        }
    }

    private void copyFromSources(
            FileInfo file, List<String> preferredIds, ReplicaInventory inventory, int unit, IntConsumer throttle) {
        List<NodeInfo> candidates = Lists.newArrayList(services.iteratePeers(preferredIds.stream()));
        Collections.shuffle(candidates);
        Iterator<NodeInfo> fallbacks =
                Iterators.filter(inventory.iterateSources(unit), source -> !preferredIds.contains(source.id()));
        String lastFailure = "";
        while (!candidates.isEmpty() || fallbacks.hasNext()) {
            NodeInfo source = acquireSource(candidates.isEmpty() ? List.of(fallbacks.next()) : candidates);
            candidates.remove(source);
            try {
                services.fetcher().copyFromSource(file, source, IoClass.REPAIR, throttle);
                countRepair(file);
                return;
            } catch (SkyshardException failure) {
                if (!failure.getCode().isRetryable() || failure.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
                    throw failure;
                }
                if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
                    services.reportDamagedFile(source, file.name());
                }
                lastFailure = " (" + source.id() + ": " + failure.getMessage() + ")";
            } finally {
                releaseSource(source);
            }
        }
        String problem = "no live node has an intact replica of " + file.name() + lastFailure;
        ArchivedFiles archive =
                inventory.findArchive().orElseThrow(() -> new SkyshardException(ErrorCode.UNAVAILABLE, problem));
        try {
            archive.downloadFile(file, IoClass.REPAIR, throttle);
        } catch (SkyshardException failure) {
            if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
                inventory.recordArchiveDamage(unit);
            }
            throw new SkyshardException(failure.getCode(), problem + ", and " + failure.getMessage(), failure);
        }
        countRepair(file);
    }

    private void countRepair(FileInfo file) {
        services.counters().getCounter("repaired_files").increment();
        services.counters().getCounter("repaired_bytes").add(file.sizeBytes());
    }

    private synchronized NodeInfo acquireSource(List<NodeInfo> candidates) {
        NodeInfo source =
                Collections.min(candidates, Comparator.comparingInt(node -> activeSourceIds.count(node.id())));
        activeSourceIds.add(source.id());
        return source;
    }

    private synchronized void releaseSource(NodeInfo source) {
        activeSourceIds.remove(source.id());
    }

    /** Waits in short steps, so that a low rate limit neither delays a cancellation nor looks like a stall. */
    private void throttleBlock(
            LocalReplica replica, BooleanSupplier isNeeded, int byteCount, IntConsumer progressListener) {
        int stepBytes = (int) Math.max(1, rateLimiter.getRate() * CANCELLATION_CHECK_INTERVAL.toMillis() / 1000);
        for (int remainingBytes = byteCount; remainingBytes > 0; remainingBytes -= stepBytes) {
            rateLimiter.acquire(Math.min(remainingBytes, stepBytes));
            progressListener.accept(Math.min(remainingBytes, stepBytes));
            if (!isNeeded.getAsBoolean() || Thread.currentThread().isInterrupted()) {
                throw new SkyshardException(
                        ErrorCode.CANCELLED, "the copy of unit " + replica.getUnit() + " was cancelled");
            }
        }
    }
}

package org.skyshard.cluster.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link ReplicatedFiles} on the workers' file stores. Holders are chosen at random. */
public final class WorkerReplicatedFiles implements ReplicatedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerReplicatedFiles.class);

    /** Longer than a dead worker stays registered, so that a write outlasts its failure. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

    private final GrpcRemoteFiles remoteFiles;
    private final Membership membership;
    private final String localNodeId;
    private final MetadataStore metadata;
    private final Predicate<String> isDraining;
    private final List<Consumer<String>> damageListeners = new CopyOnWriteArrayList<>();

    public WorkerReplicatedFiles(
            GrpcRemoteFiles remoteFiles,
            Membership membership,
            MetadataStore metadata,
            Predicate<String> isDraining,
            String localNodeId) {
        this.localNodeId = localNodeId;
        this.remoteFiles = remoteFiles;
        this.membership = membership;
        this.metadata = metadata;
        this.isDraining = isDraining;
    }

    @Override
    public FileReference writeFile(String name, byte[] data, int replicaCount) {
        return addReplicas(
                FileInfo.describeBytes(name, data),
                List.of(),
                replicaCount,
                target -> remoteFiles.putFile(target, name, data));
    }

    @Override
    public FileReference writeOutsideReserve(String name, byte[] data, int replicaCount) {
        return addReplicas(
                FileInfo.describeBytes(name, data),
                List.of(),
                replicaCount,
                target -> remoteFiles.putFile(target, name, data, data.length));
    }

    @Override
    public FileReference replicateFile(FileInfo file, String holderId, int replicaCount) {
        List<NodeInfo> holders = findLiveNodes(List.of(holderId));
        // Each copy is verified against the checksum, which the holder has just computed.
        return restoreReplicas(new FileReference(file, List.of(holderId)), holders, replicaCount, IoClass.RESULT);
    }

    @Override
    public byte[] readFile(FileReference reference) {
        try (InputStream input = openFile(reference)) {
            byte[] data = new byte[Math.toIntExact(reference.file().sizeBytes())];
            input.readNBytes(data, 0, data.length);
            return data;
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    @Override
    public InputStream openFile(FileReference reference) {
        return openStream(reference, ReadFileRequest.newBuilder());
    }

    @Override
    public InputStream openRange(FileReference range, long offset) {
        return openStream(range, ReadFileRequest.newBuilder().setExpectedOffset(offset));
    }

    @Override
    public boolean needsRepair(FileReference reference, int replicaCount) {
        List<NodeInfo> holders = findLiveNodes(reference.holderIds());
        Set<String> domains = holders.stream().map(NodeInfo::failureDomain).collect(Collectors.toSet());
        boolean holdersWouldChange = domains.size() >= replicaCount
                ? holders.size() < reference.holderIds().size()
                : membership.getWorkers().stream()
                        .filter(createEligibilityFilter())
                        .anyMatch(worker -> !domains.contains(worker.failureDomain()));
        return holdersWouldChange
                || holders.size() < Math.min(2, reference.holderIds().size())
                || reference.holderIds().stream().anyMatch(isDraining)
                || selectIntact(holders, reference.file(), false).size() < holders.size();
    }

    @Override
    public boolean scrubReplica(FileInfo file, String holderId) {
        NodeInfo holder = membership
                .findNode(holderId)
                .orElseThrow(() -> new SkyshardException(ErrorCode.UNAVAILABLE, "worker " + holderId + " is down"));
        boolean isIntact = remoteFiles.verifyFile(holder, file, true, IoClass.SCRUB);
        if (!isIntact) {
            reportDamage(file);
        }
        return isIntact;
    }

    private void reportDamage(FileInfo file) {
        damageListeners.forEach(listener -> listener.accept(file.name()));
    }

    @Override
    public FileReference repairFile(FileReference reference, int replicaCount) {
        List<NodeInfo> intactHolders = selectIntact(findLiveNodes(reference.holderIds()), reference.file(), true);
        return restoreReplicas(reference, intactHolders, replicaCount, IoClass.REPAIR);
    }

    private List<NodeInfo> selectIntact(List<NodeInfo> holders, FileInfo file, boolean verifyChecksum) {
        return selectSuccessful(
                holders,
                holder -> {
                    if (!remoteFiles.verifyFile(holder, file, verifyChecksum, IoClass.REPAIR)) {
                        throw new SkyshardException(
                                ErrorCode.CORRUPT_DATA, "file " + file.name() + " is missing or damaged");
                    }
                },
                new ConcurrentHashMap<>());
    }

    private FileReference restoreReplicas(
            FileReference reference, List<NodeInfo> intactHolders, int replicaCount, IoClass ioClass) {
        FileInfo file = reference.file();
        if (intactHolders.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "none of the workers " + reference.holderIds() + " is live and has an intact replica of "
                            + file.name());
        }
        List<NodeInfo> retained =
                intactHolders.stream().filter(createEligibilityFilter()).toList();
        FileReference repaired = addReplicas(
                file, retained, replicaCount, target -> remoteFiles.copyFile(target, file, intactHolders, ioClass));
        if (repaired.holderIds().size() >= replicaCount) {
            return repaired;
        }
        // Too few failure domains are live; the absent holders may return, so only draining ones are forgotten.
        List<String> formerIds = reference.holderIds().stream()
                .filter(id -> repaired.holderIds().size() < 2 || !isDraining.test(id))
                .toList();
        return new FileReference(
                file,
                Stream.concat(formerIds.stream(), repaired.holderIds().stream())
                        .distinct()
                        .toList());
    }

    @Override
    public Subscription addDamageListener(Consumer<String> listener) {
        damageListeners.add(listener);
        return () -> damageListeners.remove(listener);
    }

    @Override
    public boolean deleteByPrefix(String prefix, Collection<String> workerIds) {
        Set<String> distinctIds = new LinkedHashSet<>(workerIds);
        return selectSuccessful(
                                findLiveNodes(distinctIds),
                                worker -> remoteFiles.deleteByPrefix(worker, prefix),
                                new ConcurrentHashMap<>())
                        .size()
                == distinctIds.size();
    }

    @Override
    public boolean deleteByPrefix(String prefix) {
        return deleteByPrefix(prefix, Lists.transform(membership.getWorkers(), NodeInfo::id));
    }

    /** Rejects draining workers, unless the others are in fewer than two failure domains. */
    private Predicate<NodeInfo> createEligibilityFilter() {
        Predicate<NodeInfo> isActive = worker -> !isDraining.test(worker.id());
        return membership.getWorkers().stream()
                                .filter(isActive)
                                .map(NodeInfo::failureDomain)
                                .distinct()
                                .limit(2)
                                .count()
                        < 2
                ? _ -> true
                : isActive;
    }

    private FailoverFileStream openStream(FileReference reference, ReadFileRequest.Builder request) {
        List<NodeInfo> holders = new ArrayList<>(findLiveNodes(reference.holderIds()));
        Collections.shuffle(holders);
        holders.sort(Comparator.comparing(holder -> !holder.id().equals(localNodeId)));
        List<NodeInfo> unreachableHolders = holders.stream()
                .filter(holder -> !remoteFiles.isReachable(holder))
                .toList();
        holders.removeAll(unreachableHolders);
        holders.addAll(unreachableHolders);
        return new FailoverFileStream(
                request.setName(reference.file().name())
                        .setExpected(reference.file().toMessage())
                        .build(),
                holders,
                remoteFiles,
                () -> reportDamage(reference.file()));
    }

    private List<NodeInfo> findLiveNodes(Collection<String> nodeIds) {
        return nodeIds.stream()
                .map(membership::findNode)
                .flatMap(Optional::stream)
                .toList();
    }

    private FileReference addReplicas(
            FileInfo file, List<NodeInfo> initialHolders, int replicaCount, Consumer<NodeInfo> transfer) {
        Map<String, NodeInfo> holdersByDomain = new LinkedHashMap<>();
        initialHolders.forEach(holder -> holdersByDomain.putIfAbsent(holder.failureDomain(), holder));
        Map<String, SkyshardException> failures = new ConcurrentHashMap<>();
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        // A cluster of one worker needs this count for every write, so it is read during the transfer.
        CompletableFuture<Integer> earlyDomainCount = membership.getWorkers().size() == 1 && replicaCount > 1
                ? CompletableFuture.supplyAsync(
                        () -> NodeRegistration.countKnownFailureDomains(metadata), Thread::startVirtualThread)
                : null;
        while (holdersByDomain.size() < replicaCount) {
            List<NodeInfo> candidates = membership.getWorkers().stream()
                    .filter(worker ->
                            !holdersByDomain.containsKey(worker.failureDomain()) && remoteFiles.isReachable(worker))
                    .filter(createEligibilityFilter())
                    .toList();
            List<NodeInfo> targets =
                    chooseTargets(candidates, failures.keySet(), replicaCount - holdersByDomain.size());
            if (!targets.isEmpty()) {
                selectSuccessful(targets, transfer, failures)
                        .forEach(holder -> holdersByDomain.put(holder.failureDomain(), holder));
                continue;
            }
            boolean durable = holdersByDomain.size() >= 2
                    || (holdersByDomain.size() == 1 && countKnownFailureDomains(earlyDomainCount) < 2);
            // The candidates have all failed. A dead one soon leaves the membership; one with a full disk does not.
            boolean timedOut = System.nanoTime() - deadlineNanos > 0;
            if (durable
                    && (timedOut
                            || candidates.stream()
                                    .allMatch(worker -> requireNonNull(failures.get(worker.id()))
                                                    .getCode()
                                            == ErrorCode.RESOURCE_EXHAUSTED))) {
                break;
            }
            if (timedOut) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        "file " + file.name() + " is stored in only " + holdersByDomain.size() + " of " + replicaCount
                                + " failure domains"
                                + failures.entrySet().stream()
                                        .limit(replicaCount)
                                        .map(entry -> "; " + entry.getKey() + ": "
                                                + entry.getValue().getMessage())
                                        .collect(Collectors.joining()));
            }
            Concurrency.sleepFor(Duration.ofMillis(250));
            failures.clear();
        }
        return new FileReference(
                file, holdersByDomain.values().stream().map(NodeInfo::id).toList());
    }

    private int countKnownFailureDomains(@Nullable CompletableFuture<Integer> earlyCount) {
        try {
            return earlyCount == null ? NodeRegistration.countKnownFailureDomains(metadata) : earlyCount.join();
        } catch (CompletionException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    private static List<NodeInfo> chooseTargets(List<NodeInfo> candidates, Set<String> failedIds, int targetCount) {
        List<NodeInfo> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, ThreadLocalRandom.current());
        Set<String> chosenDomains = new HashSet<>();
        return shuffled.stream()
                .filter(worker -> !failedIds.contains(worker.id()) && chosenDomains.add(worker.failureDomain()))
                .limit(targetCount)
                .toList();
    }

    /** Runs {@code action} for all nodes at once, and records the retryable failures by node ID. */
    private static List<NodeInfo> selectSuccessful(
            List<NodeInfo> nodes, Consumer<NodeInfo> action, Map<String, SkyshardException> failures) {
        return Concurrency.mapInParallel(nodes, node -> {
                    try {
                        action.accept(node);
                        return Optional.of(node);
                    } catch (SkyshardException failure) {
                        if (!failure.getCode().isRetryable()) {
                            throw failure;
                        }
                        LOG.debug("file operation on {} failed: {}", node.id(), failure.getMessage());
                        failures.put(node.id(), failure);
                        return Optional.<NodeInfo>empty();
                    }
                })
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }
}

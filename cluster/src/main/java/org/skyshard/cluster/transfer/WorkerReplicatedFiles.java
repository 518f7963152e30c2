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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.RepairOutcome;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.ReplicaPolicy;
import org.skyshard.cluster.proto.FileListing;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.proto.VerifyFileResponse;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link ReplicatedFiles} on the workers' file stores. {@link HedgedWrites} chooses the holders. */
public final class WorkerReplicatedFiles implements ReplicatedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerReplicatedFiles.class);

    /** Longer than a dead worker stays registered, so that a write outlasts its failure. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

    /** The answers of a file's holders. A holder that is down or does not answer is in neither collection. */
    private record Inspection(List<NodeInfo> intactHolders, Set<String> damagedIds) {
        List<String> listIntactIds() {
            return intactHolders.stream().map(NodeInfo::id).toList();
        }
    }

    private final GrpcRemoteFiles remoteFiles;
    private final Membership membership;
    private final String localNodeId;
    private final MetadataStore metadata;
    private final Predicate<String> isDraining;
    private final Supplier<Set<String>> maintenanceDomains;
    private final List<Consumer<String>> damageListeners = new CopyOnWriteArrayList<>();

    private final HedgedWrites writes = new HedgedWrites();

    public WorkerReplicatedFiles(
            GrpcRemoteFiles remoteFiles,
            Membership membership,
            MetadataStore metadata,
            Predicate<String> isDraining,
            Supplier<Set<String>> maintenanceDomains,
            String localNodeId) {
        this.maintenanceDomains = maintenanceDomains;
        this.localNodeId = localNodeId;
        this.remoteFiles = remoteFiles;
        this.membership = membership;
        this.metadata = metadata;
        this.isDraining = isDraining;
    }

    @Override
    public FileReference writeFile(String name, byte[] data, int replicaCount) {
        FileInfo file = FileInfo.describeBytes(name, data);
        return addReplicas(
                file, List.of(), replicaCount, target -> remoteFiles.putFile(target, file, List.of(data), 0, true));
    }

    @Override
    public FileReference writeFile(String name, Iterable<byte[]> pieces, int replicaCount) {
        FileInfo file = FileInfo.describeBytes(name, pieces);
        return addReplicas(
                file,
                List.of(),
                replicaCount,
                target -> remoteFiles.putFile(target, file, pieces, file.sizeBytes(), true));
    }

    @Override
    public FileReference writeUnreferencedFile(String name, byte[] data, int replicaCount) {
        FileInfo file = FileInfo.describeBytes(name, data);
        return addReplicas(
                file, List.of(), replicaCount, target -> remoteFiles.putUnreferencedFile(target, file, data));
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
        return copyReplicas(new FileReference(file, List.of(holderId)), holders, replicaCount, IoClass.RESULT);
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
        return openStream(reference, ReadFileRequest.newBuilder(), reference::holderIds);
    }

    @Override
    public InputStream openRange(FileReference range, long offset, Supplier<List<String>> currentHolderIds) {
        return openStream(range, ReadFileRequest.newBuilder().setExpectedOffset(offset), currentHolderIds);
    }

    @Override
    public RepairOutcome maintainFile(FileReference reference, int replicaCount, boolean verifyChecksums) {
        if (!verifyChecksums) {
            Inspection sizes = inspectReplicas(reference, false);
            if (sizes.damagedIds().isEmpty() && !canImproveHolders(reference, sizes.listIntactIds(), replicaCount)) {
                return describeOutcome(reference, sizes, replicaCount);
            }
        }
        Inspection inspection = inspectReplicas(reference, true);
        // While all holders are merely down, as when the cluster starts, a search would only load the other workers.
        if (inspection.intactHolders().isEmpty()
                && (!inspection.damagedIds().isEmpty()
                        || reference.holderIds().stream().allMatch(isDraining))) {
            inspection = new Inspection(findUnlistedHolders(reference), inspection.damagedIds());
        }
        try {
            return restoreReplicas(reference, inspection, replicaCount);
        } catch (SkyshardException failure) {
            if (!failure.getCode().isRetryable()) {
                throw failure;
            }
            LOG.debug("cannot repair {}: {}", reference.file().name(), failure.getMessage());
            List<String> holderIds = Stream.concat(reference.holderIds().stream(), inspection.listIntactIds().stream())
                    .distinct()
                    .toList();
            return describeOutcome(new FileReference(reference.file(), holderIds), inspection, replicaCount);
        }
    }

    /** Compares the size, or the checksum, of each replica with {@code reference}. Reports damage, and repairs nothing. */
    public ReplicaState inspectFile(FileReference reference, boolean verifyChecksums) {
        Inspection inspection = inspectReplicas(reference, verifyChecksums);
        if (!inspection.damagedIds().isEmpty()) {
            reportDamage(reference.file());
        }
        // Only coordinators know job.replication, which may be lower than the holder count, but is at least 2.
        return classifyReplicas(
                reference, inspection, Math.min(2, reference.holderIds().size()));
    }

    /** Another worker has the file if it keeps a surplus replica, or if the reference is from a backup and the file has moved since. */
    private List<NodeInfo> findUnlistedHolders(FileReference reference) {
        List<String> otherIds = membership.getWorkers().stream()
                .map(NodeInfo::id)
                .filter(id -> !reference.holderIds().contains(id))
                .toList();
        return inspectReplicas(new FileReference(reference.file(), otherIds), true)
                .intactHolders();
    }

    private boolean canImproveHolders(FileReference reference, List<String> intactIds, int replicaCount) {
        ReplicaPolicy policy = createPolicy();
        int domainCount = policy.countDomains(intactIds);
        if (domainCount >= 2 && lacksOnlyMaintainedHolders(reference, intactIds)) {
            return false;
        }
        return domainCount < policy.countAttainableDomains(replicaCount)
                || (domainCount >= replicaCount && !intactIds.containsAll(reference.holderIds()))
                || (policy.isSafe(intactIds, replicaCount)
                        && reference.holderIds().stream()
                                .anyMatch(id -> isDraining.test(id) || isSuperseded(id, intactIds)));
    }

    /** Returns whether holders are missing, all in failure domains under maintenance, and none is draining. */
    private boolean lacksOnlyMaintainedHolders(FileReference reference, List<String> intactIds) {
        Set<String> domains = maintenanceDomains.get();
        return !domains.isEmpty()
                && !intactIds.containsAll(reference.holderIds())
                && reference.holderIds().stream()
                        .allMatch(id -> !isDraining.test(id)
                                && (intactIds.contains(id)
                                        || KnownWorkers.findDomain(metadata, id)
                                                .filter(domains::contains)
                                                .isPresent()));
    }

    /** Returns whether {@code holderId} is down, and one of {@code intactIds} is in its failure domain. */
    private boolean isSuperseded(String holderId, List<String> intactIds) {
        return membership.findNode(holderId).isEmpty()
                && KnownWorkers.findDomain(metadata, holderId)
                        .filter(domain -> findLiveNodes(intactIds).stream()
                                .anyMatch(holder -> holder.failureDomain().equals(domain)))
                        .isPresent();
    }

    private RepairOutcome describeOutcome(FileReference reference, Inspection inspection, int replicaCount) {
        return new RepairOutcome(
                reference, classifyReplicas(reference, inspection, replicaCount), inspection.damagedIds());
    }

    private ReplicaState classifyReplicas(FileReference reference, Inspection inspection, int replicaCount) {
        ReplicaPolicy policy = createPolicy();
        List<String> intactIds = inspection.listIntactIds();
        if (intactIds.isEmpty()) {
            return reference.holderIds().stream()
                            .allMatch(id -> inspection.damagedIds().contains(id)
                                    || (isDraining.test(id)
                                            && membership.findNode(id).isEmpty()))
                    ? ReplicaState.LOST
                    : ReplicaState.UNSAFE;
        }
        if (policy.isSafe(intactIds, replicaCount)
                && reference.holderIds().stream().allMatch(id -> intactIds.contains(id) && policy.isEligible(id))) {
            return ReplicaState.SAFE;
        }
        long domainCount = inspection.intactHolders().stream()
                .map(NodeInfo::failureDomain)
                .distinct()
                .count();
        return policy.countDomains(intactIds) > 0 && domainCount >= policy.countMinimumDomains(replicaCount)
                ? ReplicaState.DEGRADED
                : ReplicaState.UNSAFE;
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
        return restoreReplicas(reference, inspectReplicas(reference, true), replicaCount)
                .reference();
    }

    private Inspection inspectReplicas(FileReference reference, boolean verifyChecksums) {
        Set<String> damagedIds = ConcurrentHashMap.newKeySet();
        Set<String> uncertainIds = ConcurrentHashMap.newKeySet();
        List<NodeInfo> answeringHolders = selectSuccessful(
                findLiveNodes(reference.holderIds()),
                holder -> {
                    VerifyFileResponse response =
                            remoteFiles.fetchVerification(holder, reference.file(), verifyChecksums, IoClass.REPAIR);
                    if (!response.getIntact()) {
                        damagedIds.add(holder.id());
                    }
                    if (response.getMayBeOnFailedDisk()) {
                        uncertainIds.add(holder.id());
                    }
                },
                new ConcurrentHashMap<>());
        List<NodeInfo> intactHolders = answeringHolders.stream()
                .filter(holder -> !damagedIds.contains(holder.id()))
                .toList();
        if (intactHolders.isEmpty()) {
            // A failed disk may return with the last replica, so its worker counts as down.
            damagedIds.removeAll(uncertainIds);
        }
        return new Inspection(intactHolders, damagedIds);
    }

    private RepairOutcome restoreReplicas(FileReference reference, Inspection inspection, int replicaCount) {
        List<String> verifiedIds = copyReplicas(reference, inspection.intactHolders(), replicaCount, IoClass.REPAIR)
                .holderIds();
        ReplicaPolicy policy = createPolicy();
        boolean isSafe = policy.isSafe(verifiedIds, replicaCount);
        boolean isComplete = isSafe
                && policy.countDomains(verifiedIds)
                        >= Math.min(replicaCount, reference.holderIds().size());
        // While replicas are missing, absent holders may return, and draining ones may be needed.
        List<String> holderIds = Stream.concat(
                        reference.holderIds().stream()
                                .filter(id -> verifiedIds.contains(id)
                                        || !(isComplete
                                                || inspection.damagedIds().contains(id)
                                                || (isSafe && (isDraining.test(id) || isSuperseded(id, verifiedIds))))),
                        verifiedIds.stream())
                .distinct()
                .toList();
        List<String> intactIds = holderIds.stream()
                .filter(id ->
                        verifiedIds.contains(id) || inspection.listIntactIds().contains(id))
                .toList();
        return describeOutcome(
                new FileReference(reference.file(), holderIds),
                new Inspection(findLiveNodes(intactIds), inspection.damagedIds()),
                replicaCount);
    }

    private FileReference copyReplicas(
            FileReference reference, List<NodeInfo> intactHolders, int replicaCount, IoClass ioClass) {
        FileInfo file = reference.file();
        if (intactHolders.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "none of the workers " + reference.holderIds() + " is live and has an intact replica of "
                            + file.name());
        }
        List<NodeInfo> retained = intactHolders.stream()
                .filter(holder -> !isDraining.test(holder.id()))
                .toList();
        return addReplicas(
                file, retained, replicaCount, target -> remoteFiles.copyFile(target, file, intactHolders, ioClass));
    }

    @Override
    public FileListing listFiles(NodeInfo worker, String directory) {
        return remoteFiles.listFiles(worker, directory);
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

    private ReplicaPolicy createPolicy() {
        return new ReplicaPolicy(membership.getWorkers(), isDraining, metadata);
    }

    private List<NodeInfo> orderSources(List<String> holderIds) {
        List<NodeInfo> holders = new ArrayList<>(findLiveNodes(holderIds));
        Collections.shuffle(holders);
        holders.sort(Comparator.comparing(holder -> !holder.id().equals(localNodeId)));
        List<NodeInfo> unreachableHolders = holders.stream()
                .filter(holder -> !remoteFiles.isReachable(holder))
                .toList();
        holders.removeAll(unreachableHolders);
        holders.addAll(unreachableHolders);
        return holders;
    }

    private FailoverFileStream openStream(
            FileReference reference, ReadFileRequest.Builder request, Supplier<List<String>> currentHolderIds) {
        return new FailoverFileStream(
                request.setName(reference.file().name())
                        .setExpected(reference.file().toMessage())
                        .build(),
                orderSources(reference.holderIds()),
                () -> orderSources(currentHolderIds.get()),
                remoteFiles,
                () -> reportDamage(reference.file()));
    }

    private List<NodeInfo> findLiveNodes(Collection<String> nodeIds) {
        return nodeIds.stream()
                .map(membership::findNode)
                .flatMap(Optional::stream)
                .filter(node -> node.role() == NodeRole.WORKER)
                .toList();
    }

    private FileReference addReplicas(
            FileInfo file, List<NodeInfo> initialHolders, int replicaCount, Consumer<NodeInfo> transfer) {
        Map<String, NodeInfo> holdersByDomain = new LinkedHashMap<>();
        initialHolders.forEach(holder -> holdersByDomain.putIfAbsent(holder.failureDomain(), holder));
        Map<String, SkyshardException> failures = new ConcurrentHashMap<>();
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        ReplicaPolicy initialPolicy = createPolicy();
        if (membership.getWorkers().size() == 1) {
            // A cluster of one worker needs this count for every write, so it is read during the transfer.
            var _ = CompletableFuture.supplyAsync(
                    () -> initialPolicy.countMinimumDomains(replicaCount), Thread::startVirtualThread);
        }
        while (holdersByDomain.size() < replicaCount) {
            // A drained worker may be destroyed at any time, so it only adds to a replica that another worker has.
            boolean acceptsDraining =
                    holdersByDomain.size() == 1 && createPolicy().countAttainableDomains(2) < 2;
            List<NodeInfo> candidates = membership.getWorkers().stream()
                    .filter(worker ->
                            !holdersByDomain.containsKey(worker.failureDomain()) && remoteFiles.isReachable(worker))
                    .filter(worker -> acceptsDraining || !isDraining.test(worker.id()))
                    .toList();
            List<NodeInfo> targets = candidates.stream()
                    .filter(worker -> !failures.containsKey(worker.id()))
                    .toList();
            if (!targets.isEmpty()) {
                writes.writeReplicas(
                                file,
                                initialHolders.size() == 1 ? initialHolders.getFirst() : null,
                                targets,
                                replicaCount - holdersByDomain.size(),
                                target -> tryAction(target, transfer, failures))
                        .forEach(holder -> holdersByDomain.put(holder.failureDomain(), holder));
                continue;
            }
            boolean durable = holdersByDomain.size() >= 2
                    || (holdersByDomain.size() == 1 && initialPolicy.countMinimumDomains(replicaCount) == 1);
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
                                + " failure domains" + describeMissingWorkers()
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

    private String describeMissingWorkers() {
        ReplicaPolicy policy = createPolicy();
        if (policy.countAttainableDomains(1) == 0) {
            return "; every worker is down or draining";
        }
        return policy.describeMissingWorkers();
    }

    /** Runs {@code action} for all nodes at once, and records the retryable failures by node ID. */
    private static List<NodeInfo> selectSuccessful(
            List<NodeInfo> nodes, Consumer<NodeInfo> action, Map<String, SkyshardException> failures) {
        return Concurrency.mapInParallel(
                        nodes, node -> Optional.of(node).filter(_ -> tryAction(node, action, failures)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static boolean tryAction(
            NodeInfo node, Consumer<NodeInfo> action, Map<String, SkyshardException> failures) {
        try {
            action.accept(node);
            return true;
        } catch (SkyshardException failure) {
            if (!failure.getCode().isRetryable()) {
                throw failure;
            }
            LOG.debug("file operation on {} failed: {}", node.id(), failure.getMessage());
            failures.put(node.id(), failure);
            return false;
        }
    }
}

package org.skyshard.cluster.replica;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.proto.VerifyUnitRequest;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Deletes the replicas that have moved to other workers, after a delay for running queries, and only when every worker
 * of the current placement has just compared its replica with the checksums. If that is one worker, the release's archive, if any, must match them too.
 * A file of several releases is deleted with the last of their replicas, and only while the worker has the inventories of all of them.
 */
final class SurplusReplicaDeleter implements AutoCloseable {
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(5);

    private final Duration deletionDelay;
    private final BackgroundTask task;

    /** {@code inventories} is a live view. The files of {@code retainedFileLoader} stay, since newer metadata may place them here. */
    SurplusReplicaDeleter(
            ReleaseServices services,
            Collection<ReplicaInventory> inventories,
            Predicate<String> isLineageLoaded,
            CopyScheduler copies,
            BooleanSupplier hasFailedDisk,
            Supplier<Set<String>> retainedFileLoader,
            Consumer<String> deletionListener) {
        deletionDelay = services.settings().getValue(NodeSettings.REPAIR_DELETION_DELAY);
        Duration interval = Duration.ofSeconds(Math.clamp(deletionDelay.toSeconds() / 10, 1, 60));
        task = new BackgroundTask("replica-deleter", interval, () -> {
            Supplier<Set<String>> retainedFiles = Suppliers.memoize(retainedFileLoader::get);
            for (ReplicaInventory inventory : inventories) {
                for (LocalReplica replica : inventory.getReplicas()) {
                    if (replica.getUnit() != LocalReplica.REPLICATED_TABLES
                            && replica.isSurplusFor(deletionDelay)
                            && !copies.isRunning(replica)) {
                        BooleanSupplier lineageWaiter = () -> Concurrency.waitUntil(
                                () -> isLineageLoaded.test(inventory.getLineage()), INVENTORY_TIMEOUT);
                        if (!lineageWaiter.getAsBoolean()) {
                            break;
                        }
                        Predicate<String> isShared = name -> inventories.stream()
                                .anyMatch(other -> !other.equals(inventory)
                                        && other.findFile(name).isPresent());
                        List<String> retainedNames = replica.getFiles().stream()
                                .map(file -> file.getInfo().name())
                                .filter(isShared)
                                .toList();
                        if ((isAbsent(replica, hasFailedDisk) || isVerifiedElsewhere(inventory, replica, retainedNames))
                                && lineageWaiter.getAsBoolean()) {
                            inventory.deleteSurplusReplica(
                                    replica,
                                    isShared.or(retainedNames::contains).or(retainedFiles.get()::contains),
                                    deletionListener);
                        }
                    }
                }
            }
        });
        task.start();
    }

    @Override
    public void close() {
        task.close();
    }

    /** The last check of the sizes may have missed the files because their disk had failed. */
    private static boolean isAbsent(LocalReplica replica, BooleanSupplier hasFailedDisk) {
        if (!replica.isAbsent() || hasFailedDisk.getAsBoolean()) {
            return false;
        }
        replica.getFiles().forEach(ReplicaFile::checkSize);
        return replica.isAbsent() && !hasFailedDisk.getAsBoolean();
    }

    /** Asks without checksums first, so that one missing replica does not make the others read theirs on every attempt. */
    private static boolean isVerifiedElsewhere(
            ReplicaInventory inventory, LocalReplica replica, List<String> retainedNames) {
        VerifyUnitRequest.Builder request =
                VerifyUnitRequest.newBuilder().setUnit(replica.getUnit()).addAllRetainedNames(retainedNames);
        return inventory.isVerifiedOnAssignedWorkers(request)
                && (inventory.getMoves().current().getReplicaCount() > 1
                        || isIntactInArchive(inventory, replica, retainedNames))
                && inventory.isVerifiedOnAssignedWorkers(request.setVerifyChecksums(true));
    }

    /** Holds for a release without an archive, which has one replica only if it was loaded so. */
    private static boolean isIntactInArchive(
            ReplicaInventory inventory, LocalReplica replica, List<String> retainedNames) {
        List<FileInfo> files = replica.getFiles().stream()
                .map(ReplicaFile::getInfo)
                .filter(file -> !retainedNames.contains(file.name()))
                .toList();
        try {
            return inventory
                    .findArchive()
                    .map(archive -> files.stream().noneMatch(archive::isKnownDamaged)
                            && files.stream().allMatch(archive::isIntact))
                    .orElse(true);
        } catch (SkyshardException failure) {
            if (failure.getCode() == ErrorCode.CANCELLED) {
                throw failure;
            }
            return false;
        }
    }
}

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
import org.skyshard.cluster.proto.VerifyUnitRequest;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.setting.NodeSettings;

/**
 * Deletes the replicas that have moved to other workers, after a delay for running queries, and only when every worker
 * of the current placement has just compared its replica with the checksums. A file of several releases is deleted with the last of their replicas.
 */
final class SurplusReplicaDeleter implements AutoCloseable {
    private final Duration deletionDelay;
    private final BackgroundTask task;

    /** {@code inventories} is a live view. The files of {@code retainedFileLoader} stay, since newer metadata may place them here. */
    SurplusReplicaDeleter(
            ReleaseServices services,
            Collection<ReplicaInventory> inventories,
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
                        Predicate<String> isShared = name -> inventories.stream()
                                .anyMatch(other -> !other.equals(inventory)
                                        && other.findFile(name).isPresent());
                        List<String> retainedNames = replica.getFiles().stream()
                                .map(file -> file.getInfo().name())
                                .filter(isShared)
                                .toList();
                        if (isAbsent(replica, hasFailedDisk)
                                || isVerifiedElsewhere(inventory, replica.getUnit(), retainedNames)) {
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
    private static boolean isVerifiedElsewhere(ReplicaInventory inventory, int unit, List<String> retainedNames) {
        VerifyUnitRequest.Builder request =
                VerifyUnitRequest.newBuilder().setUnit(unit).addAllRetainedNames(retainedNames);
        return inventory.isVerifiedOnAssignedWorkers(request)
                && inventory.isVerifiedOnAssignedWorkers(request.setVerifyChecksums(true));
    }
}

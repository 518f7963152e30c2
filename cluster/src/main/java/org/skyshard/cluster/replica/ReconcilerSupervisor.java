package org.skyshard.cluster.replica;

import com.google.common.collect.Sets;
import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.ArchiveTransfer;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.skyshard.cluster.proto.ReplicaStatusRequest;
import org.skyshard.cluster.proto.VerifyFileResponse;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.proto.VerifyUnitRequest;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * A worker's {@link WorkerReleases}. It replaces the {@link ReplicaReconciler} when one of several disks is found to hang: the threads
 * that accessed that disk before may never return, and hold the reconciler's locks. Thread-safe.
 */
public final class ReconcilerSupervisor implements WorkerReleases, AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Bounds the time for which the former reconciler still answers. */
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(20);

    private final ReleaseServices services;
    private final BooleanSupplier hasFailedDisk;
    private final List<Consumer<String>> invalidationListeners = new CopyOnWriteArrayList<>();
    private final BackgroundTask task = new BackgroundTask("reconciler-supervisor", CHECK_INTERVAL, this::checkDisks);
    private volatile ReplicaReconciler reconciler;

    /** The disks that did not hang at the last check. Used by the task's thread only. */
    private List<Path> responsiveDirectories;

    public ReconcilerSupervisor(ReleaseServices services, BooleanSupplier hasFailedDisk) {
        this.services = services;
        this.hasFailedDisk = hasFailedDisk;
        responsiveDirectories = services.files().listDataDirectories();
        reconciler = new ReplicaReconciler(services, hasFailedDisk, Set.of(), this::invalidateFile);
        services.files().setMoveListener(name -> reconciler.recordReplacement(name));
        task.start();
    }

    private void checkDisks() {
        List<Path> directories = services.files().listDataDirectories();
        if (!directories.containsAll(responsiveDirectories)) {
            // The constructor fails without a metadata quorum, and the disk may return before the next attempt.
            ReplicaReconciler predecessor = reconciler;
            Set<String> suspectNames = predecessor.listSuspectNames();
            ReplicaReconciler successor =
                    new ReplicaReconciler(services, hasFailedDisk, suspectNames, this::invalidateFile);
            try {
                predecessor.close();
                successor.awaitInventory(INVENTORY_TIMEOUT);
            } finally {
                reconciler = successor;
                Sets.difference(predecessor.listSuspectNames(), suspectNames).forEach(successor::recordDamage);
            }
        }
        responsiveDirectories = directories;
    }

    private void invalidateFile(String name) {
        invalidationListeners.forEach(listener -> listener.accept(name));
    }

    /** Waits until the inventory was compared with the catalog and repaired. A longer repair continues afterwards. */
    public void awaitFirstPass(Duration timeout) {
        reconciler.awaitFirstPass(timeout);
    }

    /** See {@link #reportDamagedFile}. */
    public void recordDamage(String fileName) {
        reconciler.recordDamage(fileName);
    }

    public boolean isDraining(String workerId) {
        return reconciler.isDraining(workerId);
    }

    @Override
    public ReleaseManifest getManifest(String manifestHash) {
        return reconciler.getManifest(manifestHash);
    }

    @Override
    public Placement getPlacement(String manifestHash) {
        return reconciler.getPlacement(manifestHash);
    }

    @Override
    public void reportDamagedFile(String manifestHash, String fileName) {
        reconciler.recordDamage(fileName);
    }

    @Override
    public Subscription addInvalidationListener(Consumer<String> listener) {
        invalidationListeners.add(listener);
        return () -> invalidationListeners.remove(listener);
    }

    /** Returns a service that passes each call to the present reconciler. */
    public BindableService createService() {
        return new ReplicaServiceGrpc.ReplicaServiceImplBase() {
            @Override
            public void verifyReplicas(ReleaseRecord release, StreamObserver<VerifyReplicasResponse> observer) {
                reconciler.getService().verifyReplicas(release, observer);
            }

            @Override
            public void getReplicaStatus(ReplicaStatusRequest request, StreamObserver<ReplicaStatus> observer) {
                reconciler.getService().getReplicaStatus(request, observer);
            }

            @Override
            public void verifyUnit(VerifyUnitRequest request, StreamObserver<VerifyFileResponse> observer) {
                reconciler.getService().verifyUnit(request, observer);
            }

            @Override
            public void reportDamagedFile(FileReferenceMessage file, StreamObserver<EmptyMessage> observer) {
                reconciler.getService().reportDamagedFile(file, observer);
            }

            @Override
            public void transferArchivedFile(ArchiveTransfer transfer, StreamObserver<VerifyFileResponse> observer) {
                reconciler.getService().transferArchivedFile(transfer, observer);
            }
        };
    }

    @Override
    public void close() {
        task.close();
        reconciler.close();
    }
}

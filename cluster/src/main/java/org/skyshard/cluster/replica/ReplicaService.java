package org.skyshard.cluster.replica;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.skyshard.cluster.archive.ArchivedFiles;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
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
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

/** Answers other nodes' questions about a worker's replicas. */
final class ReplicaService extends ReplicaServiceGrpc.ReplicaServiceImplBase {
    private static final int MAX_REPORTED_LINES = 100;
    private static final int VERIFICATION_THREADS =
            Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;
    private final ReplicaReconciler reconciler;
    private final StagedFiles stagedFiles;

    /** A new worker is asked by hundreds of donors at once; their requests wait here without a thread. */
    private final Executor checksumExecutor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("unit-verifier").factory());

    ReplicaService(
            ReleaseServices services,
            CatalogFiles catalogFiles,
            ReplicaReconciler reconciler,
            StagedFiles stagedFiles) {
        this.stagedFiles = stagedFiles;
        this.services = services;
        this.catalogFiles = catalogFiles;
        this.reconciler = reconciler;
    }

    @Override
    public void verifyReplicas(ReleaseRecord release, StreamObserver<VerifyReplicasResponse> observer) {
        RpcErrors.sendResponse(observer, () -> {
            if (CatalogSnapshot.getState(release) == ReleaseState.LOADING
                    && services.files().isReadOnly()) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "no disk of the worker is writable");
            }
            ReplicaInventory inventory = new ReplicaInventory(
                    services,
                    catalogFiles,
                    new ReplicaFiles(services.files()),
                    release.toBuilder().clearTargetPlacement().build());
            Context call = Context.current();
            List<Callable<VerifyReplicasResponse>> checks = new ArrayList<>();
            for (LocalReplica replica : inventory.getReplicas()) {
                for (ReplicaFile file : replica.getFiles()) {
                    if (CatalogSnapshot.getState(release) == ReleaseState.LOADING
                            && !inventory.isOwnFile(file.getInfo().name())) {
                        continue;
                    }
                    checks.add(() -> call.isCancelled()
                            ? VerifyReplicasResponse.getDefaultInstance()
                            : verifyFile(release, file.getInfo(), () -> inventory.iterateSources(replica.getUnit())));
                }
            }
            VerifyReplicasResponse.Builder response = VerifyReplicasResponse.newBuilder();
            if (CatalogSnapshot.getState(release) != ReleaseState.LOADING) {
                response.mergeFrom(catalogFiles.verifyLocalCopies(release));
            }
            ExecutorService executor = Executors.newFixedThreadPool(
                    VERIFICATION_THREADS,
                    Thread.ofPlatform().daemon().name("replica-verifier").factory());
            try {
                for (Future<VerifyReplicasResponse> future :
                        checks.stream().map(executor::submit).toList()) {
                    VerifyReplicasResponse result = awaitCheck(future);
                    if ((result.getRepairedCount() > 0 ? response.getRepairedCount() : response.getUnrepairedCount())
                            < MAX_REPORTED_LINES) {
                        response.mergeFrom(result);
                    }
                }
            } finally {
                executor.shutdownNow();
            }
            return response.build();
        });
    }

    private VerifyReplicasResponse awaitCheck(Future<VerifyReplicasResponse> check)
            throws ExecutionException, InterruptedException {
        while (true) {
            try {
                return check.get(1, TimeUnit.SECONDS);
            } catch (TimeoutException _) {
                services.findHungFile().ifPresent(path -> {
                    throw new SkyshardException(ErrorCode.UNAVAILABLE, "file " + path + " hangs");
                });
            }
        }
    }

    @Override
    public void getReplicaStatus(ReplicaStatusRequest request, StreamObserver<ReplicaStatus> observer) {
        RpcErrors.sendResponse(observer, () -> reconciler.reportStatus(request));
    }

    /** A surplus replica is not confirmed, or two workers could each delete theirs because the other has one. */
    @Override
    public void verifyUnit(VerifyUnitRequest request, StreamObserver<VerifyFileResponse> observer) {
        Context call = Context.current();
        Predicate<ReplicaFile> isIntact = file -> file.isVerified()
                && (!request.getVerifyChecksums()
                        || request.getRetainedNamesList()
                                .contains(file.getInfo().name())
                        || (!call.isCancelled() && file.verifyChecksum(IoClass.SCRUB, _ -> {})));
        Executor executor = request.getVerifyChecksums() ? checksumExecutor : Runnable::run;
        executor.execute(() -> RpcErrors.sendResponse(
                observer,
                () -> VerifyFileResponse.newBuilder()
                        .setIntact(reconciler
                                .findInventory(request.getManifestHash())
                                .flatMap(inventory -> inventory.findReplica(request.getUnit()))
                                .filter(replica ->
                                        replica.getFiles().stream().allMatch(isIntact) && replica.isAssigned())
                                .isPresent())
                        .build()));
    }

    @Override
    public void reportDamagedFile(FileReferenceMessage file, StreamObserver<EmptyMessage> observer) {
        reconciler.recordDamage(file.getName());
        RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
    }

    @Override
    public void transferArchivedFile(ArchiveTransfer transfer, StreamObserver<VerifyFileResponse> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> VerifyFileResponse.newBuilder()
                        .setIntact(new ArchiveTransferHandler(services, stagedFiles, reconciler::recordDamage)
                                .runTransfer(transfer))
                        .build());
    }

    /** A repeated staging reads no file again. */
    private boolean isIntactAndDurable(ReleaseRecord release, FileInfo file) {
        BooleanSupplier verification = () -> {
            boolean isIntact = services.files().isIntact(file, IoClass.LOAD, _ -> {});
            // A sync can fail on a read-only disk, whose files were synced when they were stored.
            if (isIntact && !services.files().isReadOnly()) {
                services.files().syncFiles(List.of(file));
            }
            return isIntact;
        };
        if (CatalogSnapshot.getState(release) != ReleaseState.LOADING) {
            return verification.getAsBoolean();
        }
        return (stagedFiles.containsFile(file) && services.files().hasExpectedSize(file))
                || stagedFiles.addIfVerified(release.getDirectory(), file, verification);
    }

    private VerifyReplicasResponse verifyFile(
            ReleaseRecord release, FileInfo file, Supplier<Iterator<NodeInfo>> sources) {
        if (isIntactAndDurable(release, file)) {
            return VerifyReplicasResponse.getDefaultInstance();
        }
        String problem = services.localNode().id() + ": " + file.name()
                + (services.files().containsFile(file.name()) ? " was damaged" : " was missing");
        try {
            fetchFile(release, file, sources.get());
            reconciler.recordRepair(file.name());
            if (CatalogSnapshot.getState(release) == ReleaseState.LOADING) {
                var _ = stagedFiles.addIfVerified(release.getDirectory(), file, () -> true);
            }
            return VerifyReplicasResponse.newBuilder()
                    .addRepaired(problem + " and is repaired")
                    .build();
        } catch (SkyshardException failure) {
            reconciler.recordDamage(file.name());
            return VerifyReplicasResponse.newBuilder()
                    .setHasDamagedFiles(true)
                    .addUnrepaired(problem + " and cannot be repaired: " + failure.getMessage())
                    .build();
        }
    }

    private void fetchFile(ReleaseRecord release, FileInfo file, Iterator<NodeInfo> sources) {
        try {
            services.fetcher().fetchFile(file, sources, IoClass.REPAIR, _ -> {});
        } catch (SkyshardException failure) {
            if (failure.getCode() != ErrorCode.UNAVAILABLE || !release.hasArchive()) {
                throw failure;
            }
            new ArchivedFiles(services, release.getArchive().getUrl()).downloadFile(file, IoClass.REPAIR, _ -> {});
        }
    }
}

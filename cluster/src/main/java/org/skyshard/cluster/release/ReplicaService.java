package org.skyshard.cluster.release;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.proto.MissingUnits;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Answers coordinators' questions about a worker's replicas. */
final class ReplicaService extends ReplicaServiceGrpc.ReplicaServiceImplBase {
    private static final int MAX_REPORTED_LINES = 100;
    private static final int VERIFICATION_THREADS = 4;

    private final ReleaseServices services;
    private final CatalogFiles catalogFiles;
    private final Function<String, Optional<ReplicaInventory>> reconciledInventories;
    private final Consumer<String> repairListener;

    ReplicaService(
            ReleaseServices services,
            CatalogFiles catalogFiles,
            Function<String, Optional<ReplicaInventory>> reconciledInventories,
            Consumer<String> repairListener) {
        this.services = services;
        this.catalogFiles = catalogFiles;
        this.reconciledInventories = reconciledInventories;
        this.repairListener = repairListener;
    }

    @Override
    public void verifyReplicas(ReleaseRecord release, StreamObserver<VerifyReplicasResponse> observer) {
        RpcErrors.sendResponse(observer, () -> {
            ReplicaInventory inventory = new ReplicaInventory(
                    services,
                    catalogFiles,
                    release.toBuilder().clearTargetPlacement().build());
            Context call = Context.current();
            List<Callable<VerifyReplicasResponse>> checks = inventory.listFiles().stream()
                    .<Callable<VerifyReplicasResponse>>map(file -> () -> call.isCancelled()
                            ? VerifyReplicasResponse.getDefaultInstance()
                            : verifyFile(inventory, file))
                    .toList();
            VerifyReplicasResponse.Builder response = VerifyReplicasResponse.newBuilder();
            try (ExecutorService executor = Executors.newFixedThreadPool(
                    VERIFICATION_THREADS,
                    Thread.ofPlatform().daemon().name("replica-verifier").factory())) {
                for (Future<VerifyReplicasResponse> future : executor.invokeAll(checks)) {
                    VerifyReplicasResponse result = future.get();
                    if ((result.getRepairedCount() > 0 ? response.getRepairedCount() : response.getUnrepairedCount())
                            < MAX_REPORTED_LINES) {
                        response.mergeFrom(result);
                    }
                }
            }
            return response.build();
        });
    }

    /** Answers only once the reconciler uses this target, because until then it may still delete the units. */
    @Override
    public void getMissingUnits(ReleaseRecord release, StreamObserver<MissingUnits> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> MissingUnits.newBuilder()
                        .addAllUnits(reconciledInventories
                                .apply(release.getManifestHash())
                                .filter(inventory -> inventory.matchesPlacements(release))
                                .orElseThrow(() -> new SkyshardException(
                                        ErrorCode.UNAVAILABLE, "the target placement is not loaded yet"))
                                .findMissingUnits())
                        .build());
    }

    private VerifyReplicasResponse verifyFile(ReplicaInventory inventory, FileInfo file) {
        if (services.files().isIntact(file, _ -> {})) {
            services.files().syncFiles(List.of(file));
            return VerifyReplicasResponse.getDefaultInstance();
        }
        String problem = services.localNode().id() + ": " + file.name()
                + (services.files().containsFile(file.name()) ? " was damaged" : " was missing");
        try {
            inventory.restoreFile(file, _ -> true, _ -> {});
            repairListener.accept(file.name());
            return VerifyReplicasResponse.newBuilder()
                    .addRepaired(problem + " and is repaired")
                    .build();
        } catch (SkyshardException failure) {
            return VerifyReplicasResponse.newBuilder()
                    .addUnrepaired(problem + " and cannot be repaired: " + failure.getMessage())
                    .build();
        }
    }
}

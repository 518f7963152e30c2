package org.skyshard.coordinator.job;

import io.grpc.stub.StreamObserver;
import org.skyshard.cluster.proto.DrainProgress;
import org.skyshard.cluster.proto.DrainRequest;
import org.skyshard.cluster.proto.DrainServiceGrpc;
import org.skyshard.cluster.rpc.RpcErrors;

/** Tells an operator how many jobs still have files on a draining worker. Each request also hastens the next sweep. */
final class DrainReporter extends DrainServiceGrpc.DrainServiceImplBase {
    private final JobSweeper sweeper;
    private final Runnable sweepRequest;

    DrainReporter(JobSweeper sweeper, Runnable sweepRequest) {
        this.sweeper = sweeper;
        this.sweepRequest = sweepRequest;
    }

    @Override
    public void getDrainProgress(DrainRequest request, StreamObserver<DrainProgress> observer) {
        sweepRequest.run();
        RpcErrors.sendResponse(observer, () -> sweeper.getDrainProgress(request.getWorkerId()));
    }
}

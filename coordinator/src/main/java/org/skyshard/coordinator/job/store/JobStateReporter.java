package org.skyshard.coordinator.job.store;

import io.grpc.stub.StreamObserver;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.exchange.protocol.JobIdList;
import org.skyshard.exchange.protocol.JobStateServiceGrpc;

/** Tells a node which jobs no longer need the partial results that it holds. */
public final class JobStateReporter extends JobStateServiceGrpc.JobStateServiceImplBase {
    private final MetadataStore metadata;
    private final JobStore store;
    private final PreviewRetention previews;

    public JobStateReporter(MetadataStore metadata, JobStore store, PreviewRetention previews) {
        this.previews = previews;
        this.metadata = metadata;
        this.store = store;
    }

    @Override
    public void selectEndedJobs(JobIdList request, StreamObserver<JobIdList> observer) {
        RpcErrors.sendResponse(observer, () -> {
            metadata.awaitWriteBarrier();
            return JobIdList.newBuilder()
                    .addAllIds(request.getIdsList().stream()
                            .filter(id -> store.findRecord(id)
                                    .filter(record -> JobStore.isActive(record) || previews.retainsFiles(record))
                                    .isEmpty())
                            .toList())
                    .build();
        });
    }
}

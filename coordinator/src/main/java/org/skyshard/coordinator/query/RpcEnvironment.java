package org.skyshard.coordinator.query;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.SocketPool;
import org.skyshard.coordinator.api.QueryTrace;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.schedule.InlineBudget;
import org.skyshard.coordinator.schedule.SchedulerEnvironment;
import org.skyshard.coordinator.schedule.Task;
import org.skyshard.coordinator.schedule.WorkerLoads;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.exchange.stream.OwnedTasks;

/** Connects one execution to the real cluster. Task events collect in a queue, from which the driver thread takes them. */
final class RpcEnvironment implements SchedulerEnvironment {
    /** A null event is the end of the task's connection. */
    record Notification(Task task, @Nullable TaskEvent event, QueryTrace.@Nullable WorkerTask trace) {
        Notification(Task task, @Nullable TaskEvent event) {
            this(task, event, null);
        }
    }

    private final NodeConfiguration configuration;
    private final Membership membership;
    private final RpcChannels channels;
    private final NodeHealth health;
    private final LocalTasks localTasks;
    private final WorkerLoads workerLoads;
    private final LookupLoads lookupLoads;
    private final InlineBudget inlineBudget;
    private final HedgeDelay hedgeDelay;
    private final long creationNanos = System.nanoTime();
    private final ReplyQueue<Notification> notifications = new ReplyQueue<>();

    RpcEnvironment(
            NodeConfiguration configuration,
            Membership membership,
            RpcChannels channels,
            NodeHealth health,
            LocalTasks localTasks,
            WorkerLoads workerLoads,
            LookupLoads lookupLoads,
            InlineBudget inlineBudget,
            HedgeDelay hedgeDelay) {
        this.inlineBudget = inlineBudget;
        this.hedgeDelay = hedgeDelay;
        this.workerLoads = workerLoads;
        this.lookupLoads = lookupLoads;
        this.configuration = configuration;
        this.membership = membership;
        this.channels = channels;
        this.health = health;
        this.localTasks = localTasks;
    }

    @Nullable
    Notification pollNotification(long timeoutNanos) throws InterruptedException {
        Notification notification = notifications.pollReply(timeoutNanos);
        if (notification != null && notification.task().getBatchingDelay().isPositive()) {
            Thread.sleep(notification.task().getBatchingDelay());
        }
        return notification;
    }

    List<Notification> drainNotifications() {
        return notifications.drainReplies();
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public String getLocalNodeId() {
        return configuration.id();
    }

    @Override
    public List<String> getReachableWorkers() {
        return health.getReachableWorkers();
    }

    @Override
    public boolean isReachable(String nodeId) {
        return health.findReachableNode(nodeId).isPresent();
    }

    @Override
    public boolean isLost(String nodeId) {
        return health.findSurvivingNode(nodeId).isEmpty();
    }

    @Override
    public boolean isLost(String nodeId, long incarnation) {
        return health.findSurvivingNode(nodeId)
                .filter(node -> node.incarnation() == incarnation)
                .isEmpty();
    }

    @Override
    public void reportFailure(String nodeId) {
        health.reportFailure(nodeId);
    }

    @Override
    public void requestProbe(String nodeId) {
        health.requestProbe(nodeId);
    }

    @Override
    public void reportStall(String workerId) {
        health.getStalledWorkers().reportStall(workerId);
    }

    @Override
    public long getStallNanos(String workerId) {
        return health.getStalledWorkers().getStallNanos(workerId);
    }

    @Override
    public List<String> listStalledWorkers() {
        return health.getStalledWorkers().listWorkerIds();
    }

    @Override
    public void startTrial(String workerId, Supplier<TaskRequest> request, Duration timeout) {
        health.getStalledWorkers().startTrial(workerId, request, timeout);
    }

    @Override
    public boolean isSlow(String nodeId) {
        return lookupLoads.isLoaded(nodeId) || health.isSilent(nodeId, hedgeDelay.getNanos());
    }

    @Override
    public boolean reportSlowTask(String nodeId) {
        return health.reportSlowRequest(nodeId);
    }

    @Override
    public Runnable startTask(Task task, TaskRequest request) {
        if (task.getNodeId().equals(getLocalNodeId())) {
            return localTasks.startTask(request, event -> notifications.addReply(new Notification(task, event)));
        }
        TaskCall call = new TaskCall(task, request.getInteractive());
        Optional<NodeInfo> node = membership.findNode(task.getNodeId());
        if (node.isEmpty()) {
            call.onCompleted();
            return call::cancel;
        }
        if (OwnedTasks.canShareStream(request)) {
            return task.attachStream(health.getTaskStreams()
                    .startTask(node.get(), request, event -> notifications.addReply(new Notification(task, event))));
        }
        if (request.getInteractive()) {
            health.recordRequest();
            call.beginLoad();
            SocketPool.preferSocket(
                            TaskServiceGrpc.newStub(channels.getChannel(node.get(), PriorityClass.INTERACTIVE)),
                            request)
                    .executeTask(request, call);
            return call::cancel;
        }
        // The callbacks only enqueue, so they run on the network thread.
        TaskServiceGrpc.newStub(channels.getChannel(node.get(), PriorityClass.BULK))
                .withExecutor(MoreExecutors.directExecutor())
                .executeTask(request, call);
        return call::cancel;
    }

    @Override
    public void requestYield(String workerId, YieldRequest request) {
        var _ = findChunkService(workerId).map(stub -> stub.yieldChunks(request));
    }

    @Override
    public void offerTransfer(String workerId, TransferOffer offer) {
        var _ = findChunkService(workerId).map(stub -> stub.transferChunks(offer));
    }

    /** The worker's own tasks report its failure, so callers ignore the reply. */
    private Optional<ChunkServiceGrpc.ChunkServiceFutureStub> findChunkService(String workerId) {
        return health.findReachableNode(workerId)
                .map(node -> ChunkServiceGrpc.newFutureStub(channels.getChannel(node, PriorityClass.BULK))
                        .withDeadlineAfter(1, TimeUnit.SECONDS));
    }

    @Override
    public WorkerLoads getWorkerLoads() {
        return workerLoads;
    }

    @Override
    public InlineBudget getInlineBudget() {
        return inlineBudget;
    }

    @Override
    public boolean hasQuorum() {
        return membership.isConnected();
    }

    @Override
    public String getFailureDomain(String nodeId) {
        return membership.findNode(nodeId).map(NodeInfo::failureDomain).orElse(nodeId);
    }

    private final class TaskCall implements ClientResponseObserver<TaskRequest, TaskEvent> {
        private final Task task;
        private final boolean interactive;
        private final long startNanos = System.nanoTime();
        private @Nullable ClientCallStreamObserver<TaskRequest> stream;
        private volatile boolean finished;
        private volatile boolean countsAsLoad;

        TaskCall(Task task, boolean interactive) {
            this.interactive = interactive;
            this.task = task;
        }

        void beginLoad() {
            countsAsLoad = true;
            lookupLoads.beginRequest(task.getNodeId());
        }

        @Override
        public void beforeStart(ClientCallStreamObserver<TaskRequest> requestStream) {
            stream = requestStream;
        }

        @Override
        public void onNext(TaskEvent event) {
            finished = event.getLast();
            QueryTrace.WorkerTask trace = null;
            if (interactive && event.hasPartial()) {
                trace = new QueryTrace.WorkerTask(
                        task.getNodeId(),
                        startNanos - creationNanos,
                        System.nanoTime() - startNanos,
                        event.getTiming());
                lookupLoads.recordAnswer(task.getNodeId(), trace.roundTripNanos(), hedgeDelay);
            }
            notifications.addReply(new Notification(task, event, trace));
        }

        @Override
        public void onError(Throwable failure) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            if (countsAsLoad) {
                lookupLoads.endRequest(task.getNodeId());
            }
            if (!finished) {
                finished = true;
                notifications.addReply(new Notification(task, null));
            }
        }

        void cancel() {
            if (!finished && stream != null) {
                stream.cancel("the task is no longer needed", null);
                if (interactive) {
                    lookupLoads.recordCancellation(task.getNodeId(), System.nanoTime() - startNanos, hedgeDelay);
                }
            }
        }
    }
}

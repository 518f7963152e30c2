package org.skyshard.exchange.stream;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.exchange.protocol.StreamEvents;
import org.skyshard.exchange.protocol.TaskCommand;
import org.skyshard.exchange.protocol.TaskCommands;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's ExecuteTasks calls: one for each worker process, which the first task opens and only a failure ends. Thread-safe. */
public final class TaskStreams {
    private static final Logger LOG = LoggerFactory.getLogger(TaskStreams.class);

    private final RpcChannels channels;
    private final Map<NodeInfo, WorkerCall> calls = new ConcurrentHashMap<>();

    public TaskStreams(RpcChannels channels) {
        this.channels = channels;
    }

    /** See {@link OwnedTasks#startTask}. */
    public OwnedTasks.Handle startTask(NodeInfo worker, TaskRequest request, Consumer<@Nullable TaskEvent> listener) {
        WorkerCall call = calls.computeIfAbsent(worker, WorkerCall::new);
        call.startOnce();
        return call.tasks.startTask(request, listener);
    }

    /** Its callbacks only enqueue, so they run on the network thread, and no query can exhaust the call's flow control window. */
    private final class WorkerCall extends ClientCall.Listener<StreamEvents> {
        private final NodeInfo worker;
        private final ClientCall<TaskCommands, StreamEvents> call;
        private final OwnedTasks tasks = new OwnedTasks(this::sendCommand, System::nanoTime);
        private final MessageBatcher<TaskCommand> batcher;
        private boolean started;

        WorkerCall(NodeInfo worker) {
            this.worker = worker;
            // The call must outlast the RPC of a forwarded query that opens it.
            Context previous = Context.ROOT.attach();
            try {
                call = channels.getChannel(worker, PriorityClass.BULK)
                        .newCall(
                                TaskServiceGrpc.getExecuteTasksMethod(),
                                CallOptions.DEFAULT.withExecutor(MoreExecutors.directExecutor()));
            } finally {
                Context.ROOT.detach(previous);
            }
            batcher = new MessageBatcher<>(
                    call::isReady,
                    commands -> call.sendMessage(
                            TaskCommands.newBuilder().addAllCommands(commands).build()),
                    tasks::getTaskCount,
                    failure -> call.cancel("cannot send task commands", failure));
        }

        synchronized void startOnce() {
            if (!started) {
                started = true;
                try {
                    call.start(this, new Metadata());
                    call.request(1);
                } catch (RuntimeException | Error failure) {
                    onClose(Status.fromThrowable(failure), new Metadata());
                }
            }
        }

        private void sendCommand(TaskCommand command) {
            batcher.addItem(command.getTaskId(), command, command.getRequest().getStageTaskCount());
        }

        @Override
        public void onReady() {
            batcher.sendBatches();
        }

        @Override
        public void onMessage(StreamEvents events) {
            events.getEventsList().forEach(tasks::handleEvent);
            call.request(1);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            calls.remove(worker, this);
            batcher.close();
            tasks.disconnectAllTasks();
            if (status.getCode() == Status.Code.UNIMPLEMENTED) {
                LOG.warn(
                        "worker {} does not serve ExecuteTasks: it is starting, or was not upgraded before this coordinator",
                        worker.id());
            }
        }
    }
}

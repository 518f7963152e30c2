package org.skyshard.exchange.stream;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.exchange.protocol.StreamEvent;
import org.skyshard.exchange.protocol.StreamEvents;
import org.skyshard.exchange.protocol.TaskCommands;

/** Serves one ExecuteTasks call. The requests' inline limits bound the size of its queued events. */
public final class TaskStreamServer implements StreamObserver<TaskCommands> {
    private final ServerCallStreamObserver<StreamEvents> call;
    private final MessageBatcher<StreamEvent> batcher;
    private final ServedTasks tasks;

    public TaskStreamServer(TaskStarter starter, StreamObserver<StreamEvents> observer) {
        call = (ServerCallStreamObserver<StreamEvents>) observer;
        tasks = new ServedTasks(starter, this::sendEvent, System::nanoTime, Thread::startVirtualThread);
        batcher = new MessageBatcher<>(
                call::isReady,
                events -> call.onNext(
                        StreamEvents.newBuilder().addAllEvents(events).build()),
                tasks::getTaskCount,
                failure -> {
                    tasks.cancelAllTasks();
                    call.onError(RpcErrors.toStatusException(failure));
                });
        call.setOnCancelHandler(batcher::close);
        call.setOnReadyThreshold(MessageBatcher.TARGET_BATCH_BYTES);
        call.setOnReadyHandler(batcher::sendBatches);
    }

    private void sendEvent(StreamEvent event) {
        // Other workers wait for a transfer of chunks.
        boolean isUrgent = event.getEvent().hasReturned();
        batcher.addItem(event.getTaskId(), event, isUrgent ? 0 : tasks.getStageTaskCount(event));
    }

    @Override
    public void onNext(TaskCommands commands) {
        commands.getCommandsList().forEach(tasks::handleCommand);
    }

    @Override
    public void onError(Throwable failure) {
        tasks.cancelAllTasks();
    }

    @Override
    public void onCompleted() {
        batcher.close();
        tasks.cancelAllTasks();
        call.onCompleted();
    }
}

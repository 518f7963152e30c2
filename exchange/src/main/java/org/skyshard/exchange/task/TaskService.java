package org.skyshard.exchange.task;

import com.google.common.base.Suppliers;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.skyshard.cluster.rpc.DiskBoundCalls;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.ReadPartialsRequest;
import org.skyshard.exchange.protocol.StreamEvents;
import org.skyshard.exchange.protocol.TaskCommands;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.skyshard.exchange.stream.TaskStreamServer;

/** The RPC interface of a {@link TaskExecutor}. */
public final class TaskService extends TaskServiceGrpc.TaskServiceImplBase implements RpcServer.InteractiveService {
    private final TaskExecutor executor;
    private volatile boolean closed;

    public TaskService(TaskExecutor executor) {
        this.executor = executor;
    }

    /**
     * Drops all further events, and fails probes. Call it before the node's threads are shut down, so that owners see a lost connection and not
     * the resulting errors, which would fail their queries.
     */
    public void suppressEvents() {
        closed = true;
    }

    @Override
    public MethodDescriptor<?, ?> getNonBlockingMethod() {
        return TaskServiceGrpc.getExecuteTaskMethod();
    }

    /** Events are queued without flow control: the request's inline limit bounds their size. */
    @Override
    public void executeTask(TaskRequest request, StreamObserver<TaskEvent> observer) {
        Runnable[] cancellation = new Runnable[1];
        // gRPC calls the handler only after this method has returned.
        ((ServerCallStreamObserver<TaskEvent>) observer).setOnCancelHandler(() -> cancellation[0].run());
        cancellation[0] = executor.startTask(request, event -> {
            if (closed) {
                return;
            }
            observer.onNext(event);
            if (event.getLast()) {
                observer.onCompleted();
            }
        });
    }

    @Override
    public StreamObserver<TaskCommands> executeTasks(StreamObserver<StreamEvents> observer) {
        return new TaskStreamServer(
                (request, listener) -> executor.startTask(request, event -> {
                    if (!closed) {
                        listener.accept(event);
                    }
                }),
                observer);
    }

    @Override
    public void readPartials(ReadPartialsRequest request, StreamObserver<Frames> observer) {
        ServerCallStreamObserver<Frames> call = (ServerCallStreamObserver<Frames>) observer;
        call.setOnCancelHandler(() -> {});
        // A partitioned partial has many readers at once, which overlap without a longer queue.
        if (request.getPartialsList().stream().allMatch(partial -> partial.getPartitionCount() <= 1)) {
            call.setOnReadyThreshold(RpcChannels.BULK_QUEUE_BYTES);
        }
        FrameSender sender = new FrameSender(
                call, Suppliers.memoize(() -> executor.getFetcher().serveRequest(request)));
        Executor diskThread = DiskBoundCalls.createSequentialExecutor();
        call.setOnReadyHandler(() -> diskThread.execute(sender));
    }

    @Override
    public void updateLeases(LeaseRequest request, StreamObserver<LeaseResponse> observer) {
        // The release of a lease deletes files.
        DiskBoundCalls.sendResponse(observer, () -> {
            if (closed) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "the node is shutting down");
            }
            request.getRenewedList().forEach(executor.getScopes()::renewLease);
            request.getReleasedList().forEach(executor.getScopes()::release);
            return LeaseResponse.newBuilder()
                    .setEpochMillis(System.currentTimeMillis())
                    .build();
        });
    }

    /** Sends while the transport accepts data, and holds no thread while the reader stalls. */
    private static final class FrameSender implements Runnable {
        private final ServerCallStreamObserver<Frames> call;
        private final Supplier<Iterator<Frames>> frames;
        private boolean finished;

        FrameSender(ServerCallStreamObserver<Frames> call, Supplier<Iterator<Frames>> frames) {
            this.call = call;
            this.frames = frames;
        }

        @Override
        public void run() {
            try {
                while (!finished && call.isReady()) {
                    finished = !frames.get().hasNext();
                    if (finished) {
                        call.onCompleted();
                    } else {
                        call.onNext(frames.get().next());
                    }
                }
            } catch (RuntimeException e) {
                finished = true;
                RpcErrors.sendResponse(call, () -> {
                    throw e;
                });
            }
        }
    }
}

package org.skyshard.cluster.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.Executor;

/**
 * Parses the responses of blocking streams on {@code parsingExecutor}. gRPC frees a message's pooled direct buffers when it
 * parses the message, and a blocking stream parses only while its caller reads. A stream that is cancelled or abandoned would
 * therefore never free them. Flow control is unchanged: a stream has at most one parsed, unread message.
 */
record EagerResponseParser(Executor parsingExecutor) implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        Executor callerExecutor = options.getExecutor();
        // A blocking unary call returns only after it has closed, even if it is interrupted.
        if (callerExecutor == null
                || callerExecutor.equals(MoreExecutors.directExecutor())
                || method.getType() == MethodDescriptor.MethodType.UNARY) {
            return next.newCall(method, options);
        }
        return new ForwardingClientCall.SimpleForwardingClientCall<>(
                next.newCall(method, options.withExecutor(parsingExecutor))) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new DeferredListener<>(listener, MoreExecutors.newSequentialExecutor(callerExecutor)), headers);
            }
        };
    }

    private static final class DeferredListener<R> extends ClientCall.Listener<R> {
        private final ClientCall.Listener<R> listener;
        private final Executor executor;

        DeferredListener(ClientCall.Listener<R> listener, Executor executor) {
            this.listener = listener;
            this.executor = executor;
        }

        @Override
        public void onHeaders(Metadata headers) {
            executor.execute(() -> listener.onHeaders(headers));
        }

        @Override
        public void onMessage(R message) {
            executor.execute(() -> listener.onMessage(message));
        }

        @Override
        public void onReady() {
            executor.execute(listener::onReady);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            executor.execute(() -> listener.onClose(status, trailers));
        }
    }
}

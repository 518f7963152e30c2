package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.reflect.Reflection;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.EssentialThreadError;

class FailStopConnectorTest {
    @Test
    void stopsWhileAFailedWriteHasNotReturned() throws Exception {
        CountDownLatch writeFailed = new CountDownLatch(1);
        Server server = new Server();
        FailStopConnector connector = new FailStopConnector(server, 1, 1, new HttpConnectionFactory() {
            @Override
            public Connection newConnection(Connector owner, EndPoint endPoint) {
                return super.newConnection(owner, createFailingEndPoint(endPoint, writeFailed));
            }
        });
        connector.setHost("127.0.0.1");
        server.addConnector(connector);
        server.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                Thread.startVirtualThread(() -> Content.Sink.write(response, true, "body", callback));
                return true;
            }
        });
        server.start();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
            socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            writeFailed.await();
            assertTimeoutPreemptively(Duration.ofSeconds(30), server::stop);
        }
    }

    /** A write fails its callback, and returns only once the server's stop has closed the end point or cancelled the write. */
    private static EndPoint createFailingEndPoint(EndPoint endPoint, CountDownLatch writeFailed) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        return Reflection.newProxy(EndPoint.class, (_, method, arguments) -> {
            if (method.getName().equals("write")) {
                ((Callback) arguments[0]).failed(new EofException("broken pipe"));
                writeFailed.countDown();
                var _ = Concurrency.waitUntil(() -> isCancelled.get() || !endPoint.isOpen(), Duration.ofSeconds(30));
                return null;
            }
            if (method.getName().equals("cancelWrite")) {
                isCancelled.set(true);
            }
            return method.invoke(endPoint, arguments);
        });
    }

    @Test
    void reportsFailedSelectorAsLostEssentialThread() throws Exception {
        CompletableFuture<Throwable> reportedFailure = new CompletableFuture<>();
        ThreadGroup group = new ThreadGroup("http") {
            @Override
            public void uncaughtException(Thread thread, Throwable failure) {
                reportedFailure.complete(failure);
            }
        };
        Server server = new Server(new QueuedThreadPool(8, 2, 60_000, null, group));
        FailStopConnector connector = new FailStopConnector(server, 1, 1, new HttpConnectionFactory());
        connector.setHost("127.0.0.1");
        server.addConnector(connector);
        server.start();
        try {
            assertThat(reportedFailure).isNotDone();
            connector
                    .getSelectorManager()
                    .getBean(ManagedSelector.class)
                    .getSelector()
                    .close();
            assertThat(reportedFailure).succeedsWithin(Duration.ofSeconds(30)).isInstanceOf(EssentialThreadError.class);
        } finally {
            server.stop();
        }
    }
}

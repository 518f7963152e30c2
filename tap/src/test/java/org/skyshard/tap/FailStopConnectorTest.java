package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.EssentialThreadError;

class FailStopConnectorTest {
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

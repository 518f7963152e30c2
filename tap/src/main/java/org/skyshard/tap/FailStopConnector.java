package org.skyshard.tap;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.Scheduler;
import org.skyshard.cluster.concurrent.EssentialThreadError;

/** Ends the node when a selector fails. Jetty would go on assigning connections to it, and never serve them. */
final class FailStopConnector extends ServerConnector {
    private boolean usesPoolThreads;

    FailStopConnector(Server server, int acceptorCount, int selectorCount, ConnectionFactory... factories) {
        super(server, acceptorCount, selectorCount, factories);
    }

    /** Makes requests run on the server's bounded pool, and not each on a virtual thread. Call it before the start. */
    void usePoolThreads() {
        usesPoolThreads = true;
    }

    @Override
    protected SocketChannelEndPoint newEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key)
            throws IOException {
        if (usesPoolThreads) {
            return super.newEndPoint(channel, selector, key);
        }
        SocketChannelEndPoint endPoint = new ReadAheadEndPoint(channel, selector, key, getScheduler());
        endPoint.setIdleTimeout(getIdleTimeout());
        return endPoint;
    }

    /**
     * Closes the sockets first, which fails their pending writes. Jetty would close each connection instead, and that
     * deadlocks with a write that has just failed (journal/bugs/http-stop-hangs.md).
     */
    @Override
    protected void doStop() throws Exception {
        getConnectedEndPoints().forEach(EndPoint::close);
        super.doStop();
    }

    @Override
    protected void onEndPointOpened(EndPoint endPoint) {
        super.onEndPointOpened(endPoint);
        if (!isRunning()) {
            endPoint.close();
        }
    }

    @Override
    protected SelectorManager newSelectorManager(Executor executor, Scheduler scheduler, int selectorCount) {
        return new ServerConnectorManager(executor, scheduler, selectorCount) {
            @Override
            protected ManagedSelector newSelector(int id) {
                return new ManagedSelector(this, id) {
                    @Override
                    protected void onSelectFailed(Throwable failure) {
                        EssentialThreadError.reportLoss(failure);
                    }
                };
            }
        };
    }
}

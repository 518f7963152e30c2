package org.skyshard.cluster.rpc;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards connections to a loopback port, like a firewall that can lose its connection state. */
final class ResettingProxy implements Closeable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicInteger generation = new AtomicInteger();

    ResettingProxy(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> acceptConnections(targetPort));
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Resets each existing connection at its next packet. New connections work. */
    void invalidateConnections() {
        generation.incrementAndGet();
    }

    private void acceptConnections(int targetPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                int connectionGeneration = generation.get();
                Socket server = new Socket(listener.getInetAddress(), targetPort);
                Thread.startVirtualThread(() -> forwardBytes(client, server, connectionGeneration));
                Thread.startVirtualThread(() -> forwardBytes(server, client, connectionGeneration));
            }
        } catch (IOException _) {
            // The proxy or its target is closed.
        }
    }

    private void forwardBytes(Socket source, Socket target, int connectionGeneration) {
        try (source;
                target) {
            source.setSoLinger(true, 0);
            byte[] buffer = new byte[4096];
            int length;
            while ((length = source.getInputStream().read(buffer)) >= 0 && generation.get() == connectionGeneration) {
                target.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // The thread of the other direction has closed the sockets.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}

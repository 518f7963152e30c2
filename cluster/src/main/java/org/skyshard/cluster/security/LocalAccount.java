package org.skyshard.cluster.security;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The account at the other end of a loopback connection. It is the only identity of a caller on a node without credentials. */
public record LocalAccount(long userId) {
    private static final Logger LOG = LoggerFactory.getLogger(LocalAccount.class);
    private static final long OWN_USER_ID = new UnixSystem().getUid();
    private static final long WARNING_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
    private static final AtomicLong NEXT_WARNING_NANOS = new AtomicLong(System.nanoTime());

    /** Returns nothing if the peer has closed its socket. */
    public static Optional<LocalAccount> findPeer(SocketAddress localAddress, SocketAddress peerAddress)
            throws IOException {
        return localAddress instanceof InetSocketAddress local && peerAddress instanceof InetSocketAddress peer
                ? SocketOwners.findUserId(peer, local).stream()
                        .mapToObj(LocalAccount::new)
                        .findFirst()
                : Optional.empty();
    }

    /** Returns whether the peer of the accepted {@code socket} is trusted. Logs at most one refusal in a minute. */
    public static boolean hasTrustedPeer(Socket socket) {
        try {
            Optional<LocalAccount> peer = findPeer(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
            if (peer.isPresent() && !peer.get().isTrusted()) {
                logRefusal(
                        socket, "it is from the user ID " + peer.get().userId() + ", and this node has " + OWN_USER_ID);
            }
            return peer.filter(LocalAccount::isTrusted).isPresent();
        } catch (IOException failure) {
            logRefusal(socket, String.valueOf(failure.getMessage()));
            return false;
        }
    }

    /** Returns true for the account of this process, and for root, which can read that account's files anyway. */
    public boolean isTrusted() {
        return userId == OWN_USER_ID || userId == 0;
    }

    private static void logRefusal(Socket socket, String cause) {
        long nowNanos = System.nanoTime();
        if (nowNanos - NEXT_WARNING_NANOS.get() >= 0) {
            NEXT_WARNING_NANOS.set(nowNanos + WARNING_INTERVAL_NANOS);
            LOG.warn("refusing a connection to port {}, which needs --credentials: {}", socket.getLocalPort(), cause);
        }
    }
}

package org.skyshard.cluster.security;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.apache.zookeeper.server.NIOServerCnxn;
import org.apache.zookeeper.server.NIOServerCnxnFactory;

/** Serves the client port of a metadata member without credentials. ZooKeeper creates it by its name. */
public final class OwnAccountConnectionFactory extends NIOServerCnxnFactory {
    @Override
    protected NIOServerCnxn createConnection(SocketChannel channel, SelectionKey key, SelectorThread selector)
            throws IOException {
        if (!LocalAccount.hasTrustedPeer(channel.socket())) {
            throw new IOException("the peer is not a trusted local account");
        }
        return super.createConnection(channel, key, selector);
    }
}

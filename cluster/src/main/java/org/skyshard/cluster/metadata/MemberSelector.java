package org.skyshard.cluster.metadata;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.zookeeper.client.HostProvider;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.security.NodeCredentials;

/**
 * Chooses the member to which a ZooKeeper client reconnects, by asking all members at once. ZooKeeper's own provider tries
 * them in turn and spends a third of the session timeout on each silent one, so a session or a release lease could
 * expire although a quorum was serving. Thread-safe.
 */
final class MemberSelector implements HostProvider, AutoCloseable {
    private final List<MemberAddress> members;
    private final MemberClient client;

    /** The index of the last choice, or -1. */
    private volatile int lastIndex = -1;

    MemberSelector(List<MemberAddress> members, @Nullable NodeCredentials credentials) {
        this.members = members;
        client = new MemberClient(members, credentials);
    }

    MemberClient getClient() {
        return client;
    }

    @Override
    public int size() {
        return members.size();
    }

    /** The first choice is random, which spreads the clients and needs no request. The client pauses between attempts. */
    @Override
    public InetSocketAddress next(long spinDelayMillis) {
        MemberAddress member = lastIndex < 0 || members.size() == 1
                ? members.get(ThreadLocalRandom.current().nextInt(members.size()))
                : client.findBestMember().orElse(members.get((lastIndex + 1) % members.size()));
        lastIndex = member.index();
        return new InetSocketAddress(member.host(), member.clientPort());
    }

    @Override
    public void onConnected() {}

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> addresses, InetSocketAddress currentAddress) {
        throw new UnsupportedOperationException("the members of a running client are fixed");
    }

    @Override
    public void close() {
        client.close();
    }
}

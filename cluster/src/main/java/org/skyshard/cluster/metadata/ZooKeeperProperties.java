package org.skyshard.cluster.metadata;

/** The options that ZooKeeper reads only from system properties, some of them once, when it loads a class. */
final class ZooKeeperProperties {
    /** The largest transaction that a member reads, and the largest reply that a client reads. */
    static final int MAX_RECORD_BYTES = 64 << 20;

    private ZooKeeperProperties() {}

    /** Must precede the first use of ZooKeeper's classes. */
    static void setSystemProperties() {
        // Without this, ZooKeeper gives an empty member zxid 0, and lets it vote.
        System.setProperty("zookeeper.db.autocreate", "false");
        // The transaction that ends a session lists all its ephemeral entries, so it can exceed every request.
        System.setProperty("zookeeper.jute.maxbuffer.extrasize", Integer.toString(MAX_RECORD_BYTES));
        // A leader would otherwise synchronize followers from old log files, skipping any damaged part.
        System.setProperty("zookeeper.snapshotSizeFactor", "-1");
        // Closing a TLS socket waits for a write that is blocked on the dead peer, which would stall the next election.
        System.setProperty("zookeeper.learner.closeSocketAsync", "true");
        System.setProperty("zookeeper.leader.closeSocketAsync", "true");
        // With TLS, each of Netty's heap arenas would keep 4 MB that HeapQuota does not count.
        System.setProperty("io.netty.allocator.numHeapArenas", "0");
        // The default of 400 responses is a second copy of as many entries, of any size.
        System.setProperty("zookeeper.maxResponseCacheSize", "32");
        // A request costs less than its transfer to a worker thread. See journal/scan-fixed-cost.md.
        System.setProperty("zookeeper.nio.numWorkerThreads", "0");
        System.setProperty("zookeeper.commitProcessor.numWorkerThreads", "0");
    }
}

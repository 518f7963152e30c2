package org.skyshard.cluster.file;

import java.io.InputStream;
import java.util.List;
import java.util.function.Predicate;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.io.IoClass;

/** Blocking operations on another node's {@link FileStore}. A transfer fails when it stalls. Thread-safe. */
public interface RemoteFiles {
    /** Streams a byte range, verifying the transfer but not the file. A length of -1 reads to the end. */
    InputStream openRange(NodeInfo node, String name, long offset, long length, IoClass ioClass);

    /** Stores a file durably on {@code node}. */
    FileInfo putFile(NodeInfo node, String name, byte[] data);

    /** Makes {@code target} fetch, verify and durably store a file from the first of {@code sources} that has it intact. */
    void copyFile(NodeInfo target, FileInfo file, List<NodeInfo> sources);

    /** Returns whether {@code node} has the file with the expected size and, if requested, the expected checksum. */
    boolean verifyFile(NodeInfo node, FileInfo file, boolean verifyChecksum);

    void deleteByPrefix(NodeInfo node, String prefix);

    /**
     * Treats a registered node that {@code isReachable} rejects like one that is down. Otherwise each transfer to a node
     * behind a partition waits until it stalls. The predicate must not block.
     */
    void setReachabilityFilter(Predicate<NodeInfo> isReachable);
}

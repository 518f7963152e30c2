package org.skyshard.cluster.file;

/** The operations of {@link ReplicatedFiles} that another node can perform on behalf of this one. */
public interface WholeFileAccess {
    /**
     * Writes the concatenation of {@code pieces}, of which every iteration must give the same bytes. It is for users' requests, so it
     * may use the repair reserve, but not {@code disk.reserved_bytes}.
     */
    FileReference writeFile(String name, Iterable<byte[]> pieces, int replicaCount);

    /** Reads and verifies a whole file, trying each holder; fails with UNAVAILABLE if none has it intact. */
    byte[] readFile(FileReference reference);
}

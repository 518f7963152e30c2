package org.skyshard.cluster.metadata;

/** One step of an atomic commit. Paths are absolute, such as {@code /jobs/3f/3f81}. */
public sealed interface MetadataOperation {
    int ANY_VERSION = -1;

    String path();

    /** Creates an entry that must not exist. Missing ancestors are created empty, outside the transaction. */
    record Create(String path, byte[] data) implements MetadataOperation {}

    /** Replaces the data of an entry that must have {@code expectedVersion}. */
    record Update(String path, byte[] data, int expectedVersion) implements MetadataOperation {}

    /** Deletes an entry that must have {@code expectedVersion} and no children. */
    record Delete(String path, int expectedVersion) implements MetadataOperation {}

    /** Requires that an entry exists with {@code expectedVersion}. */
    record Check(String path, int expectedVersion) implements MetadataOperation {}
}

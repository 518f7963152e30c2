package org.skyshard.cluster.metadata;

/** The data of an entry. {@code version} is 0 after creation and increases by 1 with each update. */
public record VersionedValue(byte[] data, int version) {}

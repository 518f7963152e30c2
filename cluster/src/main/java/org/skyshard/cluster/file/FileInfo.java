package org.skyshard.cluster.file;

/** An immutable file. {@code checksum} is the CRC32C of all its bytes. */
public record FileInfo(String name, long sizeBytes, int checksum) {}

package org.skyshard.storage.release;

/**
 * One immutable file of a release.
 *
 * @param name the path relative to a worker's file store, with forward slashes
 * @param checksum CRC32C of the whole file
 */
public record StoredFile(String name, long size, int checksum) {}

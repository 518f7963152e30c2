package org.skyshard.coordinator.archive;

/**
 * A release or catalog in an archive.
 *
 * @param originHash identifies it in all clusters
 * @param parent the release to which its value-added tables belong, or empty
 * @param present whether this cluster has it, staged or published
 */
public record ArchivedRelease(String name, String originHash, boolean external, String parent, boolean present) {}

package org.skyshard.common.chunk;

/**
 * The work of one thread in a chunk: parent rows {@code [firstRow, endRow)} of a partitioned table with all their child
 * rows and, if {@code includesOrphans}, all of the chunk's orphan rows in that table's children.
 */
public record Slice(String table, int firstRow, int endRow, boolean includesOrphans) {}

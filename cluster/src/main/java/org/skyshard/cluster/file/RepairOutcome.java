package org.skyshard.cluster.file;

import java.util.Set;

/**
 * A replicated file after its maintenance.
 *
 * @param reference differs from the former reference if the holders have changed, and must then be stored
 * @param damagedHolderIds the former holders whose replica was missing or damaged
 */
public record RepairOutcome(FileReference reference, ReplicaState state, Set<String> damagedHolderIds) {}

package org.skyshard.cluster.file;

/** The condition of a replicated file, from best to worst. */
public enum ReplicaState {
    /** The replicas are safe by the {@code ReplicaPolicy}, and every holder is eligible and has an intact one. */
    SAFE,
    /** The intact replicas would suffice for a new write. */
    DEGRADED,
    /** They would not, or their holders do not answer. */
    UNSAFE,
    /** Every holder lacks an intact replica, or is drained and down. */
    LOST
}

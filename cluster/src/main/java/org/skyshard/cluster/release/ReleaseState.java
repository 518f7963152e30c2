package org.skyshard.cluster.release;

/** A release's visibility. The transitions are LOADING to STAGED to PUBLISHED, and any of them to DROPPING. */
public enum ReleaseState {
    /** Being written, or interrupted and resumable. It has no manifest yet. */
    LOADING,
    /** Complete and durable, but visible only to the queries of operators. */
    STAGED,
    /** Queryable by name, and by default if it is the current release. */
    PUBLISHED,
    /** Invisible to new queries; deleted once nothing pins it. */
    DROPPING
}

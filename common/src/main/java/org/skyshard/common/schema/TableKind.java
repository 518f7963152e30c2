package org.skyshard.common.schema;

/** How a table's rows are distributed. */
public enum TableKind {
    /** Stored in the chunk of its position; has a unique, non-NULL ID and a valid position. */
    PARTITIONED,
    /** Stored in the chunk of its parent row. */
    CHILD,
    /** Stored whole on every worker. */
    REPLICATED,
    /** Supplied with one query: an upload or a TAP_SCHEMA table. */
    ATTACHED,
    /** The stored result of a job, such as a large personal table. Workers read it in ranges of rows. */
    RESULT
}

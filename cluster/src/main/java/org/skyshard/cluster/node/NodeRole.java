package org.skyshard.cluster.node;

import java.util.Locale;

/** The kind of a node process. */
public enum NodeRole {
    METADATA,
    COORDINATOR,
    WORKER;

    /** Returns the name used in commands, logs and metadata paths. */
    public String getLowerCaseName() {
        return name().toLowerCase(Locale.ROOT);
    }
}

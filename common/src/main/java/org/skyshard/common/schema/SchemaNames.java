package org.skyshard.common.schema;

import java.util.stream.Stream;

/** The schemas whose tables belong to no release or external catalog. */
public final class SchemaNames {
    public static final String TAP_SCHEMA = "TAP_SCHEMA";
    public static final String TAP_UPLOAD = "TAP_UPLOAD";

    /** The user's personal tables. */
    public static final String MYDB = "mydb";

    /** The results of the user's completed jobs, by job ID. */
    public static final String MYJOBS = "myjobs";

    private SchemaNames() {}

    public static boolean isReserved(String name) {
        return Stream.of(TAP_SCHEMA, TAP_UPLOAD, MYDB, MYJOBS).anyMatch(name::equalsIgnoreCase);
    }
}

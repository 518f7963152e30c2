package org.skyshard.common.schema;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schemas whose tables belong to no release or external catalog. */
public final class SchemaNames {
    public static final String TAP_SCHEMA = "TAP_SCHEMA";
    public static final String TAP_UPLOAD = "TAP_UPLOAD";

    /** The user's personal tables. */
    public static final String MYDB = "mydb";

    /** The results of the user's completed jobs, by job ID. */
    public static final String MYJOBS = "myjobs";

    /** With a user's name, the schema of the objects that the user has shared. */
    public static final String USER_PREFIX = "user_";

    private SchemaNames() {}

    public static boolean isReserved(String name) {
        return Stream.of(TAP_SCHEMA, TAP_UPLOAD, MYDB, MYJOBS).anyMatch(name::equalsIgnoreCase);
    }

    /** Returns {@link #MYDB} or {@code user_NAME} if {@code name} is one of them in any letter case, and otherwise null. NAME keeps its case. */
    public static @Nullable String findPersonalSchema(String name) {
        if (name.length() > USER_PREFIX.length() && name.regionMatches(true, 0, USER_PREFIX, 0, USER_PREFIX.length())) {
            return USER_PREFIX + name.substring(USER_PREFIX.length());
        }
        return name.equalsIgnoreCase(MYDB) ? MYDB : null;
    }
}

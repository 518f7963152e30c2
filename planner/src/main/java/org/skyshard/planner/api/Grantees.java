package org.skyshard.planner.api;

/** The texts that identify a grantee in a {@link TableChange} and in stored grants. */
public final class Grantees {
    /** Every caller of the service. */
    public static final String PUBLIC = "PUBLIC";

    private Grantees() {}

    public static String formatUser(String name) {
        return "USER " + name;
    }

    public static String formatGroup(String name) {
        return "GROUP " + name;
    }
}

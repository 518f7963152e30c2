package org.skyshard.planner.api;

import java.util.Locale;

/** What a name of the schema {@code mydb} denotes. The ordinals are stored. */
public enum ObjectType {
    TABLE,
    /** Its only value is the text of its CREATE FUNCTION statement. */
    FUNCTION,
    /** Its only column has the pieces of its file, and its signature as the description. */
    MODEL;

    public static ObjectType fromNumber(int number) {
        return values()[number];
    }

    public String getNoun() {
        return name().toLowerCase(Locale.ROOT);
    }
}

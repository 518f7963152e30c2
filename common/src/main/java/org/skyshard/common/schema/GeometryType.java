package org.skyshard.common.schema;

import java.util.Locale;

/** The types of geometry columns, whose values are VARCHAR. Except for REGION, their names in lower case are DALI's xtypes. */
public enum GeometryType {
    POINT,
    CIRCLE,
    POLYGON,
    /** Any shape, as STC-S. */
    REGION,
    MOC;

    /** Returns true if a VOTable has the values as arrays of doubles, and false if as text. */
    public boolean isNumeric() {
        return this != REGION && this != MOC;
    }

    public String getXtype() {
        return this == REGION ? "adql:REGION" : name().toLowerCase(Locale.ROOT);
    }
}

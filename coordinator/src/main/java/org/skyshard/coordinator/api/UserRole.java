package org.skyshard.coordinator.api;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** What the sender of a query may access, beyond the published releases. */
public enum UserRole {
    /** Shares its user name with other callers, and so has no personal tables. */
    ANONYMOUS,
    USER,
    /** May also query staged releases and catalogs. */
    OPERATOR;

    /** Parses {@link #name}. Jobs and coordinators of version 0.1.0 have an empty one. */
    public static UserRole parseName(String name) {
        return name.isEmpty() ? ANONYMOUS : valueOf(name);
    }

    /** Fails with UNAUTHENTICATED, because STILTS and TOPCAT send credentials only after a challenge. */
    public void checkPersonalTables() {
        if (this == ANONYMOUS) {
            throw new SkyshardException(
                    ErrorCode.UNAUTHENTICATED, "anonymous users have no personal tables; send credentials");
        }
    }
}

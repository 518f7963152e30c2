package org.skyshard.tap.security;

import java.util.Set;
import org.skyshard.cluster.security.LocalAccount;

/** The caller of a request. A {@code monitor} may only read metrics. */
public record User(String name, boolean operator, boolean monitor, Set<String> groups) {
    public static final String ANONYMOUS_NAME = "anonymous";

    /** No account's name has a colon, so no account inherits the jobs of such a user. */
    private static final String LOCAL_NAME_PREFIX = "local:";

    public User(String name, boolean operator) {
        this(name, operator, false, Set.of());
    }

    /** Returns the user of a server without credentials. */
    public static User fromLocalAccount(LocalAccount account) {
        return account.isTrusted()
                ? new User(ANONYMOUS_NAME, true)
                : new User(LOCAL_NAME_PREFIX + account.userId(), false);
    }

    public boolean isAnonymous() {
        return name.equals(ANONYMOUS_NAME);
    }
}

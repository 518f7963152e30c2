package org.skyshard.tap.security;

/** The caller of a request. */
public record User(String name, boolean operator) {
    public static final String ANONYMOUS_NAME = "anonymous";

    public boolean isAnonymous() {
        return name.equals(ANONYMOUS_NAME);
    }
}

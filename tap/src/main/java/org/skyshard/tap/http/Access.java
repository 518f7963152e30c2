package org.skyshard.tap.http;

/** Who may call a route. Without configured credentials, only the local account of the server is an operator. */
public enum Access {
    PUBLIC,
    USER,
    /** Monitors and operators. */
    MONITOR,
    OPERATOR
}

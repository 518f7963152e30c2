package org.skyshard.tap.http;

/** Who may call a route. A server without configured credentials treats every caller as an operator. */
public enum Access {
    PUBLIC,
    USER,
    OPERATOR
}

package org.skyshard.planner.typing;
/** Invalid arguments of a function or operator. {@code ExpressionBinder} adds the call's position. */
public final class InvalidCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvalidCallException(String message) {
        super(message, null, false, false);
    }
}

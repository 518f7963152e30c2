package org.skyshard.planner.binding;
/** Invalid arguments of a function or operator. {@link ExpressionBinder} adds the call's position. */
final class InvalidCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InvalidCallException(String message) {
        super(message, null, false, false);
    }
}

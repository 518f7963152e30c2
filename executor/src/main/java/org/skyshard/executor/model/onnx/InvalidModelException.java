package org.skyshard.executor.model.onnx;

/** A file that is damaged, or uses something that is not supported. */
public final class InvalidModelException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvalidModelException(String message) {
        super(message);
    }
}

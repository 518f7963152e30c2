package org.skyshard.tap.http;

import java.io.IOException;

/** Sends the body of an error response whose status is set. */
public interface ErrorWriter {
    void sendError(HttpCall call, String message) throws IOException;
}

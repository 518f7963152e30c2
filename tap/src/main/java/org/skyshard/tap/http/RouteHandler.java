package org.skyshard.tap.http;

import java.io.IOException;

/**
 * Answers a request on its own virtual thread, and may block. An exception becomes an error response with the status
 * of its ErrorCode or, once the response has begun, breaks the connection.
 */
public interface RouteHandler {
    void handleCall(HttpCall call) throws IOException;
}

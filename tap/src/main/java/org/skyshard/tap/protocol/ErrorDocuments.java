package org.skyshard.tap.protocol;

import java.io.IOException;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.VoTableDocument;
import org.skyshard.tap.http.ErrorWriter;
import org.skyshard.tap.http.HttpCall;

/** Sends errors as VOTables under {@code /tap}, whatever the requested format, and as plain text elsewhere. */
public final class ErrorDocuments implements ErrorWriter {
    @Override
    public void sendError(HttpCall call, String message) throws IOException {
        if (call.getPath().startsWith("/tap/")) {
            call.sendText(ResultFormat.VOTABLE.getMediaType(), VoTableDocument.formatError(message));
        } else {
            call.sendText(message + "\n");
        }
    }
}

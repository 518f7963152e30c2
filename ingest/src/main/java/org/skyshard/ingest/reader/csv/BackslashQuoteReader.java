package org.skyshard.ingest.reader.csv;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/** Replaces {@code \"} by CSV's two quotes in the quoted values of indented rows, which is TOPCAT's ASCII format, or everywhere, for R's write.table. */
final class BackslashQuoteReader extends Reader {
    private final PushbackReader text;
    private final boolean replacesEverywhere;
    private char previous = '\n';
    private boolean isIndented;
    private boolean isQuoted;
    private boolean isEscaped;

    BackslashQuoteReader(Reader text, boolean replacesEverywhere) {
        this.replacesEverywhere = replacesEverywhere;
        this.text = new PushbackReader(text);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = text.read(buffer, offset, length);
        for (int index = offset; index < offset + count; index++) {
            char character = buffer[index];
            if (!isQuoted && (previous == '\n' || previous == '\r')) {
                isIndented = character == ' ';
            }
            if (isEscaped) {
                isEscaped = false;
            } else if (character == '"') {
                isQuoted = !isQuoted && isIndented && (previous == ' ' || previous == '"');
            } else if (character == '\\' && (isQuoted || replacesEverywhere)) {
                isEscaped = !replacesEverywhere;
                if ((index + 1 < offset + count ? buffer[index + 1] : peekCharacter()) == '"') {
                    buffer[index] = '"';
                }
            }
            previous = character;
        }
        return count;
    }

    private int peekCharacter() throws IOException {
        int character = text.read();
        if (character >= 0) {
            text.unread(character);
        }
        return character;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}

package org.skyshard.ingest.reader.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.regex.Pattern;

/**
 * Replaces by {@link #DITTO_MARK} a quote that follows a space and is a whole field. The parser ignores spaces around quotes, so
 * it would read the text between two such quotes as one value.
 */
final class DittoMarkReader extends Reader {
    /** A Unicode noncharacter. */
    static final char DITTO_MARK = '\uFDD0';

    private static final int LOOKAHEAD_CHARACTERS = 1024;

    private final BufferedReader text;
    private final char delimiter;

    /** What follows a ditto mark: the end of its field, and no quote that could close it on its line. */
    private final Pattern dittoSuffix;

    private char previous = '\n';
    private boolean isFieldBlank = true;
    private boolean isQuoted;
    private boolean isAfterClosingQuote;

    DittoMarkReader(Reader text, char delimiter) {
        this.text = new BufferedReader(text);
        this.delimiter = delimiter;
        dittoSuffix = Pattern.compile(
                " *+(?=[D\r\n]|\\z)[^\"\r\n]*+([\r\n]|\\z|(?<=D {1,80})\")".replace("D", "\\" + delimiter));
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = text.read(buffer, offset, length);
        for (int index = offset; index < offset + count; index++) {
            index = skipPlainText(buffer, index, offset + count);
            char character = buffer[index];
            if (character != '"') {
                isAfterClosingQuote = false;
                isFieldBlank = !isQuoted
                        && (character == delimiter
                                || character == '\n'
                                || character == '\r'
                                || isFieldBlank && character <= ' ');
            } else if (isQuoted) {
                isQuoted = false;
                isAfterClosingQuote = true;
            } else {
                boolean isDittoMark = isFieldBlank && previous == ' ' && endsField(buffer, index + 1, offset + count);
                buffer[index] = isDittoMark ? DITTO_MARK : character;
                isQuoted = isAfterClosingQuote || isFieldBlank && !isDittoMark;
                isFieldBlank = false;
            }
            previous = character;
        }
        return count;
    }

    /** Returns the index of the last visible character before the next quote, since earlier ones do not affect the state. */
    private static int skipPlainText(char[] buffer, int start, int end) {
        if (buffer[start] <= ' ') {
            return start;
        }
        int index = start;
        while (index < end && buffer[index] != '"') {
            index++;
        }
        do {
            index--;
        } while (index > start && buffer[index] <= ' ');
        return Math.max(start, index);
    }

    /** Matches the characters {@code [start, end)} of the buffer, followed by those that have not been read yet. */
    private boolean endsField(char[] buffer, int start, int end) throws IOException {
        if (end - start >= LOOKAHEAD_CHARACTERS) {
            return dittoSuffix
                    .matcher(CharBuffer.wrap(buffer, start, LOOKAHEAD_CHARACTERS))
                    .lookingAt();
        }
        CharBuffer suffix = CharBuffer.allocate(LOOKAHEAD_CHARACTERS).put(buffer, start, end - start);
        text.mark(LOOKAHEAD_CHARACTERS);
        for (int count = 0; count >= 0 && suffix.hasRemaining(); ) {
            count = text.read(suffix);
        }
        text.reset();
        return dittoSuffix.matcher(suffix.flip()).lookingAt();
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}

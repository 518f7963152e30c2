package org.skyshard.ingest.reader;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.input.TableFile;

/** The lines of a fixed-width table. A row may lack its trailing spaces, so only its line break shows that it is whole. */
final class FixedWidthLines implements AutoCloseable {
    /** Appended to the text, so that it ends the last line if that has no line break. */
    private static final String END_MARKER = "\uFFFF";

    private final TableFile file;
    private final BufferedReader text;
    private long lineNumber;
    private boolean isTerminated = true;

    FixedWidthLines(TableFile file) throws IOException {
        this.file = file;
        text = new BufferedReader(new SequenceReader(file.openText(), new StringReader(END_MARKER)));
    }

    /** Returns null at the end. */
    @Nullable
    String readLine() throws IOException {
        String line = text.readLine();
        if (line == null || line.equals(END_MARKER)) {
            return null;
        }
        lineNumber++;
        isTerminated = !line.endsWith(END_MARKER);
        return isTerminated ? line : line.substring(0, line.length() - 1);
    }

    long getLineNumber() {
        return lineNumber;
    }

    /** Rejects the line that was read last if it has no line break and its {@code length} is less than {@code rowLength}. */
    void checkComplete(int length, int rowLength) {
        if (!isTerminated && length < rowLength) {
            throw file.createError("the file is truncated: line " + lineNumber + " has " + length + " of " + rowLength
                    + " characters and no line break; if the row is complete, add a line break");
        }
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}

package org.skyshard.ingest.reader;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.input.TableFile;

/** The lines of an IPAC table: comments after a backslash, header lines whose bars bound the columns, and data. */
final class IpacRows {
    static final int MAXIMUM_HEADER_LINE_COUNT = 4;
    private static final Pattern KEYWORD = Pattern.compile("\\\\([\\w-]+) *= *[\"']? *([^\\s\"']+)");
    private static final Splitter HEADER_SPLITTER = Splitter.on('|').trimResults();

    private final TableFile file;
    private final FixedWidthLines text;
    private final List<List<String>> headerRows = new ArrayList<>();
    private final Map<String, String> keywords = new HashMap<>();
    private final int[] barOffsets;
    private @Nullable String line;

    /** Reads the header, and at most one excess line that starts with a bar. */
    IpacRows(TableFile file, FixedWidthLines text) throws IOException {
        this.file = file;
        this.text = text;
        line = readLine(text);
        int[] names = line == null ? new int[0] : line.codePoints().toArray();
        barOffsets = IntStream.range(0, names.length)
                .filter(offset -> names[offset] == '|')
                .toArray();
        while (line != null && line.startsWith("|") && headerRows.size() <= MAXIMUM_HEADER_LINE_COUNT) {
            headerRows.add(HEADER_SPLITTER.splitToList(
                    line.substring(1).stripTrailing().replaceFirst("\\|$", "")));
            line = readLine(text);
        }
    }

    /** Returns the first word of each keyword's value by uppercase name. */
    Map<String, String> getKeywords() {
        return keywords;
    }

    int getHeaderLineCount() {
        return headerRows.size();
    }

    /** Older tables pad names and types with hyphens. */
    List<String> getNames() {
        return headerRows.getFirst().stream()
                .map(CharMatcher.anyOf("- ")::trimFrom)
                .toList();
    }

    String getType(int column) {
        return CharMatcher.anyOf("- ").trimFrom(getHeaderField(1, column));
    }

    String getUnit(int column) {
        return getHeaderField(2, column);
    }

    /** Returns whether the next line is data without a delimiter or comment mark in its first position. */
    boolean hasIndentedRow() {
        return line != null && line.startsWith(" ");
    }

    /** Returns the fields of the next row, which are empty if NULL, or null at the end. */
    @Nullable
    List<String> readRow() throws IOException {
        if (line == null) {
            return null;
        }
        int[] characters = line.codePoints().toArray();
        text.checkComplete(characters.length, barOffsets[barOffsets.length - 1]);
        int columnCount = headerRows.getFirst().size();
        List<String> fields = new ArrayList<>(columnCount);
        for (int column = 0; column < columnCount; column++) {
            int start = findBoundary(characters, barOffsets[column]);
            int end = column + 1 < columnCount ? findBoundary(characters, barOffsets[column + 1]) : characters.length;
            String field = new String(characters, start, end - start).strip();
            String nullText = headerRows.size() < MAXIMUM_HEADER_LINE_COUNT ? "null" : getHeaderField(3, column);
            fields.add(field.equals(nullText) ? "" : field);
        }
        line = readLine(text);
        return fields;
    }

    /** A character under a bar belongs to the value that it touches. */
    private int findBoundary(int[] characters, int barOffset) {
        if (barOffset == 0
                || barOffset >= characters.length
                || characters[barOffset - 1] == ' '
                || characters[barOffset] == ' ') {
            return Math.min(barOffset, characters.length);
        }
        if (barOffset + 1 < characters.length && characters[barOffset + 1] != ' ') {
            throw file.createError("line " + text.getLineNumber()
                    + " has a value that crosses the IPAC header's bar at position " + (barOffset + 1));
        }
        return barOffset + 1;
    }

    private String getHeaderField(int row, int column) {
        return row < headerRows.size() && column < headerRows.get(row).size()
                ? headerRows.get(row).get(column)
                : "";
    }

    private @Nullable String readLine(FixedWidthLines text) throws IOException {
        String next;
        while ((next = text.readLine()) != null && (next.isBlank() || next.startsWith("\\"))) {
            Matcher keyword = KEYWORD.matcher(next);
            if (headerRows.isEmpty() && keyword.lookingAt()) {
                keywords.put(keyword.group(1).toUpperCase(Locale.ROOT), keyword.group(2));
            }
        }
        return next;
    }
}

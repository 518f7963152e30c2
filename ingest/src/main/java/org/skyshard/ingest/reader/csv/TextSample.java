package org.skyshard.ingest.reader.csv;

import com.google.common.collect.EvictingQueue;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The first lines of a text file after {@code skip_lines}.
 *
 * @param text the file from the first of {@code lines}, with its comments and blank lines
 * @param lines those that are neither comments nor blank
 * @param comments without their {@code #}
 * @param leadingBlankLineCount the number of blank lines directly above {@code text}
 */
record TextSample(String text, List<Line> lines, List<Line> comments, long leadingBlankLineCount) {
    record Line(long number, String text) {}

    private static final Pattern ESCAPED_QUOTE = Pattern.compile("\\\\\"[\\p{L}\\d]|\\d\\\\\"\"\\s");
    private static final int MAXIMUM_CHARACTERS = 1 << 20;
    private static final int MAXIMUM_COMMENT_COUNT = 10_000;

    static TextSample readSample(TableFile file) throws IOException {
        StringBuilder text = new StringBuilder();
        List<Line> lines = new ArrayList<>();
        Queue<Line> comments = EvictingQueue.create(MAXIMUM_COMMENT_COUNT);
        long leadingBlankLineCount = 0;
        try (BufferedReader reader = new BufferedReader(file.openText())) {
            String line;
            for (long number = 1; text.length() < MAXIMUM_CHARACTERS && (line = reader.readLine()) != null; number++) {
                if (number <= file.options().skipLines() || lines.isEmpty() && line.matches("\"?sep=.\"?")) {
                    continue;
                }
                boolean isComment = line.stripLeading().startsWith("#");
                if (isComment && (lines.isEmpty() || comments.size() < MAXIMUM_COMMENT_COUNT)) {
                    comments.add(new Line(number, line.replaceFirst("^\\s*#+ *", "")));
                } else if (!isComment && !line.isBlank()) {
                    lines.add(new Line(number, line));
                }
                if (!lines.isEmpty()) {
                    text.append(line).append('\n');
                } else {
                    leadingBlankLineCount = isComment ? 0 : leadingBlankLineCount + 1;
                }
            }
        }
        return new TextSample(text.toString(), lines, List.copyOf(comments), leadingBlankLineCount);
    }

    /** Returns an empty string for a comment or blank line. */
    String getLine(long number) {
        return lines.stream()
                .takeWhile(line -> line.number() <= number)
                .filter(line -> line.number() == number)
                .map(Line::text)
                .findFirst()
                .orElse("");
    }

    /** R's write.table quotes its names and escapes a quote by a backslash. In CSV, no letter or digit can follow such a quote, and no field ends like 3\"". */
    boolean hasBackslashQuotes() {
        return lines.stream().limit(10).anyMatch(line -> line.text().matches("\"[^\\\\]*\""))
                && ESCAPED_QUOTE.matcher(text).find();
    }

    /** Returns whether the lines after {@code lineNumber} have equal lengths, apart from comments and empty lines. */
    boolean isPaddedAfter(long lineNumber) {
        return text.lines()
                        .skip(Math.max(0, lineNumber + 1 - lines.getFirst().number()))
                        .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                        .mapToInt(String::length)
                        .distinct()
                        .count()
                == 1;
    }

    boolean isVizier() {
        return comments.stream().anyMatch(comment -> HeaderRows.startsVizierTable(comment.text()));
    }
}

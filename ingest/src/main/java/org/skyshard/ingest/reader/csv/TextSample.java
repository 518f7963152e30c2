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
 */
record TextSample(String text, List<Line> lines, List<Line> comments) {
    record Line(long number, String text) {}

    private static final Pattern ESCAPED_QUOTE = Pattern.compile("\\\\\"[\\p{L}\\d]|\\d\\\\\"\"\\s");
    private static final int MAXIMUM_CHARACTERS = 1 << 20;
    private static final int MAXIMUM_COMMENT_COUNT = 10_000;

    static TextSample readSample(TableFile file) throws IOException {
        StringBuilder text = new StringBuilder();
        List<Line> lines = new ArrayList<>();
        Queue<Line> comments = EvictingQueue.create(MAXIMUM_COMMENT_COUNT);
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
                }
            }
        }
        return new TextSample(text.toString(), lines, List.copyOf(comments));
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

    boolean isVizier() {
        return comments.stream().anyMatch(comment -> HeaderRows.startsVizierTable(comment.text()));
    }
}

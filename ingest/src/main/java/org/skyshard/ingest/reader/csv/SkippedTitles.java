package org.skyshard.ingest.reader.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.ingest.reader.column.TextValues;

/** Checks the lines that a reading skips above its header. They are split at every delimiter, since theirs may differ. */
final class SkippedTitles {
    private static final int MINIMUM_NUMERIC_ROW_COUNT = 3;
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.anyOf(" \t,;|\"")).omitEmptyStrings();

    private SkippedTitles() {}

    /** Returns whether the lines above {@code names} have a row under the same names, or consecutive rows of numbers. */
    static boolean containsTable(TextSample text, CsvRow names) {
        List<String> nameWords = WORD_SPLITTER.splitToList(String.join(" ", names.fields()));
        List<List<String>> titles = text.lines().stream()
                .takeWhile(line -> line.number() < names.lineNumber())
                .map(line -> WORD_SPLITTER.splitToList(line.text()))
                .toList();
        boolean hasRowUnderNames = titles.stream()
                .dropWhile(words -> words.size() < 2 || !nameWords.containsAll(words))
                .skip(1)
                .anyMatch(words -> words.size() > 1);
        return hasRowUnderNames
                || IntStream.rangeClosed(MINIMUM_NUMERIC_ROW_COUNT, titles.size())
                        .mapToObj(end -> titles.subList(end - MINIMUM_NUMERIC_ROW_COUNT, end))
                        .anyMatch(rows -> rows.stream().allMatch(SkippedTitles::hasMostlyNumbers));
    }

    private static boolean hasMostlyNumbers(List<String> words) {
        return 2 * words.stream().filter(TextValues::isNumber).count() > words.size();
    }
}

package org.skyshard.ingest.reader.csv;

import java.util.BitSet;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the units in the {@code #} comments between the column names and the data. */
final class UnitComments {
    private static final int MAXIMUM_COMMENT_COUNT = 1000;
    private static final Pattern PREFIX = Pattern.compile("(?i)^\\s*#+ *(units? *[:=] *)?");
    private static final Pattern WORD = Pattern.compile("[^\\s#,;|]+");

    private UnitComments() {}

    /** Returns the units in the first of {@code comments} that has any, or an empty list. {@code namesLine} is the text of {@code names}. */
    static List<String> parseUnits(
            CsvRow names, String namesLine, List<String> comments, CsvSample sample, Delimiter delimiter) {
        return comments.stream()
                .limit(MAXIMUM_COMMENT_COUNT)
                .map(comment -> parseComment(names, namesLine, comment, sample, delimiter))
                .filter(units -> units.stream().anyMatch(unit -> !unit.isEmpty()))
                .findFirst()
                .orElse(List.of());
    }

    private static List<String> parseComment(
            CsvRow names, String namesLine, String comment, CsvSample sample, Delimiter delimiter) {
        Matcher prefix = PREFIX.matcher(comment);
        boolean hasUnitsPrefix = prefix.lookingAt() && prefix.group(1) != null;
        String text = prefix.replaceFirst("");
        CsvRow row = CsvRow.parseLine(0, text, delimiter);
        if (row.fields().size() == sample.getFieldCount()) {
            return !row.fields().equals(names.fields())
                            && HeaderRows.isCommentedUnitRow(row, names, sample, hasUnitsPrefix)
                    ? HeaderRows.parseUnits(row)
                    : List.of();
        }
        // Without padding, a unit is under a name only by coincidence.
        List<String> alignedUnits =
                delimiter.isSpace() && comment.strip().contains("  ") && HeaderRows.hasOnlyUnits(row)
                        ? parseAlignedUnits(names, namesLine, comment, sample)
                        : List.of();
        List<String> words =
                WORD.matcher(text).results().map(MatchResult::group).toList();
        return alignedUnits.isEmpty()
                ? HeaderRows.inferRightAscensionUnit(names, new CsvRow(0, words, new BitSet()))
                : alignedUnits;
    }

    /** A column without a unit is blank, so each unit belongs to the name above it. */
    private static List<String> parseAlignedUnits(CsvRow names, String namesLine, String comment, CsvSample sample) {
        List<MatchResult> units = WORD.matcher(comment).results().toList();
        List<String> alignedUnits = WORD.matcher(namesLine)
                .results()
                .map(name -> units.stream()
                        .filter(unit -> unit.start() < name.end() && name.start() < unit.end())
                        .map(MatchResult::group)
                        .findFirst()
                        .orElse(""))
                .toList();
        CsvRow row = new CsvRow(0, alignedUnits, new BitSet());
        return alignedUnits.size() == sample.getFieldCount()
                        && row.getPopulatedCount() == units.size()
                        && HeaderRows.isCommentedUnitRow(row, names, sample, false)
                ? HeaderRows.parseUnits(row)
                : List.of();
    }
}

package org.skyshard.ingest.reader.csv;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the units in a {@code #} comment that follows the column names. */
final class UnitComments {
    private static final Pattern PREFIX = Pattern.compile("(?i)^\\s*#+ *(units? *[:=] *)?");
    private static final Pattern WORD = Pattern.compile("[^\\s#]+");

    private UnitComments() {}

    /** Returns the units of the columns that {@code namesLine} names, or an empty list if {@code comment} has none. */
    static List<String> parseUnits(String namesLine, String comment, CsvSample sample, Delimiter delimiter) {
        CsvRow row = CsvRow.parseLine(0, PREFIX.matcher(comment).replaceFirst(""), delimiter);
        if (row.fields().size() == sample.getFieldCount()) {
            return HeaderRows.isCommentedUnitRow(row, sample) ? HeaderRows.parseUnits(row) : List.of();
        }
        List<MatchResult> names = WORD.matcher(namesLine).results().toList();
        if (!delimiter.isSpace() || names.size() != sample.getFieldCount() || !HeaderRows.hasOnlyUnits(row)) {
            return List.of();
        }
        // A column without a unit is blank, so each unit belongs to the name above it.
        List<MatchResult> units = WORD.matcher(comment).results().toList();
        List<String> alignedUnits = names.stream()
                .map(name -> units.stream()
                        .filter(unit -> unit.start() < name.end() && name.start() < unit.end())
                        .map(MatchResult::group)
                        .findFirst()
                        .orElse(""))
                .toList();
        CsvRow alignedRow = new CsvRow(0, alignedUnits, row.quoted());
        return alignedRow.getPopulatedCount() == units.size() && HeaderRows.isCommentedUnitRow(alignedRow, sample)
                ? HeaderRows.parseUnits(alignedRow)
                : List.of();
    }
}

package org.skyshard.ingest.reader;

import de.siegmar.fastcsv.reader.CsvReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The delimiter of a text file and the rows before its data.
 *
 * @param units the row of units under the names, if any
 * @param lastLineNumber the line of the last row before the data
 */
record CsvHeader(char delimiter, CsvRow names, @Nullable CsvRow units, long lastLineNumber) {
    /** {@code score} is the number of sampled rows with as many fields as the header; 0 if that says nothing. */
    private record Candidate(CsvHeader header, long score) {}

    private static final List<Character> DELIMITERS = List.of(',', '\t', ';', '|');
    private static final int SAMPLE_CHARACTERS = 1 << 20;
    private static final int SAMPLE_ROWS = 50;
    private static final Pattern RULE = Pattern.compile("-+");
    private static final Pattern UNIT =
            Pattern.compile("[\\[(].*[\\])]|deg(rees?)?|arcsec|mas(/yr)?|mag|[num]?Jy|km/s");

    /** Detects the delimiter and the header. */
    static CsvHeader detectHeader(TableFile file) throws IOException {
        String sample = readSample(file);
        if (sample.indexOf(0) >= 0) {
            throw file.createError("the file holds NUL bytes, and is not Parquet, FITS or VOTable");
        }
        Candidate best = null;
        for (char delimiter : DELIMITERS) {
            Candidate candidate = findHeader(sample, delimiter);
            if (candidate != null
                    && (best == null
                            || candidate.score() > best.score()
                            || candidate.score() == best.score()
                                    && candidate.header().names().fields().size()
                                            > best.header().names().fields().size())) {
                best = candidate;
            }
        }
        if (best == null) {
            throw file.createError("the file has no header with column names");
        }
        CsvRow names = best.header().names();
        if (names.fields().stream().allMatch(TextValues::isNumber)
                || names.isData()
                        && names.fields().stream().anyMatch(name -> name.contains(".") && TextValues.isNumber(name))) {
            throw file.createError(
                    "line " + names.lineNumber() + " holds values, but must be a header with the column names");
        }
        return best.header();
    }

    /** Takes the first line that is not a comment as the header. */
    static CsvHeader findFirstRow(TableFile file, char delimiter) throws IOException {
        try (BufferedReader text = new BufferedReader(file.openText())) {
            long lineNumber = 1;
            for (String line; (line = text.readLine()) != null; lineNumber++) {
                if (!line.isBlank() && !line.startsWith("#")) {
                    try (CsvReader<CsvRow> reader = CsvRow.createReader(new StringReader(line), delimiter, false)) {
                        CsvRow names = reader.iterator().next();
                        return new CsvHeader(
                                delimiter, new CsvRow(lineNumber, names.fields(), names.quoted()), null, lineNumber);
                    }
                }
            }
        }
        throw file.createError("the file has no header with column names");
    }

    String getUnit(int column) {
        String unit = units == null || column >= units.fields().size()
                ? ""
                : units.fields().get(column);
        return RULE.matcher(unit).matches() ? "" : unit.replaceFirst("^[\\[(](.*)[\\])]$", "$1");
    }

    /** Leading comments are replaced by empty lines, except the last, which may be the header. */
    private static String readSample(TableFile file) throws IOException {
        StringBuilder comments = new StringBuilder();
        StringBuilder sample = new StringBuilder();
        String lastComment = "";
        try (BufferedReader text = new BufferedReader(file.openText())) {
            for (String line; sample.length() < SAMPLE_CHARACTERS && (line = text.readLine()) != null; ) {
                if (sample.isEmpty() && (line.startsWith("#") || line.isBlank())) {
                    comments.append(lastComment.isEmpty() ? "" : "\n");
                    lastComment = line + "\n";
                } else {
                    sample.append(line).append('\n');
                }
            }
        }
        return comments + lastComment + sample;
    }

    /** The header is the first row that is neither a comment nor a title, or else the comment that precedes the data. */
    private static @Nullable Candidate findHeader(String sample, char delimiter) throws IOException {
        List<CsvRow> rows = new ArrayList<>();
        CsvRow comment = null;
        try (CsvReader<CsvRow> reader = CsvRow.createReader(new StringReader(sample), delimiter, true)) {
            for (Iterator<CsvRow> iterator = reader.iterator(); rows.size() < SAMPLE_ROWS && iterator.hasNext(); ) {
                CsvRow row = iterator.next();
                if (row.isComment()) {
                    comment = rows.isEmpty() ? row : comment;
                } else if (row.getPopulatedCount() > 0
                        && !row.fields().getFirst().startsWith("sep=")) {
                    rows.add(row);
                }
            }
        }
        if (rows.isEmpty()) {
            return comment == null
                    ? null
                    : new Candidate(new CsvHeader(delimiter, comment, null, comment.lineNumber()), 0);
        }
        int width = rows.get(rows.size() / 2).getPopulatedCount();
        CsvRow names = rows.stream()
                .filter(row -> row.getPopulatedCount() > width / 2 || row.isData())
                .findFirst()
                .orElseThrow();
        if (names.isData()
                && comment != null
                && comment.fields().size() == names.fields().size()) {
            names = comment;
        } else if (names.isData() && rows.getFirst().getPopulatedCount() > 1) {
            names = rows.getFirst();
        }
        int fieldCount = names.fields().size();
        // A delimiter that splits only the values, such as a decimal comma, ranks below one that splits names.
        long score = fieldCount == 1 || names.isData()
                ? 0
                : rows.stream().filter(row -> row.fields().size() == fieldCount).count();
        return new Candidate(findUnits(delimiter, names, rows.subList(rows.indexOf(names) + 1, rows.size())), score);
    }

    /** Recognizes a row of units and a rule of hyphens under the names, as VizieR writes them. */
    private static CsvHeader findUnits(char delimiter, CsvRow names, List<CsvRow> rows) {
        if (rows.size() > 1
                && isRule(rows.get(1))
                && rows.getFirst().fields().stream().noneMatch(TextValues::isNumber)) {
            return new CsvHeader(delimiter, names, rows.getFirst(), rows.get(1).lineNumber());
        }
        boolean hasUnits = rows.size() > 1 && (isRule(rows.getFirst()) || isUnitRow(rows.getFirst(), rows.get(1)));
        return new CsvHeader(
                delimiter, names, hasUnits ? rows.getFirst() : null, (hasUnits ? rows.getFirst() : names).lineNumber());
    }

    private static boolean isRule(CsvRow row) {
        return row.getPopulatedCount() > 1
                && row.fields().stream()
                        .allMatch(
                                field -> field.isEmpty() || RULE.matcher(field).matches());
    }

    /** A row of units has no number, and a known unit above a number. */
    private static boolean isUnitRow(CsvRow row, CsvRow next) {
        return row.fields().stream().noneMatch(TextValues::isNumber)
                && IntStream.range(
                                0, Math.min(row.fields().size(), next.fields().size()))
                        .anyMatch(
                                column -> UNIT.matcher(row.fields().get(column)).matches()
                                        && TextValues.isNumber(next.fields().get(column)));
    }
}

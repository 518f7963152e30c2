package org.skyshard.ingest.reader.csv;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.skyshard.ingest.reader.column.TextValues;

/** Recognizes the kinds of rows that precede the data of a text file. */
final class HeaderRows {
    private static final Pattern RULE = Pattern.compile("[-=]*|:?-+:?|-[-+]+-");
    private static final int MINIMUM_RULE_LENGTH = 3;
    private static final Pattern UNIT = Pattern.compile(
            "[\\[(]?(deg(rees?)?|arcsec|mas(/yr)?|mag|[num]?Jy|km/s)[\\])]?|[\\[(](-+|\\p{L}.*/.*|[kM]?pc|[dshK]|days?|yr|rad|[MRL]_?(sun|earth|jup))[\\])]");

    /** These are also common column names, so one of them does not make a row of units. */
    private static final Pattern ANGLE_UNIT =
            Pattern.compile("(?i)[\\[(]?(rad(ian)?s?|h|hrs?|hours?|hourangle|arcmin)[\\])]?");

    private static final Pattern PROSE_WORD = Pattern.compile("(?i)in|is|are|and|of|the|to|from|with|for|per");

    /** A remark on a missing value may be written like this too. */
    private static final Pattern POSSIBLE_UNIT = Pattern.compile("[\\[(](\\p{L}.*|-+)[\\])]");

    /** The name of a single column of designations such as NGC 224. */
    private static final Pattern TWO_WORD_NAME = Pattern.compile(
            "(?i)(object|target|source|star|galaxy|common|main) (name|id)s?|(spectral|morphological) (type|class)");

    /** The last word of a column name such as "planet name". */
    private static final Pattern NAME_SUFFIX = Pattern.compile(
            "(?i)(name|id|identifier|designation|type|class|classification|star|object|target|source|list)(e?s)?|galax(y|ies)");

    /** A word that names a column more often than it starts a name of two words. */
    private static final Pattern NAME_OF_ONE_WORD =
            Pattern.compile("(?i)cat.*|prefix|survey|star|galaxy|field|designation|identifier|.|.*[_\\d].*");

    private static final Pattern CATALOG_PREFIX = Pattern.compile(
            "M|NGC|IC|[UP]GC|HD|HIP|HR|SAO|TYC|[TKE]P?IC|TOI|GJ|Gl|BD|ESO|Abell|ACO|Arp|Mrk|[34]C|PKS|PSR|SN|GRB|IRAS|2MASS|SDSS|WISE");
    private static final Pattern COMMON_NAME = Pattern.compile(
            "(?i)(.*[_ ])?(id|name|type|class|band|filter|object|target|source|flux)|(ra|dec?)([_j].*)?");

    private HeaderRows() {}

    /** Counts the fields that are common column names. This decides only where the structure of the file does not. */
    static long countCommonNames(CsvRow row) {
        return row.fields().stream().filter(HeaderRows::isCommonName).count();
    }

    static boolean isCommonName(String field) {
        return COMMON_NAME.matcher(field).matches();
    }

    static boolean isTwoWordName(String field) {
        return TWO_WORD_NAME.matcher(field).matches();
    }

    /** Returns whether the row may be one column name such as "planet name" that was split at its space. */
    static boolean isSplitName(CsvRow row) {
        return row.fields().size() == 2
                && NAME_SUFFIX.matcher(row.getField(1)).matches()
                && !isCommonName(row.getField(0))
                && !NAME_OF_ONE_WORD.matcher(row.getField(0)).matches();
    }

    /** Returns whether the row may be one designation such as NGC 224 that was split at its space. */
    static boolean isSplitDesignation(CsvRow row) {
        return row.fields().size() == 2
                && row.quoted().isEmpty()
                && CATALOG_PREFIX.matcher(row.getField(0)).matches();
    }

    /** Returns whether the row is pandas' header of an index and unnamed columns, such as {@code ,0,1}. */
    static boolean isPandasRange(CsvRow row) {
        return row.getField(0).isEmpty()
                && IntStream.range(1, row.fields().size())
                        .allMatch(column -> row.getField(column).equals(Integer.toString(column - 1)));
    }

    /** Returns whether the row is a horizontal rule. One or two hyphens are a NULL. */
    static boolean isRule(CsvRow row) {
        return row.fields().stream().allMatch(RULE.asMatchPredicate())
                && row.fields().stream().anyMatch(field -> field.length() >= MINIMUM_RULE_LENGTH);
    }

    /** Returns whether the row has only hyphens, in fields of different lengths, which no spelling of NULL gives. */
    static boolean isShortRule(CsvRow row) {
        return Set.copyOf(row.fields()).equals(Set.of("-", "--"));
    }

    static boolean isRdbTypeRow(CsvRow row) {
        return row.fields().stream().allMatch(field -> field.matches("\\d*[NS]"));
    }

    /** A row of units has no number, and a known unit in a typed column, or only bracketed words and hyphens. */
    static boolean isUnitRow(CsvRow row, CsvSample sample) {
        if (row.fields().size() > 1 && row.fields().stream().allMatch(field -> field.matches("-?"))) {
            return true;
        }
        if (hasOnlyUnits(row) && hasAngleUnit(row, sample)) {
            return true;
        }
        boolean isBracketed =
                row.fields().stream().allMatch(POSSIBLE_UNIT.asMatchPredicate().or(RULE.asMatchPredicate()));
        return row.fields().stream().noneMatch(TextValues::isNumber)
                && IntStream.range(0, row.fields().size())
                        .anyMatch(column -> sample.isTyped(column)
                                && (isBracketed ? POSSIBLE_UNIT : UNIT)
                                        .matcher(row.getField(column))
                                        .matches());
    }

    /** As {@link #isUnitRow}, for a comment after the names, which cannot be data but may be prose. */
    static boolean isCommentedUnitRow(CsvRow row, CsvSample sample) {
        return (isUnitRow(row, sample) || hasAngleUnit(row, sample))
                && row.fields().stream().noneMatch(PROSE_WORD.asMatchPredicate().or(TextValues::isNumber));
    }

    static boolean hasOnlyUnits(CsvRow row) {
        return row.fields().stream()
                .allMatch(UNIT.asMatchPredicate()
                        .or(ANGLE_UNIT.asMatchPredicate())
                        .or(RULE.asMatchPredicate()));
    }

    private static boolean hasAngleUnit(CsvRow row, CsvSample sample) {
        return IntStream.range(0, row.fields().size())
                .anyMatch(column -> sample.isTyped(column)
                        && ANGLE_UNIT.matcher(row.getField(column)).matches());
    }

    static List<String> parseUnits(CsvRow row) {
        return row.fields().stream()
                .map(unit -> unit.replaceFirst("^[\\[(](.*)[\\])]$", "$1"))
                .map(unit -> RULE.matcher(unit).matches() ? "" : unit)
                .toList();
    }
}

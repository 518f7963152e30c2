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

    /** The units of a right ascension other than degrees. A capital H is a photometric band. */
    static final String HOUR_OR_RADIAN = "(?i:rad(ian)?s?|hrs?|hours?|hourangle)|h";

    /** These are also common column names, so one of them does not make a row of units. */
    private static final Pattern ANGLE_UNIT = Pattern.compile("[\\[(]?(" + HOUR_OR_RADIAN + "|(?i:arcmin))[\\])]?");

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
    private static final Pattern RIGHT_ASCENSION_NAME = Pattern.compile("(?i)ra([_j].*)?");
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

    /** Returns whether the row has a common name that cannot be a value, as "target" or "radio source" can. */
    static boolean hasDefiniteName(CsvRow row) {
        return row.fields().stream()
                .anyMatch(field -> isCommonName(field)
                        && (field.contains(" ")
                                ? field.matches("(?i).* (name|id)") || isTwoWordName(field)
                                : !field.matches("(?i)object|target|source")));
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

    /** As {@link #isRule}, but false if the row may be data of {@code sample}. */
    static boolean isHeaderRule(CsvRow row, CsvRow names, CsvSample sample) {
        // A plus sign in a rule stands for a delimiter, so that the row lacks a field. A complete rule underlines every
        // name.
        return isRule(row)
                && row.quoted().isEmpty()
                && (row.fields().size() < sample.getFieldCount()
                        || IntStream.range(0, row.fields().size())
                                .noneMatch(column -> row.getField(column).contains("+")
                                        || row.getField(column).isEmpty()
                                                && !names.getField(column).isEmpty()))
                && (!sample.hasMostlySymbolsAfter(row) || sample.isUnderline(row, names))
                && !sample.isRepeatedValue(row, names);
    }

    /** Returns whether the row has only hyphens, in fields of different lengths, which no spelling of NULL gives. */
    static boolean isShortRule(CsvRow row) {
        return Set.copyOf(row.fields()).equals(Set.of("-", "--"));
    }

    /** Excludes a single hyphen, which may be a sign, and {@code ---}, which {@link #isHeaderRule} decides. */
    static boolean isMarkdownRule(CsvRow row) {
        return row.quoted().isEmpty()
                && row.fields().stream().allMatch(field -> field.matches(":?-+:?"))
                && row.fields().stream().anyMatch(field -> field.contains(":") || field.equals("--"));
    }

    static boolean isRdbTypeRow(CsvRow row) {
        return row.fields().stream().allMatch(field -> field.matches("\\d*[NS]"));
    }

    /** A row of units has no number, and a known unit in a typed column, or only bracketed words and hyphens. */
    static boolean isUnitRow(CsvRow row, CsvSample sample) {
        if (row.fields().size() > 1 && row.fields().stream().allMatch(field -> field.matches("-?"))) {
            return true;
        }
        if (hasOnlyUnits(row) && countAngleUnits(row, sample) > 1) {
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
    static boolean isCommentedUnitRow(CsvRow row, CsvRow names, CsvSample sample, boolean hasUnitsPrefix) {
        // Prose may have one word such as mag. That suffices only where ignoring it could misread a position.
        boolean hasEnoughUnits = hasUnitsPrefix
                || countPossibleUnits(row) >= (row.fields().size() > 2 ? 2 : 1)
                || IntStream.range(0, row.fields().size())
                        .anyMatch(column -> RIGHT_ASCENSION_NAME
                                        .matcher(names.getField(column))
                                        .matches()
                                && ANGLE_UNIT.matcher(row.getField(column)).matches());
        return hasEnoughUnits && (isUnitRow(row, sample) || countAngleUnits(row, sample) > 0) && !hasProse(row);
    }

    /**
     * Returns the units of {@code names} from a comment whose {@code words} cannot be assigned to the columns. Only the right ascension
     * gets one: hours or radians, if the comment has them and lacks degrees for two coordinates. Otherwise the list is empty.
     */
    static List<String> inferRightAscensionUnit(CsvRow names, CsvRow words) {
        List<String> units = parseUnits(words);
        String unit = units.stream()
                .filter(word -> word.matches(HOUR_OR_RADIAN))
                .findFirst()
                .orElse("");
        if (unit.isEmpty()
                || hasProse(words)
                || 2 * countPossibleUnits(words) <= units.size()
                || units.stream().filter(word -> word.startsWith("deg")).count() > 1
                || names.fields().stream().noneMatch(RIGHT_ASCENSION_NAME.asMatchPredicate())) {
            return List.of();
        }
        return names.fields().stream()
                .map(name -> RIGHT_ASCENSION_NAME.matcher(name).matches() ? unit : "")
                .toList();
    }

    private static boolean hasProse(CsvRow row) {
        return row.fields().stream().anyMatch(PROSE_WORD.asMatchPredicate().or(TextValues::isNumber));
    }

    /** Counts the fields that are known units, bracketed words, hyphens or empty. */
    private static long countPossibleUnits(CsvRow row) {
        return row.fields().stream()
                .filter(field ->
                        isKnownUnit(field) || POSSIBLE_UNIT.matcher(field).matches())
                .count();
    }

    static boolean hasOnlyUnits(CsvRow row) {
        return row.fields().stream().allMatch(HeaderRows::isKnownUnit);
    }

    private static boolean isKnownUnit(String field) {
        return UNIT.matcher(field).matches()
                || ANGLE_UNIT.matcher(field).matches()
                || RULE.matcher(field).matches();
    }

    private static long countAngleUnits(CsvRow row, CsvSample sample) {
        return IntStream.range(0, row.fields().size())
                .filter(column -> sample.isTyped(column)
                        && ANGLE_UNIT.matcher(row.getField(column)).matches())
                .count();
    }

    static List<String> parseUnits(CsvRow row) {
        return row.fields().stream()
                .map(unit -> unit.replaceFirst("^[\\[(](.*)[\\])]$", "$1"))
                .map(unit -> RULE.matcher(unit).matches() ? "" : unit)
                .toList();
    }
}

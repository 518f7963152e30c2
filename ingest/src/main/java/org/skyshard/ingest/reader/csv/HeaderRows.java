package org.skyshard.ingest.reader.csv;

import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The vocabulary of the rows above the data: names, units and rules. */
final class HeaderRows {
    /** A name with which a header starts far more often than a row or a sentence does. */
    static final String FIRST_NAME = "(?i)(.*[_ ])?(id|name)|type|class|band|filter";

    static final String SEXAGESIMAL = "[-+]?\\d\\d [0-5]\\d [0-5]\\d(\\.\\d*)?";

    /** A name such as [Fe/H], which has the form of a unit in brackets. */
    private static final String ABUNDANCE_RATIO = "\\[\\p{L}+/(H|Fe|M)]";

    private static final Predicate<String> RULE = compilePredicate("[-=]*|:?-+:?");
    private static final Predicate<String> UNIT =
            compilePredicate("[\\[(]?(deg(rees?)?|arcsec|mas(/yr)?|mag|[num]?Jy|km/s)[\\])]?" + "|(?!" + ABUNDANCE_RATIO
                    + ")[\\[(](-+|\\p{L}.*/.*|[kM]?pc|[dshK]|days?|yr|rad|[MRL]_?(sun|earth|jup))[\\])]");

    /** These are also names or values, so one of them does not make a row of units. */
    private static final Predicate<String> POSSIBLE_UNIT =
            compilePredicate("(?i:rad(ian)?s?|hrs?|hours?|hourangle|arcmin|[hd]:?m:?s)|[hsdK]|days?|yr|dex|[kM]?pc");

    private static final Predicate<String> BRACKETED_WORD = compilePredicate("[\\[(]\\p{L}.*[\\])]");
    private static final Predicate<String> PROSE_WORD =
            compilePredicate("(?i)in|is|are|and|of|the|to|from|with|for|per|by|on|at|.*:( .*)?|.*=.*|\\(\\d+\\)");
    private static final Predicate<String> CAPTION_NOUN =
            compilePredicate("(?i)list|table|stars|targets|objects|sources|galaxies");
    private static final Predicate<String> KNOWN_NAME = compilePredicate("(?i)(.*[_ ])?(id|name)|_?(ra|dec?)([_j].*)?");
    private static final Predicate<String> ENTITY_NAME = compilePredicate(
            "(?i)(.*[_ ])?((name|id|identifier|designation)s?|type|class(ification)?|star|object|target|source|galaxy|band|filter)");
    private static final Predicate<String> CATALOG_PREFIX = compilePredicate(
            "M|NGC|IC|[UP]GC|HD|HIP|HR|SAO|TYC|[TKE]P?IC|TOI|GJ|Gl|BD|ESO|Abell|ACO|Arp|Mrk|[34]C|PKS|PSR|SN|GRB|IRAS|2MASS|SDSS|WISE");

    private HeaderRows() {}

    private static Predicate<String> compilePredicate(String pattern) {
        return Pattern.compile(pattern).asMatchPredicate();
    }

    /** Returns whether a field is one of the few names that are almost never values: id, name, ra and dec. */
    static boolean hasKnownName(CsvRow row) {
        return countKnownNames(row) > 0;
    }

    static long countKnownNames(CsvRow row) {
        return row.fields().stream().filter(KNOWN_NAME).count();
    }

    /** Returns whether the text may name a column of designations or classes, as "host galaxy" does. */
    static boolean isEntityName(String text) {
        return ENTITY_NAME.test(text);
    }

    /** Returns whether the words may be one name that was split at its spaces, unlike "id ra" or "obj_class note". */
    static boolean mayBeOneName(List<String> words) {
        return words.stream().noneMatch(word -> word.contains("_") || word.isEmpty())
                && words.subList(0, words.size() - 1).stream().noneMatch(KNOWN_NAME);
    }

    /** As {@link #mayBeOneName}, and the last word is a noun that often ends a name, as in "planet name" or "obs date". */
    static boolean isNounPhrase(List<String> words) {
        return mayBeOneName(words)
                && (isEntityName(words.getLast()) || words.getLast().matches("(?i)date|time"));
    }

    /** Returns whether the line has commas, and a space and a unit follow each, as in "RA, deg". */
    static boolean hasOnlyUnitCommas(String line) {
        return line.contains(",")
                && Splitter.on(',')
                        .splitToStream(line)
                        .skip(1)
                        .allMatch(suffix -> suffix.matches(" (?!mag).*")
                                && UNIT.or(POSSIBLE_UNIT)
                                        .test(suffix.substring(1).split("[\\s;|]", 2)[0]));
    }

    static boolean statesBand(CsvRow comment) {
        return String.join(" ", comment.fields()).matches("(?i)(filter|band) [a-z]");
    }

    static boolean isCatalogPrefix(String field) {
        return CATALOG_PREFIX.test(field);
    }

    static boolean hasCatalogNumber(CsvRow row) {
        return row.fields().stream()
                .anyMatch(field -> field.matches(".*\\d\\d") && isCatalogPrefix(field.replaceFirst(" ?\\d+$", "")));
    }

    static boolean hasProse(CsvRow row) {
        List<String> words = row.fields().size() == 1 ? List.of(row.getField(0).split(" ", -1)) : row.fields();
        return row.quoted().isEmpty() && words.stream().anyMatch(PROSE_WORD)
                || words.size() > 1 && CAPTION_NOUN.test(words.getLast()) && !KNOWN_NAME.test(words.getFirst());
    }

    /** Returns whether the line is a capitalized phrase with a preposition, a clause, a year or a noun such as "list". */
    static boolean isProse(String line) {
        return line.matches("\\p{Lu}\\p{Ll}[^\"]*")
                && !line.contains("  ")
                && (line.matches(".* \\d{4}[-\\d]*|\\w+, [a-z]+ [a-z]+")
                        || hasProse(new CsvRow(0, List.of(line), new BitSet())));
    }

    static boolean startsVizierTable(String comment) {
        return comment.startsWith("RESOURCE=") || comment.matches("Table\t\\S*:\\s*");
    }

    /** Returns whether the row is pandas' header of an index and unnamed columns, such as {@code ,0,1}. */
    static boolean isPandasRange(CsvRow row) {
        return row.fields().size() > 1
                && row.getField(0).isEmpty()
                && !row.quoted().get(0)
                && IntStream.range(1, row.fields().size())
                        .allMatch(column -> row.getField(column).equals(Integer.toString(column - 1)));
    }

    /** Returns whether the row has only hyphens or equals signs. A plus sign may replace a delimiter. */
    static boolean isRule(CsvRow row, int fieldCount) {
        return row.quoted().isEmpty()
                && (row.fields().stream().allMatch(RULE)
                        || row.fields().size() < fieldCount && row.getField(0).matches("-[-+]+-"));
    }

    /** Up to three hyphens may be a NULL. */
    static boolean isLongRule(CsvRow row, int fieldCount) {
        return isRule(row, fieldCount) && row.fields().stream().anyMatch(field -> !field.matches("-{0,3}"));
    }

    static boolean isRdbTypeRow(CsvRow row) {
        return row.fields().stream().allMatch(field -> field.matches("\\d*[NS]"));
    }

    /** A row of units has no number. Its typed columns have a certain unit or two possible ones, or it has only bracketed words. */
    static boolean isUnitRow(CsvRow row, CsvSample sample) {
        List<String> fields =
                sample.typedColumns.stream().mapToObj(row::getField).toList();
        return !row.hasNumber()
                && !fields.isEmpty()
                && row.fields().size() >= Math.min(2, sample.fieldCount)
                && (fields.stream().anyMatch(UNIT)
                        || fields.stream().filter(POSSIBLE_UNIT).count() > 1
                        || row.getPopulatedCount() > 0
                                && row.fields().size() > 1
                                && row.fields().stream().allMatch(BRACKETED_WORD.or(field -> field.matches("-?")))
                                && fields.stream().anyMatch(field -> !field.isEmpty()));
    }

    static long countUnits(CsvRow row) {
        return row.fields().stream()
                .filter(UNIT.or(POSSIBLE_UNIT).or(BRACKETED_WORD).or(RULE))
                .count();
    }

    /** A lone "mag" is as often a name. */
    static boolean hasOnlyUnits(CsvRow row) {
        return countUnits(row) == row.fields().size()
                && !String.join("", row.fields()).equals("mag");
    }

    /** Returns whether the row has only units, and one other than a bare "mag" is a unit even without brackets. */
    static boolean hasKnownUnit(CsvRow row) {
        List<String> units = parseUnits(row);
        return hasOnlyUnits(row)
                && IntStream.range(0, units.size())
                        .filter(column -> !row.getField(column).equals("mag"))
                        .mapToObj(units::get)
                        .anyMatch(UNIT.or(POSSIBLE_UNIT));
    }

    static List<String> parseUnits(CsvRow row) {
        return row.fields().stream()
                .map(unit -> unit.replaceFirst("^[\\[(](.*)[\\])]$", "$1"))
                .map(unit -> RULE.test(unit) ? "" : unit)
                .toList();
    }
}

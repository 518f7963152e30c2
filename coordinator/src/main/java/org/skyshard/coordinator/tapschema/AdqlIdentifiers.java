package org.skyshard.coordinator.tapschema;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl;
import org.skyshard.planner.Planner;

/** Writes names as a client must type them in ADQL. */
public final class AdqlIdentifiers {
    private static final Pattern REGULAR_IDENTIFIER = Pattern.compile("[A-Za-z][A-Za-z0-9_]*");
    private static final Set<String> ADQL_WORDS = Set.of(("ABS ACOS AREA ASIN ATAN ATAN2 BIGINT BOX CEILING CENTROID "
                    + "CIRCLE CONTAINS COORD1 COORD2 COORDSYS COS COT DEGREES DISTANCE EXP FLOOR ILIKE INTERSECTS IN_UNIT "
                    + "LOG LOG10 MOD OFFSET PI POINT POLYGON POWER RADIANS RAND REGION ROUND SIN SQRT TAN TOP TRUNCATE")
            .split(" "));

    private AdqlIdentifiers() {}

    /** Returns the name, delimited if it is reserved or not a regular identifier. */
    public static String formatIdentifier(String name) {
        String word = name.toUpperCase(Locale.ROOT);
        // SQL reserves DEC; ADQL does not.
        boolean reserved = !word.equals("DEC")
                && (ADQL_WORDS.contains(word)
                        || SqlAbstractParserImpl.getSql92ReservedWords().contains(word)
                        || Planner.isReservedWord(word));
        return reserved || !REGULAR_IDENTIFIER.matcher(name).matches() ? quoteIdentifier(name) : name;
    }

    public static String formatTableName(String schema, String table) {
        return formatIdentifier(schema) + "." + formatIdentifier(table);
    }

    static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}

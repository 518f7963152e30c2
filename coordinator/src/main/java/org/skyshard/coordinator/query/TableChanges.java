package org.skyshard.coordinator.query;

import com.google.common.base.Strings;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.syntax.AdqlParser;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.syntax.SqlErrors;

/** Recognizes the statements that change {@code mydb} without planning them. */
public final class TableChanges {
    /** Spares a query a second run of the lexer, unless it starts with no word, as with a comment, and has a keyword. */
    private static final Pattern POSSIBLE_CHANGE = Pattern.compile(
            "\\s*+(?:[^a-z].*?)?(?:CREATE|DROP|INSERT|GRANT|REVOKE)\\b", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private static final Pattern SCHEMA_NAME = Pattern.compile(SchemaNames.MYDB, Pattern.CASE_INSENSITIVE);

    private static final String SPACE_AND_COMMENTS = "\\s*+(?:(?:--[^\\r\\n]*+|/\\*.*?\\*/)\\s*+)*+";

    private static final Pattern CREATION = Pattern.compile(
            " CREATE\\b(?: (OR\\b REPLACE\\b )?(TABLE|FUNCTION|MODEL)\\b(?: \"?mydb\"? \\. \"?(\\w++))?)?"
                    .replace(" ", SPACE_AND_COMMENTS),
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private static final Pattern INSERTION = Pattern.compile(
            " INSERT\\b(?: INTO\\b \"?mydb\"? \\. \"?(\\w++))?".replace(" ", SPACE_AND_COMMENTS),
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private static final Pattern QUERY = Pattern.compile(
            SPACE_AND_COMMENTS + "(?:SELECT|WITH|VALUES|EXPLAIN|\\()", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    /** Lexing takes memory outside any budget. */
    private static final int MAXIMUM_LEXED_LENGTH = 64 << 10;

    private TableChanges() {}

    /**
     * Returns nothing for a query, and for another statement whose syntax error planning reports. A CREATE or INSERT is only matched, since lexing
     * its query would take memory outside any budget.
     */
    public static Optional<TableChange> findChange(String sql) {
        Matcher creation = CREATION.matcher(sql);
        if (creation.lookingAt()) {
            return Optional.of(new TableChange(
                    creation.group(1) == null ? TableChange.Kind.CREATE : TableChange.Kind.CREATE_OR_REPLACE,
                    ObjectType.valueOf(Objects.requireNonNullElse(creation.group(2), "TABLE")
                            .toUpperCase(Locale.ROOT)),
                    Strings.nullToEmpty(creation.group(3))));
        } else if (QUERY.matcher(sql).lookingAt()) {
            return Optional.empty();
        }
        Matcher insertion = INSERTION.matcher(sql);
        if (insertion.lookingAt()) {
            return Optional.of(new TableChange(TableChange.Kind.INSERT, Strings.nullToEmpty(insertion.group(1))));
        }
        try {
            return POSSIBLE_CHANGE.matcher(sql).lookingAt()
                    ? Optional.ofNullable(
                            AdqlParser.parseStatement(new QueryText(sql)).tableChange())
                    : Optional.empty();
        } catch (SqlErrors.TokenException _) {
            return Optional.empty();
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.CANCELLED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Also returns true for REVOKE, which no quota may prevent either. */
    public static boolean dropsTable(String sql) {
        return findChange(sql)
                .filter(change -> change.isDrop() || change.kind() == TableChange.Kind.REVOKE)
                .isPresent();
    }

    public static boolean createsModel(String sql) {
        Matcher creation = CREATION.matcher(sql);
        return creation.lookingAt() && ObjectType.MODEL.name().equalsIgnoreCase(creation.group(2));
    }

    /** Returns false for a statement whose syntax error planning reports, and for a long one, which planning refuses as well. */
    public static boolean namesPersonalTable(String sql) {
        try {
            return sql.length() <= MAXIMUM_LEXED_LENGTH
                    && SCHEMA_NAME.matcher(sql).find()
                    && new QueryText(sql).namesSchema(SchemaNames.MYDB);
        } catch (SkyshardException _) {
            return false;
        }
    }
}

package org.skyshard.coordinator.query;

import java.util.Optional;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.syntax.AdqlParser;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.syntax.SqlErrors;

/** Recognizes CREATE TABLE and DROP TABLE without planning them. */
public final class TableChanges {
    /** Spares a query a second run of the lexer, unless it starts with no word, as with a comment, and has a keyword. */
    private static final Pattern POSSIBLE_CHANGE =
            Pattern.compile("\\s*+(?:[^a-z].*?)?(?:CREATE|DROP)\\b", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private static final Pattern SCHEMA_NAME = Pattern.compile(SchemaNames.MYDB, Pattern.CASE_INSENSITIVE);

    private static final String SPACE_AND_COMMENTS = "\\s*+(?:(?:--[^\\r\\n]*+|/\\*.*?\\*/)\\s*+)*+";

    private static final Pattern CREATION =
            Pattern.compile(SPACE_AND_COMMENTS + "CREATE\\b", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private static final Pattern QUERY = Pattern.compile(
            SPACE_AND_COMMENTS + "(?:SELECT|WITH|VALUES|EXPLAIN|\\()", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    /** Lexing takes memory outside any budget. */
    private static final int MAXIMUM_LEXED_LENGTH = 64 << 10;

    private TableChanges() {}

    /**
     * Returns nothing for a query, and for a DROP whose syntax error planning reports. A CREATE gets an empty name, since lexing
     * its query would take memory outside any budget.
     */
    public static Optional<TableChange> findChange(String sql) {
        if (CREATION.matcher(sql).lookingAt()) {
            return Optional.of(new TableChange(TableChange.Kind.CREATE, ""));
        } else if (QUERY.matcher(sql).lookingAt()) {
            return Optional.empty();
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

    public static boolean dropsTable(String sql) {
        return findChange(sql)
                .filter(change -> change.kind() != TableChange.Kind.CREATE)
                .isPresent();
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

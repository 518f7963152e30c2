package org.skyshard.planner.syntax;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.AliasContext;
import org.skyshard.planner.grammar.SqlParser.ComparisonContext;
import org.skyshard.planner.grammar.SqlParser.JoinContext;
import org.skyshard.planner.grammar.SqlParser.TableAliasContext;
import org.skyshard.planner.grammar.SqlParser.TableContext;

/** Rejects syntax of other languages to which the grammar would give another meaning, such as keywords that it reads as aliases. */
final class ForeignSyntax {
    private static final Map<String, String> JOIN_ALTERNATIVES = Map.of(
            "ANTI", "WHERE NOT EXISTS (SELECT ...)",
            "SEMI", "WHERE EXISTS (SELECT ...)",
            "ASOF", "LATERAL (SELECT ... ORDER BY ... LIMIT 1)",
            "POSITIONAL", "a join on ROW_NUMBER()");
    private static final Map<String, String> POSTFIX_ALTERNATIVES =
            Map.of("ISNULL", "IS NULL", "NOTNULL", "IS NOT NULL");
    private static final Set<Integer> JOIN_TYPES = Set.of(SqlLexer.INNER, SqlLexer.LEFT, SqlLexer.RIGHT, SqlLexer.FULL);

    private ForeignSyntax() {}

    /** Rejects {@code a < b < c}, which the grammar reads as {@code (a < b) < c}. A comparison with TRUE or FALSE means that. */
    static void checkChaining(ComparisonContext comparison) {
        int rightType = comparison.expression(1).start.getType();
        if (comparison.expression(0) instanceof ComparisonContext
                && rightType != SqlLexer.TRUE
                && rightType != SqlLexer.FALSE) {
            throw SqlErrors.create(
                    comparison.comparisonOperator().start,
                    "comparisons cannot be chained; use BETWEEN, AND or parentheses");
        }
    }

    static void checkAlias(@Nullable AliasContext alias) {
        if (alias != null && alias.AS() == null) {
            checkPostfix(alias.start);
        }
    }

    /** Checks the alias of {@code table} if {@code join} follows it directly. */
    static void checkTableAlias(TableContext table, JoinContext join) {
        TableAliasContext alias = table.tableAlias();
        if (alias != null && alias.start.getTokenIndex() + 1 == join.start.getTokenIndex()) {
            checkJoinType(alias.start, join.start);
        }
    }

    /** Throws a more helpful error than a syntax error at {@code token}, if there is one. */
    static void checkUnexpected(Token token, Token next) {
        checkPostfix(token);
        checkInto(token);
        checkJoinType(token, next);
    }

    /** INTO is not reserved, so the grammar reads it as an alias, and fails at the next token. */
    static void checkInto(Token token) {
        if (token.getType() == SqlLexer.INTO) {
            throw SqlErrors.create(token, "SELECT INTO is not supported; use CREATE TABLE mydb.NAME AS SELECT ...");
        }
    }

    private static void checkPostfix(Token token) {
        String word = token.getText().toUpperCase(Locale.ROOT);
        if (POSTFIX_ALTERNATIVES.containsKey(word)) {
            throw createError(token, word, POSTFIX_ALTERNATIVES.get(word));
        }
    }

    private static void checkJoinType(Token token, Token next) {
        String word = token.getText().toUpperCase(Locale.ROOT);
        if (JOIN_ALTERNATIVES.containsKey(word)
                && (next.getType() == SqlLexer.JOIN || (word.equals("ASOF") && JOIN_TYPES.contains(next.getType())))) {
            throw createError(token, word + " JOIN", JOIN_ALTERNATIVES.get(word));
        }
    }

    private static SqlErrors.TokenException createError(Token token, String syntax, String alternative) {
        return SqlErrors.create(
                token,
                syntax + " is not supported; use " + alternative + ", or write AS before the alias " + token.getText());
    }
}

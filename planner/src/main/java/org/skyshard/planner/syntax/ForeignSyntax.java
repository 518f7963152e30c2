package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AND;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CASE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DISTINCT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EQ;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FALSE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FROM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INNER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.JOIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LEFT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NE2;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_STRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RIGHT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TRUE;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.parser.impl.Token;

/** Rejects syntax of other languages to which the grammar would give another meaning, such as keywords that it reads as aliases. */
final class ForeignSyntax {
    private static final Map<String, String> JOIN_ALTERNATIVES = Map.of(
            "ANTI", "WHERE NOT EXISTS (SELECT ...)",
            "SEMI", "WHERE EXISTS (SELECT ...)",
            "ASOF", "LATERAL (SELECT ... ORDER BY ... LIMIT 1)",
            "POSITIONAL", "a join on ROW_NUMBER()");
    private static final Map<String, String> POSTFIX_ALTERNATIVES =
            Map.of("ISNULL", "IS NULL", "NOTNULL", "IS NOT NULL");
    private static final Set<Integer> JOIN_STARTS = Set.of(JOIN, INNER, LEFT, RIGHT, FULL);
    /** After these tokens, a word in FROM is a table name or an explicit alias. */
    private static final Set<Integer> NAME_PREFIXES = Set.of(AS, DOT, FROM, JOIN, COMMA, LPAREN);

    private static final Set<Integer> OPERAND_ENDS =
            Set.of(IDENTIFIER, QUOTED_IDENTIFIER, QUOTED_STRING, RPAREN, END, NULL);

    private static final Set<Integer> COMPARISONS = Set.of(EQ, NE, NE2, LT, LE, GT, GE);

    private ForeignSyntax() {}

    /** Rejects {@code a < b < c}, which the grammar reads as {@code (a < b) < c}. A comparison with TRUE or FALSE means that. */
    static void checkComparisons(List<Token> tokens) {
        Deque<Boolean> enclosing = new ArrayDeque<>();
        boolean followsComparison = false;
        for (int index = 0; index < tokens.size(); index++) {
            int kind = tokens.get(index).kind;
            if (kind == LPAREN || kind == CASE) {
                enclosing.push(followsComparison);
                followsComparison = false;
            } else if (kind == RPAREN || kind == END) {
                followsComparison = !enclosing.isEmpty() && enclosing.pop();
            } else if (kind == FROM && Keywords.getKind(tokens, index - 1) == DISTINCT) {
                followsComparison = true;
            } else if (kind == AND
                    || kind == OR
                    || kind == NOT
                    || kind == IS
                    || ConnectiveGrouping.startsExpression(kind)) {
                followsComparison = false;
            } else if (COMPARISONS.contains(kind) && !COMPARISONS.contains(Keywords.getKind(tokens, index - 1))) {
                int next = Keywords.getKind(tokens, index + 1);
                if (followsComparison && next != TRUE && next != FALSE) {
                    throw SqlErrors.create(
                            tokens.get(index).beginColumn,
                            "comparisons cannot be chained; use BETWEEN, AND or parentheses");
                }
                followsComparison = true;
            }
        }
    }

    /** Checks the identifier at {@code index}. */
    static void checkIdentifier(List<Token> tokens, int index) {
        Token token = tokens.get(index);
        String word = token.image.toUpperCase(Locale.ROOT);
        int previous = Keywords.getKind(tokens, index - 1);
        int next = Keywords.getKind(tokens, index + 1);
        if (JOIN_ALTERNATIVES.containsKey(word)
                && (next == JOIN || (word.equals("ASOF") && JOIN_STARTS.contains(next)))
                && !NAME_PREFIXES.contains(previous)) {
            throw createError(token, word + " JOIN", JOIN_ALTERNATIVES.get(word));
        }
        if (POSTFIX_ALTERNATIVES.containsKey(word) && OPERAND_ENDS.contains(previous)) {
            throw createError(token, word, POSTFIX_ALTERNATIVES.get(word));
        }
    }

    private static SqlErrors.TokenException createError(Token token, String syntax, String alternative) {
        return SqlErrors.create(
                token.beginColumn,
                syntax + " is not supported; use " + alternative + ", or write AS before the alias " + token.image);
    }
}

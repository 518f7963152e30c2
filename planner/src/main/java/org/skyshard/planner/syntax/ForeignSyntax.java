package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FROM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INNER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.JOIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LEFT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_STRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RIGHT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.parser.impl.Token;

/** Rejects the keywords of other dialects that the grammar would read as aliases, which changes the answer. */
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

    private ForeignSyntax() {}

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

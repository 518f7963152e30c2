package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.APPROX_NUMERIC_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BERNOULLI;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMENT_END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.HINT_BEG;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.REPEATABLE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SYSTEM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TABLESAMPLE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;
import static org.skyshard.planner.syntax.Keywords.getKind;
import static org.skyshard.planner.syntax.TokenAdapter.copyToken;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.parser.impl.Token;

/**
 * Rewrites {@code TABLESAMPLE SYSTEM (percentage) [REPEATABLE (seed)]} as a hint on the table's name. Calcite's own
 * rule evaluates the numbers while parsing, when they are still the token numbers of the template.
 */
final class SampleSyntax {
    private SampleSyntax() {}

    /** Returns true if a sample clause starts at {@code index}. Elsewhere, TABLESAMPLE is an identifier. */
    static boolean startsClause(List<Token> input, int index) {
        return getKind(input, index) == TABLESAMPLE
                && (getKind(input, index + 1) == SYSTEM
                        || getKind(input, index + 1) == BERNOULLI
                        || getKind(input, index + 1) == LPAREN);
    }

    /** Inserts the hint into {@code output}, which ends with the table and its alias. Returns the number of tokens consumed. */
    static int rewriteClause(List<Token> input, int index, List<Token> output) {
        Token keyword = input.get(index);
        boolean hasSeed = getKind(input, index + 5) == REPEATABLE;
        if (getKind(input, index + 1) != SYSTEM
                || !(isParenthesized(input, index + 3, UNSIGNED_INTEGER_LITERAL)
                        || isParenthesized(input, index + 3, APPROX_NUMERIC_LITERAL))
                || (hasSeed && !isParenthesized(input, index + 7, UNSIGNED_INTEGER_LITERAL))) {
            throw SqlErrors.create(
                    keyword.beginColumn,
                    "expected TABLESAMPLE SYSTEM (percentage) [REPEATABLE (seed)],"
                            + " with a number in [0, 100] and an unsigned integer");
        }
        int nameEnd = output.size();
        if (isName(output, nameEnd - 1)) {
            nameEnd -= getKind(output, nameEnd - 2) == AS ? 2 : isName(output, nameEnd - 2) ? 1 : 0;
        }
        if (!isName(output, nameEnd - 1) || getKind(output, nameEnd - 2) == RPAREN) {
            throw SqlErrors.create(keyword.beginColumn, "TABLESAMPLE must follow a table name or its alias");
        }
        List<Token> hint = new ArrayList<>(List.of(copyToken(keyword, HINT_BEG), copyToken(keyword, IDENTIFIER)));
        hint.addAll(input.subList(index + 2, index + 4));
        if (hasSeed) {
            hint.addAll(List.of(copyToken(keyword, COMMA), input.get(index + 7)));
        }
        hint.addAll(List.of(input.get(index + 4), copyToken(keyword, COMMENT_END)));
        output.addAll(nameEnd, hint);
        return hasSeed ? 9 : 5;
    }

    private static boolean isParenthesized(List<Token> tokens, int index, int kind) {
        return getKind(tokens, index - 1) == LPAREN
                && getKind(tokens, index) == kind
                && getKind(tokens, index + 1) == RPAREN;
    }

    private static boolean isName(List<Token> tokens, int index) {
        int kind = getKind(tokens, index);
        return kind == IDENTIFIER || kind == QUOTED_IDENTIFIER || Keywords.UNRESERVED_KEYWORDS.contains(kind);
    }
}

package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.APPROX_NUMERIC_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXTRACT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FROM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INTERVAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_STRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.calcite.sql.parser.impl.Token;

/** Rewrites the tokens of INTERVAL and EXTRACT as ordinary function calls, whose units are string arguments. */
final class TimeSyntax {
    private static final Pattern UNIT =
            Pattern.compile("(?i)(year|quarter|month|week|day|hour|minute|(milli|micro)?second)s?");

    private TimeSyntax() {}

    /** Gives {@code INTERVAL('1', 'DAY')} for {@code INTERVAL '1' DAY}, and {@code EXTRACT('YEAR', x)}. */
    static List<Token> rewriteTokens(List<Token> input) {
        List<Token> output = new ArrayList<>(input);
        int intervalCount = 0;
        for (int index = 0; index < output.size(); index++) {
            if (Keywords.getKind(output, index) == INTERVAL) {
                QueryLimits.OPERATORS.check(++intervalCount);
                rewriteInterval(output, index + 1);
            } else if (Keywords.getKind(output, index) == EXTRACT
                    && Keywords.getKind(output, index + 1) == LPAREN
                    && Keywords.getKind(output, index + 3) == FROM) {
                output.set(index + 2, quoteWord(output.get(index + 2)));
                output.get(index + 3).kind = COMMA;
            }
        }
        return output;
    }

    /** Changes nothing unless a value follows, since {@code interval} is also a valid column name. */
    private static void rewriteInterval(List<Token> tokens, int start) {
        int end = findValueEnd(tokens, start);
        boolean hasUnit = end > start && UNIT.matcher(tokens.get(end).image).matches();
        if (!hasUnit && Keywords.getKind(tokens, start) != QUOTED_STRING) {
            return;
        }
        Token keyword = tokens.get(start - 1);
        if (hasUnit) {
            tokens.set(end, quoteWord(tokens.get(end)));
            tokens.add(end, TokenAdapter.copyToken(keyword, COMMA));
            end += 2;
        }
        tokens.add(end, TokenAdapter.copyToken(keyword, RPAREN));
        tokens.add(start, TokenAdapter.copyToken(keyword, LPAREN));
    }

    /** Returns the index after a literal or a parenthesized expression, or {@code start} if there is neither. */
    private static int findValueEnd(List<Token> tokens, int start) {
        int kind = Keywords.getKind(tokens, start);
        if (kind != LPAREN) {
            return kind == QUOTED_STRING || kind == UNSIGNED_INTEGER_LITERAL || kind == APPROX_NUMERIC_LITERAL
                    ? start + 1
                    : start;
        }
        int depth = 0;
        for (int index = start; index < tokens.size(); index++) {
            depth += tokens.get(index).kind == LPAREN ? 1 : tokens.get(index).kind == RPAREN ? -1 : 0;
            QueryLimits.NESTING.check(depth);
            if (depth == 0) {
                return index + 1;
            }
        }
        return start;
    }

    private static Token quoteWord(Token word) {
        if (!Keywords.isWord(word) && word.kind != IDENTIFIER) {
            return word;
        }
        Token text = TokenAdapter.copyToken(word, QUOTED_STRING);
        text.image = "'" + word.image + "'";
        return text;
    }
}

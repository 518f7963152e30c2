package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CROSS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DISTINCT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FETCH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FROM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GROUP;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.HAVING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.JOIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NATURAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROW;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROWS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.USING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VALUES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WHERE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITHIN;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.parser.impl.Token;

/** Adds the tokens that Calcite's grammar needs in some forms of standard SQL. */
final class ClauseCompletion {
    /** The state inside one pair of parentheses. */
    private static final class Level {
        /** The output indexes of the right operands of the joins that still need a condition. */
        private final Deque<Integer> openJoins = new ArrayDeque<>();

        private int lastJoinIndex;
        private boolean needsCondition = true;
        private boolean needsFrom;
    }

    private ClauseCompletion() {}

    /**
     * Gives {@code SELECT ... WHERE} a FROM clause with one row, and parenthesizes the inner join of
     * {@code a JOIN b JOIN c ON x ON y}.
     */
    static List<Token> completeClauses(List<Token> tokens) {
        List<Token> output = new ArrayList<>(tokens.size());
        Deque<Level> enclosing = new ArrayDeque<>();
        Level level = new Level();
        for (Token token : tokens) {
            switch (token.kind) {
                case LPAREN -> {
                    enclosing.push(level);
                    level = new Level();
                }
                case RPAREN -> level = enclosing.isEmpty() ? level : enclosing.pop();
                case SELECT -> level.needsFrom = true;
                case FROM -> level.needsFrom &= output.getLast().kind == DISTINCT;
                case WHERE, GROUP, HAVING -> {
                    if (level.needsFrom && output.getLast().kind != WITHIN) {
                        level.needsFrom = false;
                        Stream.of(FROM, LPAREN, VALUES, NULL, RPAREN)
                                .forEach(kind -> output.add(TokenAdapter.copyToken(token, kind)));
                    }
                }
                case CROSS, NATURAL -> level.needsCondition = false;
                case ROW, ROWS -> {
                    // Without a count, FETCH FIRST ROW ONLY takes one row. See QueryText.getNumber.
                    if (output.size() >= 2 && output.get(output.size() - 2).kind == FETCH) {
                        Token count = TokenAdapter.copyToken(token, UNSIGNED_INTEGER_LITERAL);
                        count.image = "0";
                        output.add(count);
                    }
                }
                case JOIN -> {
                    level.lastJoinIndex = output.size() + 1;
                    if (level.needsCondition) {
                        level.openJoins.push(level.lastJoinIndex);
                    }
                    level.needsCondition = true;
                }
                case ON, USING -> {
                    Integer start = level.openJoins.poll();
                    if (start != null && start != level.lastJoinIndex) {
                        output.add(start, TokenAdapter.copyToken(output.get(start), LPAREN));
                        output.add(TokenAdapter.copyToken(token, RPAREN));
                    }
                }
                default -> {}
            }
            output.add(token);
        }
        return output;
    }
}

package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AND;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BETWEEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CASE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ELSE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FOR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FROM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.HAVING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUALIFY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.THEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VALUES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WHEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WHERE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.calcite.sql.parser.impl.Token;

/**
 * Parenthesizes runs of operands in long AND and OR chains, which changes no meaning. Calcite's time for one flat
 * expression is quadratic in its operators, and cubic with LIKE or BETWEEN.
 */
final class ConnectiveGrouping {
    private static final int OPERANDS_PER_GROUP = 16;

    /** The connectives of one kind that were seen in the current expression. */
    private static final class Chain {
        private int count;
        private int groupStart;
    }

    /** The state inside one pair of parentheses or one CASE. */
    private static final class Level {
        private final Chain conjunction = new Chain();
        private final Chain disjunction = new Chain();
        private int openBetweenCount;
    }

    private ConnectiveGrouping() {}

    static List<Token> groupOperands(List<Token> tokens) {
        List<Token> output = new ArrayList<>(tokens.size());
        Deque<Level> enclosing = new ArrayDeque<>();
        Level level = new Level();
        for (Token token : tokens) {
            switch (token.kind) {
                case LPAREN, CASE -> {
                    enclosing.push(level);
                    level = new Level();
                }
                case RPAREN, END -> level = enclosing.isEmpty() ? level : enclosing.pop();
                case BETWEEN -> level.openBetweenCount++;
                case AND -> {
                    if (level.openBetweenCount > 0) {
                        level.openBetweenCount--;
                    } else {
                        addConnective(level.conjunction, token, output);
                    }
                }
                case OR -> {
                    level.conjunction.count = 0;
                    addConnective(level.disjunction, token, output);
                }
                default -> {
                    if (startsExpression(token.kind)) {
                        level.conjunction.count = 0;
                        level.disjunction.count = 0;
                    }
                }
            }
            output.add(token);
        }
        return output;
    }

    /** Returns true for the kinds of token that separate two expressions inside one pair of parentheses. */
    static boolean startsExpression(int kind) {
        return switch (kind) {
            case COMMA, SELECT, FROM, ON, WHERE, BY, HAVING, QUALIFY, VALUES, WHEN, THEN, ELSE, FOR -> true;
            default -> false;
        };
    }

    private static void addConnective(Chain chain, Token connective, List<Token> output) {
        if (chain.count % OPERANDS_PER_GROUP == 0) {
            if (chain.count > 0) {
                output.add(chain.groupStart, TokenAdapter.copyToken(output.get(chain.groupStart), LPAREN));
                output.add(TokenAdapter.copyToken(connective, RPAREN));
            }
            chain.groupStart = output.size() + 1;
        }
        chain.count++;
    }
}

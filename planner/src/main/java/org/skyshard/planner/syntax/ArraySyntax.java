package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ARRAY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GROUP;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LBRACKET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ORDER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RBRACKET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITHIN;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.calcite.sql.parser.impl.Token;

/**
 * Rewrites array syntax so that only parentheses enclose expressions: {@code ARRAY[x]} becomes a call, {@code a[i]} becomes
 * {@code a[(i)]}, {@code REAL[]} becomes {@code REAL ARRAY}, and the ORDER BY of ARRAY_AGG moves to WITHIN GROUP.
 */
public final class ArraySyntax {
    public static final String CONSTRUCTOR_NAME = "ARRAY_VALUE";

    /** The image of the keyword ARRAY in a type. */
    static final String TYPE_SUFFIX = "[";

    private ArraySyntax() {}

    private enum Group {
        PARENTHESES,
        AGGREGATE,
        CONSTRUCTOR,
        SUBSCRIPT
    }

    static List<Token> rewriteTokens(List<Token> tokens) {
        List<Token> output = new ArrayList<>(tokens.size());
        Deque<Group> groups = new ArrayDeque<>();
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            Token previous = tokens.get(Math.max(0, index - 1));
            if (token.kind == LBRACKET && previous.kind == ARRAY) {
                previous.kind = IDENTIFIER;
                previous.image = CONSTRUCTOR_NAME;
                groups.push(Group.CONSTRUCTOR);
                addTokens(output, token, LPAREN);
            } else if (token.kind == LBRACKET && Keywords.getKind(tokens, index + 1) == RBRACKET) {
                addTokens(output, token, ARRAY);
                index++;
            } else if (token.kind == LBRACKET) {
                groups.push(Group.SUBSCRIPT);
                addTokens(output, token, LBRACKET, LPAREN);
            } else if (token.kind == RBRACKET || token.kind == RPAREN) {
                Group group = groups.poll();
                if ((token.kind == RBRACKET) != (group == Group.CONSTRUCTOR || group == Group.SUBSCRIPT)) {
                    throw SqlErrors.create(token.beginColumn, SqlErrors.describeUnexpected(token));
                }
                addTokens(output, token, RPAREN);
                if (group == Group.SUBSCRIPT) {
                    output.add(token);
                }
            } else {
                if (token.kind == LPAREN) {
                    groups.push(previous.image.equalsIgnoreCase("ARRAY_AGG") ? Group.AGGREGATE : Group.PARENTHESES);
                } else if (token.kind == ORDER && groups.peek() == Group.AGGREGATE) {
                    addTokens(output, token, RPAREN, WITHIN, GROUP, LPAREN);
                }
                output.add(token);
            }
        }
        return output;
    }

    private static void addTokens(List<Token> output, Token source, int... kinds) {
        for (int kind : kinds) {
            output.add(TokenAdapter.copyToken(source, kind));
        }
    }
}

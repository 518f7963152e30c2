package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AMPERSAND;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.APPROX_NUMERIC_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ARRAY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CARET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CASE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CAST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COLON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CONCAT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DATE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FALSE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FILTER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FIRST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IGNORE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LAST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LBRACKET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LEFTSHIFT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.MINUS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OVER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PERCENT_REMAINDER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PLUS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PRECISION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_STRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RBRACKET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RESPECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SLASH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.STAR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SUBSTRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TIMESTAMP;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TRIM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TRUE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VARYING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITHIN;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.parser.impl.Token;

/**
 * Rewrites {@code value::type} as CAST and shifts as calls, and parenthesizes the arithmetic operands of the concatenation
 * and bitwise operators. Calcite binds those more tightly than addition, which would read {@code flags & 1 + 2} as
 * {@code (flags & 1) + 2}.
 */
final class OperandGrouping {
    private final List<Token> tokens;
    /** For each LPAREN and CASE, the index after its RPAREN or END. */
    private final int[] groupEnds;

    private final Map<Integer, Deque<Token>> prefixes = new HashMap<>();
    private final Map<Integer, List<Token>> suffixes = new HashMap<>();
    /** The tokens that belong to an expression that was already scanned, outside of its nested groups. */
    private final BitSet scanned = new BitSet();

    private final BitSet removed = new BitSet();

    private OperandGrouping(List<Token> tokens) {
        this.tokens = tokens;
        groupEnds = new int[tokens.size()];
        Deque<Integer> openGroups = new ArrayDeque<>();
        for (int index = 0; index < tokens.size(); index++) {
            groupEnds[index] = tokens.size() - 1;
            if (getKind(index) == LPAREN || getKind(index) == CASE) {
                openGroups.push(index);
            } else if ((getKind(index) == RPAREN || getKind(index) == END) && !openGroups.isEmpty()) {
                groupEnds[openGroups.pop()] = index + 1;
            }
        }
    }

    static List<Token> groupOperands(List<Token> tokens) {
        OperandGrouping grouping = new OperandGrouping(tokens);
        List<Token> output = new ArrayList<>(tokens.size());
        for (int index = 0; index < tokens.size(); index++) {
            if (!grouping.scanned.get(index) && grouping.startsOperand(index)) {
                grouping.scanExpression(index);
            }
            output.addAll(grouping.prefixes.getOrDefault(index, new ArrayDeque<>(0)));
            if (!grouping.removed.get(index)) {
                output.add(tokens.get(index));
            }
            output.addAll(grouping.suffixes.getOrDefault(index, List.of()));
        }
        return output;
    }

    private void scanExpression(int start) {
        int end = scanArithmetic(start);
        for (int shiftCount = 1; getKind(end) == LEFTSHIFT && startsOperand(end + 1); shiftCount++) {
            QueryLimits.NESTING.check(shiftCount);
            Token operator = tokens.get(end);
            Token function = TokenAdapter.copyToken(operator, IDENTIFIER);
            function.image = operator.image.equals("<<") ? "SHIFT_LEFT" : "SHIFT_RIGHT";
            operator.kind = COMMA;
            end = scanArithmetic(end + 1);
            enclose(start, end).addFirst(function);
        }
    }

    /** Returns the index after the operands and arithmetic operators that begin at {@code start}. */
    private int scanArithmetic(int start) {
        int firstEnd = scanOperand(start);
        int end = firstEnd;
        while (isArithmetic(getKind(end)) && startsOperand(end + 1)) {
            scanned.set(end);
            end = scanOperand(end + 1);
        }
        if (end > firstEnd && (bindsLoosely(getKind(start - 1)) || bindsLoosely(getKind(end)))) {
            enclose(start, end);
        }
        return end;
    }

    /** Returns the index after the signs, the primary expression and the casts that begin at {@code start}. */
    private int scanOperand(int start) {
        int primaryStart = start;
        while (getKind(primaryStart) == PLUS || getKind(primaryStart) == MINUS) {
            scanned.set(primaryStart++);
        }
        int end = scanToken(primaryStart);
        while (continuesPrimary(end)) {
            end = scanToken(end);
        }
        for (int castCount = 1;
                getKind(end) == COLON && getKind(end + 1) == COLON && getKind(end + 2) != EOF;
                castCount++) {
            QueryLimits.NESTING.check(castCount);
            removed.set(end);
            tokens.get(end + 1).kind = AS;
            end = scanToken(end + 2);
            end = getKind(end) == PRECISION || getKind(end) == VARYING ? scanToken(end) : end;
            end = getKind(end) == LPAREN ? scanToken(end) : end;
            end = getKind(end) == ARRAY ? scanToken(end) : end;
            enclose(primaryStart, end).addFirst(TokenAdapter.copyToken(tokens.get(primaryStart), CAST));
        }
        return end;
    }

    private int scanToken(int index) {
        scanned.set(index);
        return getKind(index) == LPAREN || getKind(index) == CASE
                ? groupEnds[index]
                : Math.min(index + 1, tokens.size() - 1);
    }

    /** Parenthesizes the tokens {@code [start, end)}, and returns the tokens inserted before them. */
    private Deque<Token> enclose(int start, int end) {
        suffixes.computeIfAbsent(end - 1, _ -> new ArrayList<>())
                .add(TokenAdapter.copyToken(tokens.get(end - 1), RPAREN));
        Deque<Token> prefix = prefixes.computeIfAbsent(start, _ -> new ArrayDeque<>());
        prefix.addFirst(TokenAdapter.copyToken(tokens.get(start), LPAREN));
        return prefix;
    }

    private boolean startsOperand(int index) {
        return switch (getKind(index)) {
            case IDENTIFIER,
                    QUOTED_IDENTIFIER,
                    UNSIGNED_INTEGER_LITERAL,
                    APPROX_NUMERIC_LITERAL,
                    QUOTED_STRING,
                    NULL,
                    TRUE,
                    FALSE,
                    LPAREN,
                    CASE,
                    CAST,
                    SUBSTRING,
                    TRIM,
                    TIMESTAMP,
                    DATE,
                    PLUS,
                    MINUS,
                    FIRST,
                    LAST -> true;
            default -> false;
        };
    }

    private boolean continuesPrimary(int index) {
        int previous = getKind(index - 1);
        return switch (getKind(index)) {
            case EOF -> false;
            case DOT, LBRACKET, RBRACKET, OVER, FILTER, WITHIN, IGNORE, RESPECT -> true;
            case LPAREN -> previous != RPAREN && previous != END;
            case QUOTED_STRING -> previous == TIMESTAMP || previous == DATE;
            default ->
                previous == DOT || previous == OVER || previous == WITHIN || previous == IGNORE || previous == RESPECT;
        };
    }

    private static boolean isArithmetic(int kind) {
        return kind == PLUS || kind == MINUS || kind == STAR || kind == SLASH || kind == PERCENT_REMAINDER;
    }

    private static boolean bindsLoosely(int kind) {
        return kind == CONCAT || kind == AMPERSAND || kind == CARET;
    }

    private int getKind(int index) {
        return Keywords.getKind(tokens, index);
    }
}

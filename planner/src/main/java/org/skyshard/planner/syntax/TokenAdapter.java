package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ALL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AND;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BETWEEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CARET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CASE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMENT_END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CONCAT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DISTINCT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXCEPT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FETCH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GROUPS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.HINT_BEG;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IGNORE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ILIKE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INTERSECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LIKE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LIMIT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.MINUS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULLS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NUMERIC;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OFFSET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ORDER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PLUS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.POSITION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RESPECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROWS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SLASH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.STAR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VERTICAL_BAR;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.impl.Token;

/** Rewrites the tokens of an ADQL query into tokens that Calcite's unmodified grammar accepts, keeping positions. */
final class TokenAdapter {
    /** The name of the hint for a TOP whose query is closed by a parenthesis before any ORDER BY or limit. */
    static final String PARENTHESIZED_TOP = "PARENTHESIZED_TOP";

    private final List<Token> input;
    private final List<Token> output = new ArrayList<>();
    private final Set<SqlParserPos> groupsFrames = new HashSet<>();
    private final Deque<Integer> owners = new ArrayDeque<>();
    private int caseDepth;
    private int operatorCount;

    TokenAdapter(List<Token> input) {
        this.input = TimeSyntax.rewriteTokens(ArraySyntax.rewriteTokens(input));
    }

    List<Token> adaptTokens() {
        int index = 0;
        while (index < input.size()) {
            index += adaptToken(index);
        }
        ForeignSyntax.checkComparisons(output);
        return ConnectiveGrouping.groupOperands(
                ClauseCompletion.completeClauses(OperandGrouping.groupOperands(PartitionKeys.wrapSubqueries(output))));
    }

    Set<SqlParserPos> getGroupsFrames() {
        return groupsFrames;
    }

    /** Returns the number of tokens consumed. */
    private int adaptToken(int index) {
        if (SampleSyntax.startsClause(input, index)) {
            return SampleSyntax.rewriteClause(input, index, output);
        }
        Token token = input.get(index);
        if (Keywords.isWord(token) && !Keywords.isKeyword(input, index, getOwner())) {
            token.kind = IDENTIFIER;
        }
        output.add(token);
        switch (token.kind) {
            case SELECT -> {
                return 1 + adaptTop(index + 1);
            }
            case LPAREN -> {
                owners.push(Keywords.getKind(input, index - 1));
                if (owners.getFirst() == POSITION) {
                    // As an ordinary function, POSITION accepts any expression before IN.
                    input.get(index - 1).kind = IDENTIFIER;
                }
            }
            case IN -> token.kind = getOwner() == POSITION ? COMMA : IN;
            case AS -> {
                return 1 + countMaterializationTokens(index + 1);
            }
            // The grammar has no bitwise OR, so it borrows the token of XOR, which other systems read as a power.
            case VERTICAL_BAR -> token.kind = CARET;
            case CARET ->
                throw SqlErrors.create(token.beginColumn, "the operator ^ is not supported; use POWER or BIT_XOR");
            // Without a precision, NUMERIC is no DECIMAL here, so the binder must see its name.
            case NUMERIC -> token.kind = Keywords.getKind(input, index + 1) == LPAREN ? NUMERIC : IDENTIFIER;
            case RPAREN -> owners.poll();
            case IDENTIFIER -> ForeignSyntax.checkIdentifier(input, index);
            case IGNORE, RESPECT -> {
                // The grammar expects the null treatment after the argument list.
                if (Keywords.getKind(input, index + 1) == NULLS && Keywords.getKind(input, index + 2) == RPAREN) {
                    output.add(output.size() - 1, input.get(index + 2));
                    output.add(input.get(index + 1));
                    owners.poll();
                    return 3;
                }
            }
            case CASE -> caseDepth++;
            case END -> caseDepth--;
            case AND, OR, PLUS, MINUS, STAR, SLASH, CONCAT, NOT, LIKE, ILIKE, BETWEEN, UNION, INTERSECT, EXCEPT -> {
                int previous = Keywords.getKind(input, index - 1);
                boolean isSignInList = previous == COMMA || previous == LPAREN;
                QueryLimits.OPERATORS.check(isSignInList ? operatorCount : ++operatorCount);
            }
            case GROUPS -> {
                token.kind = ROWS;
                groupsFrames.add(new SqlParserPos(token.beginLine, token.beginColumn, token.endLine, token.endColumn));
            }
            default -> {}
        }
        QueryLimits.NESTING.check(owners.size() + caseDepth);
        return 1;
    }

    private int getOwner() {
        return owners.isEmpty() ? EOF : owners.getFirst();
    }

    /** Counts the tokens of {@code [NOT] MATERIALIZED} before a WITH query, a hint that changes no result. */
    private int countMaterializationTokens(int index) {
        int count = Keywords.getKind(input, index) == NOT ? 2 : 1;
        return Keywords.getKind(input, index + count) == LPAREN
                        && Keywords.getKind(input, index + count + 1) != IDENTIFIER
                        && input.get(index + count - 1).image.equalsIgnoreCase("MATERIALIZED")
                ? count
                : 0;
    }

    /** Turns {@code [DISTINCT] TOP n} into a hint followed by the quantifier; returns the number of tokens consumed. */
    private int adaptTop(int index) {
        int kind = Keywords.getKind(input, index);
        int topIndex = kind == DISTINCT || kind == ALL ? index + 1 : index;
        if (Keywords.getKind(input, topIndex + 1) != UNSIGNED_INTEGER_LITERAL
                || !input.get(topIndex).image.equalsIgnoreCase("TOP")) {
            return 0;
        }
        Token top = input.get(topIndex);
        if (Keywords.getKind(input, index - 2) == LPAREN && closesWithoutSuffix(topIndex)) {
            top.image = PARENTHESIZED_TOP;
        }
        output.addAll(List.of(
                copyToken(top, HINT_BEG),
                top,
                copyToken(top, LPAREN),
                input.get(topIndex + 1),
                copyToken(top, RPAREN),
                copyToken(top, COMMENT_END)));
        output.addAll(input.subList(index, topIndex));
        return topIndex - index + 2;
    }

    private boolean closesWithoutSuffix(int start) {
        int depth = 0;
        for (int index = start; index < input.size() && depth >= 0; index++) {
            int kind = input.get(index).kind;
            if (depth == 0 && (kind == ORDER || kind == LIMIT || kind == OFFSET || kind == FETCH)) {
                return false;
            }
            depth += kind == LPAREN ? 1 : kind == RPAREN ? -1 : 0;
        }
        return true;
    }

    static Token copyToken(Token source, int kind) {
        Token token = new Token();
        token.kind = kind;
        token.image = source.image;
        token.beginLine = source.beginLine;
        token.beginColumn = source.beginColumn;
        token.endLine = source.endLine;
        token.endColumn = source.endColumn;
        return token;
    }
}

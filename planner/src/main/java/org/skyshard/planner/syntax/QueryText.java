package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.APPROX_NUMERIC_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DECIMAL_NUMERIC_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DQID;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EQ;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LEFTSHIFT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_STRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SEMICOLON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.parser.impl.SqlParserImplTokenManager;
import org.apache.calcite.sql.parser.impl.Token;
import org.apache.calcite.sql.parser.impl.TokenMgrError;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DecimalText;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The tokens of one statement. Its syntax tree is built from a template in which each number is replaced by its token
 * number (from 1), as is each position, so that statements that differ only in numbers and spacing share one tree.
 */
public final class QueryText {
    private static final int MAXIMUM_NUMBER_LENGTH = 1_000;
    private static final CharMatcher PLAIN_CHARACTER =
            CharMatcher.inRange(' ', '~').and(CharMatcher.noneOf("'\\"));

    /** The most tokens whose planning fits into about half of this process's heap. */
    public static final long MAXIMUM_TOKEN_COUNT = Runtime.getRuntime().maxMemory() / 512;

    /** Ends with EOF; has no comments or trailing semicolons. */
    private final List<Token> tokens = new ArrayList<>();

    private final BitSet readTokenNumbers = new BitSet();

    public QueryText(String sql) {
        QueryLimits.LENGTH.check(sql.length());
        // The lexer needs a line end after "--".
        SlashDetector characters = new SlashDetector(sql + "\n");
        try {
            readTokens(new SqlParserImplTokenManager(characters, DQID));
        } catch (TokenMgrError _) {
            throw SqlErrors.createAt(
                    characters.getBeginLine(), characters.getBeginColumn(), "syntax error: invalid character");
        }
        characters.checkSyntax();
    }

    /** Returns the value of a numeric literal of the syntax tree. */
    public BigDecimal getNumber(SqlNumericLiteral literal) {
        return getNumber(getTokenNumber(literal));
    }

    public static int getTokenNumber(SqlNumericLiteral literal) {
        return literal.getValueAs(BigDecimal.class).intValue();
    }

    /** Returns true if {@code image} is a quoted string that is valid and means itself, whatever its characters are. */
    public static boolean isPlainString(String image) {
        return image.startsWith("'") && PLAIN_CHARACTER.matchesAllOf(unquoteString(image));
    }

    public static String unquoteString(String plainImage) {
        return plainImage.substring(1, plainImage.length() - 1);
    }

    /** Returns the token number of a plain string that follows "=" or is in an IN list of strings, as a text ID is, and otherwise 0. */
    public int findKeyTokenNumber(SqlLiteral string) {
        int tokenNumber = string.getParserPosition().getColumnNum();
        String image = getToken(tokenNumber).image;
        int previousNumber = tokenNumber - 1;
        while (getToken(previousNumber).kind == COMMA && getToken(previousNumber - 1).kind == QUOTED_STRING) {
            previousNumber -= 2;
        }
        boolean isKey = getToken(tokenNumber - 1).kind == EQ
                || (getToken(previousNumber).kind == LPAREN && getToken(previousNumber - 1).kind == IN);
        return isKey && isPlainString(image) && unquoteString(image).equals(string.getValueAs(String.class))
                ? tokenNumber
                : 0;
    }

    /** Returns the text of each number and plain string by its token number. */
    public SortedMap<Integer, String> getLiteralImages() {
        SortedMap<Integer, String> images = new TreeMap<>();
        for (int number = 1; number <= tokens.size(); number++) {
            if (isNumber(getToken(number)) || isPlainString(getToken(number).image)) {
                images.put(number, getToken(number).image);
            }
        }
        return images;
    }

    /** Returns whether planning has depended on a number's text other than through {@link #peekNumber}. */
    public boolean wasRead(int tokenNumber) {
        return readTokenNumbers.get(tokenNumber);
    }

    /** Returns the number that a token number stands for, negated if that is negative. Token 0 is an implicit 1. */
    public BigDecimal getNumber(int tokenNumber) {
        readTokenNumbers.set(Math.abs(tokenNumber));
        return peekNumber(tokenNumber);
    }

    /** As {@link #getNumber(int)}, for a caller that itself records how a plan depends on the number. */
    public BigDecimal peekNumber(int tokenNumber) {
        if (tokenNumber == 0) {
            return BigDecimal.ONE;
        }
        String image = tokens.get(Math.abs(tokenNumber) - 1).image;
        try {
            BigDecimal number = DecimalText.parseDecimal(image);
            return tokenNumber < 0 ? number.negate() : number;
        } catch (NumberFormatException _) {
            throw SqlErrors.create(Math.abs(tokenNumber), "the exponent of " + image + " is out of range");
        }
    }

    public SkyshardException locateError(SqlErrors.TokenException error) {
        Token token = getToken(error.getTokenNumber());
        return SqlErrors.createAt(
                Math.max(1, token.beginLine), Math.max(1, token.beginColumn), String.valueOf(error.getMessage()));
    }

    /** Replaces the first {@code tokenCount} tokens by those of {@code sql}. */
    void replacePrefix(int tokenCount, String sql) {
        List<Token> replacement = new QueryText(sql).tokens;
        tokens.subList(0, tokenCount).clear();
        tokens.addAll(0, replacement.subList(0, replacement.size() - 1));
    }

    Token getToken(int tokenNumber) {
        return tokens.get(Math.clamp(tokenNumber, 1, tokens.size()) - 1);
    }

    /** Returns a string that is equal for two texts only if their templates are. */
    String createTemplateKey() {
        StringBuilder key = new StringBuilder(tokens.size() * 8);
        for (Token token : tokens) {
            key.append((char) token.kind);
            if (!isNumber(token)) {
                key.append(token.image.length()).append(':').append(token.image);
            }
        }
        return key.toString();
    }

    List<Token> createTemplate() {
        List<Token> template = new ArrayList<>(tokens.size());
        for (Token source : tokens) {
            Token token = TokenAdapter.copyToken(source, source.kind);
            token.beginLine = 1;
            token.endLine = 1;
            token.beginColumn = template.size() + 1;
            token.endColumn = token.beginColumn;
            if (isNumber(token)) {
                token.image = token.beginColumn + (token.kind == APPROX_NUMERIC_LITERAL ? "E0" : "");
            }
            template.add(token);
        }
        return template;
    }

    private void readTokens(SqlParserImplTokenManager lexer) {
        Token token = lexer.getNextToken();
        for (; token.kind != EOF; token = lexer.getNextToken()) {
            addToken(token);
        }
        while (!tokens.isEmpty() && tokens.getLast().kind == SEMICOLON) {
            tokens.removeLast();
        }
        token.image = "";
        tokens.add(token);
    }

    private void addToken(Token token) {
        if (tokens.size() >= MAXIMUM_TOKEN_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the query exceeds the limit of " + MAXIMUM_TOKEN_COUNT
                            + " tokens, which the coordinator's heap sets; upload long lists as a table");
        }
        if (token.kind == DECIMAL_NUMERIC_LITERAL) {
            token.kind = APPROX_NUMERIC_LITERAL;
        }
        if (isNumber(token) && token.image.length() > MAXIMUM_NUMBER_LENGTH) {
            throw SqlErrors.createAt(
                    token.beginLine, token.beginColumn, "a number has more than " + MAXIMUM_NUMBER_LENGTH + " digits");
        }
        Token previous = tokens.isEmpty() ? token : tokens.getLast();
        if (token != previous
                && token.kind == QUOTED_STRING
                && previous.kind == QUOTED_STRING
                && token.beginLine == previous.endLine) {
            throw SqlErrors.createAt(
                    token.beginLine,
                    token.beginColumn,
                    "syntax error: two strings on one line need a comma or || between them");
        }
        boolean isAdjacent = token.beginLine == previous.endLine && token.beginColumn == previous.endColumn + 1;
        if (isAdjacent && previous.kind == GT && token.kind == GT) {
            // The lexer has no right shift, so the image distinguishes the two shifts.
            previous.kind = LEFTSHIFT;
            previous.image = ">>";
        } else if (token.kind != IDENTIFIER || !isAdjacent || !isNumber(previous)) {
            tokens.add(token);
        } else if (previous.image.equals("0") && token.image.matches("[xX]\\p{XDigit}{1,31}")) {
            previous.image = new BigInteger(token.image.substring(1), 16).toString();
        } else {
            // The grammar would read the rest of a malformed number as an alias.
            throw SqlErrors.createAt(token.beginLine, token.beginColumn, SqlErrors.describeUnexpected(token));
        }
    }

    private static boolean isNumber(Token token) {
        return token.kind == UNSIGNED_INTEGER_LITERAL || token.kind == APPROX_NUMERIC_LITERAL;
    }

    /** Returns a string that is equal for two subqueries only if their tokens are, apart from the letter case of words that are not among the lower-case {@code caseSensitiveNames}. */
    public String createSubqueryKey(SqlNode subquery, Set<String> caseSensitiveNames) {
        IntSummaryStatistics positions = new IntSummaryStatistics();
        collectPositions(subquery, positions);
        // The positions may include enclosing parentheses, and may omit trailing tokens.
        int first = positions.getMin();
        int last = positions.getMax();
        while (getToken(first).kind == LPAREN) {
            first++;
        }
        while (getToken(last).kind == RPAREN) {
            last--;
        }
        StringBuilder key = new StringBuilder();
        int depth = 0;
        for (int number = first; number < tokens.size() && (depth >= 0 || number <= last); number++) {
            Token token = getToken(number);
            readTokenNumbers.set(number);
            depth += token.kind == LPAREN ? 1 : token.kind == RPAREN ? -1 : 0;
            String lowerCase = token.image.toLowerCase(Locale.ROOT);
            boolean ignoresCase =
                    (Keywords.isWord(token) || token.kind == IDENTIFIER) && !caseSensitiveNames.contains(lowerCase);
            key.append(token.image.length()).append(':').append(ignoresCase ? lowerCase : token.image);
        }
        return key.toString();
    }

    private static void collectPositions(@Nullable SqlNode node, IntSummaryStatistics positions) {
        if (node != null && node.getParserPosition().getColumnNum() > 0) {
            positions.accept(node.getParserPosition().getColumnNum());
        }
        List<SqlNode> children = node instanceof SqlCall call
                ? call.getOperandList()
                : node instanceof SqlNodeList list ? list : List.of();
        children.forEach(child -> collectPositions(child, positions));
    }
}

package org.skyshard.planner.syntax;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.skyshard.common.DecimalText;
import org.skyshard.common.SkyshardException;
import org.skyshard.planner.grammar.SqlLexer;

/**
 * The tokens of one statement. In its syntax tree, each number and each position is a token number (from 1),
 * so that statements that differ only in numbers and spacing share one tree.
 */
public final class QueryText {

    private static final CharMatcher PLAIN_CHARACTER =
            CharMatcher.inRange(' ', '~').and(CharMatcher.noneOf("'\\"));

    /** The most tokens whose planning fits into about half of this process's heap. */
    public static final long MAXIMUM_TOKEN_COUNT = Runtime.getRuntime().maxMemory() / 512;

    /** Ends with EOF; has no comments or trailing semicolons. */
    private final List<Token> tokens;

    private final String sql;

    private final BitSet readTokenNumbers = new BitSet();

    public QueryText(String sql) {
        QueryLimits.LENGTH.check(sql.length());
        this.sql = sql;
        tokens = Tokenizer.readTokens(sql);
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
        String image = getToken(tokenNumber).getText();
        int previousNumber = tokenNumber - 1;
        while (getToken(previousNumber).getType() == SqlLexer.COMMA
                && getToken(previousNumber - 1).getType() == SqlLexer.STRING) {
            previousNumber -= 2;
        }
        boolean isKey = getToken(tokenNumber - 1).getType() == SqlLexer.EQUAL
                || (getToken(previousNumber).getType() == SqlLexer.LEFT_PARENTHESIS
                        && getToken(previousNumber - 1).getType() == SqlLexer.IN);
        return isKey && isPlainString(image) && unquoteString(image).equals(string.getValueAs(String.class))
                ? tokenNumber
                : 0;
    }

    /** Returns the text of each number and plain string by its token number. */
    public SortedMap<Integer, String> getLiteralImages() {
        SortedMap<Integer, String> images = new TreeMap<>();
        for (int number = 1; number <= tokens.size(); number++) {
            if (Tokenizer.isNumber(getToken(number))
                    || isPlainString(getToken(number).getText())) {
                images.put(number, getToken(number).getText());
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
        String image = tokens.get(Math.abs(tokenNumber) - 1).getText();
        try {
            BigDecimal number = DecimalText.parseDecimal(image);
            return tokenNumber < 0 ? number.negate() : number;
        } catch (NumberFormatException _) {
            throw SqlErrors.create(Math.abs(tokenNumber), "the exponent of " + image + " is out of range");
        }
    }

    public SkyshardException locateError(SqlErrors.TokenException error) {
        return SqlErrors.createAt(sql, getToken(error.getTokenNumber()), String.valueOf(error.getMessage()));
    }

    /** Returns true if {@code schemaName} qualifies a name, and is not also a name by itself, as a table alias would be. */
    public boolean namesSchema(String schemaName) {
        boolean qualifiesName = false;
        for (int index = 0; index < tokens.size(); index++) {
            String image = tokens.get(index).getText();
            if (image.equalsIgnoreCase(schemaName) || image.equalsIgnoreCase('"' + schemaName + '"')) {
                if (tokens.get(index + 1).getType() != SqlLexer.PERIOD) {
                    return false;
                }
                qualifiesName = true;
            }
        }
        return qualifiesName;
    }

    List<Token> getTokens() {
        return tokens;
    }

    Token getToken(int tokenNumber) {
        return tokens.get(Math.clamp(tokenNumber, 1, tokens.size()) - 1);
    }

    /** Returns a string that is equal for two texts only if their templates are. */
    String createTemplateKey() {
        StringBuilder key = new StringBuilder(tokens.size() * 8);
        for (Token token : tokens) {
            key.append((char) token.getType());
            if (!Tokenizer.isNumber(token)) {
                key.append(token.getText().length()).append(':').append(token.getText());
            }
        }
        return key.toString();
    }

    /** Returns a string that is equal for two subqueries only if their tokens are, apart from the letter case of words that are not among the lower-case {@code caseSensitiveNames}. */
    public String createSubqueryKey(SqlNode subquery, Set<String> caseSensitiveNames) {
        SqlParserPos position = subquery.getParserPosition();
        StringBuilder key = new StringBuilder();
        for (int number = position.getColumnNum(); number <= position.getEndColumnNum(); number++) {
            Token token = getToken(number);
            readTokenNumbers.set(number);
            String lowerCase = token.getText().toLowerCase(Locale.ROOT);
            boolean ignoresCase = Tokenizer.isWord(token) && !caseSensitiveNames.contains(lowerCase);
            key.append(token.getText().length()).append(':').append(ignoresCase ? lowerCase : token.getText());
        }
        return key.toString();
    }
}

package org.skyshard.planner.syntax;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.skyshard.common.DecimalText;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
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

    /** Those of the statement, without comments or trailing semicolons, and EOF; then those of the functions that it calls. */
    private final List<Token> tokens;

    private final String sql;

    /** The call that each appended definition expands, by the number of the definition's first token. */
    private final NavigableMap<Integer, Expansion> expansions = new TreeMap<>();

    private record Expansion(String functionName, int callTokenNumber) {}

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
        int tokenNumber = error.getTokenNumber();
        StringBuilder message = new StringBuilder(String.valueOf(error.getMessage()));
        for (var entry = expansions.floorEntry(tokenNumber);
                entry != null;
                entry = expansions.floorEntry(tokenNumber)) {
            message.append(" (in ").append(entry.getValue().functionName()).append(')');
            tokenNumber = entry.getValue().callTokenNumber();
        }
        return SqlErrors.createAt(sql, getToken(tokenNumber), message.toString());
    }

    /** Returns true if the statement has {@code mydb.NAME(} or {@code user_OWNER.NAME(}. */
    public boolean namesUserFunction() {
        for (int index = 3; index < tokens.size(); index++) {
            if (tokens.get(index).getType() == SqlLexer.LEFT_PARENTHESIS
                    && tokens.get(index - 2).getType() == SqlLexer.PERIOD
                    && isPersonalSchema(tokens.get(index - 3))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isPersonalSchema(Token token) {
        return SchemaNames.findPersonalSchema(CharMatcher.is('"').trimFrom(token.getText())) != null;
    }

    /** Takes over and renumbers the tokens of a function's {@code definition}. An error in them is reported at {@code call}. */
    void appendDefinition(QueryText definition, String functionName, SqlNode call) {
        expansions.put(
                tokens.size() + 1,
                new Expansion(functionName, call.getParserPosition().getColumnNum()));
        for (Token token : definition.tokens) {
            ((CommonToken) token).setTokenIndex(tokens.size());
            tokens.add(token);
        }
    }

    String getSql() {
        return sql;
    }

    private static boolean isName(Token token, String name) {
        return token.getText().equalsIgnoreCase(name) || token.getText().equalsIgnoreCase('"' + name + '"');
    }

    /** Returns true if {@code schemaName} qualifies a name, and is not also a name by itself, as a table alias would be. */
    public boolean namesSchema(String schemaName) {
        boolean qualifiesName = false;
        for (int index = 0; index < tokens.size(); index++) {
            if (isName(tokens.get(index), schemaName)) {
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

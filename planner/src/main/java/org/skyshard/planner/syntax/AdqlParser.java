package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMENT_END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DQID;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXPLAIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.HINT_BEG;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SEMICOLON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VALUES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITH;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.impl.ParseException;
import org.apache.calcite.sql.parser.impl.SimpleCharStream;
import org.apache.calcite.sql.parser.impl.SqlParserImpl;
import org.apache.calcite.sql.parser.impl.SqlParserImplTokenManager;
import org.apache.calcite.sql.parser.impl.Token;
import org.apache.calcite.sql.parser.impl.TokenMgrError;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.skyshard.planner.PlannedQuery;

/** Parses ADQL with Calcite's lexer and parser, with a {@link TokenAdapter} between them. */
public final class AdqlParser {
    private AdqlParser() {}

    public static boolean isReservedWord(String upperCaseWord) {
        return Keywords.isReserved(upperCaseWord);
    }

    public static ParsedStatement parse(String sql) {
        QueryLimits.LENGTH.check(sql.length());
        List<Token> tokens = readTokens(sql);
        PlannedQuery.Mode mode = PlannedQuery.Mode.EXECUTE;
        if (tokens.getFirst().kind == EXPLAIN) {
            tokens.removeFirst();
            mode = PlannedQuery.Mode.EXPLAIN;
            if (tokens.getFirst().image.equalsIgnoreCase("ANALYZE")) {
                tokens.removeFirst();
                mode = PlannedQuery.Mode.EXPLAIN_ANALYZE;
            }
        }
        Token first = tokens.getFirst();
        if (first.kind != SELECT && first.kind != WITH && first.kind != VALUES && first.kind != LPAREN) {
            throw SqlErrors.create(
                    Math.max(1, first.beginLine),
                    Math.max(1, first.beginColumn),
                    first.kind == EOF
                            ? "the query is empty"
                            : "syntax error: a query starts with SELECT, WITH, VALUES or EXPLAIN, not " + first.image);
        }
        TokenAdapter adapter = new TokenAdapter(tokens);
        return new ParsedStatement(parseTokens(adapter.adaptTokens()), mode, adapter.getGroupsFrames());
    }

    /** Returns the tokens, ending with EOF, without comments and trailing semicolons. */
    private static List<Token> readTokens(String sql) {
        // The lexer would read a comment that starts with a plus sign as a hint, and needs a line end after "--".
        SimpleCharStream characters = new SimpleCharStream(new StringReader(sql + "\n"), 1, 1, sql.length() + 2);
        SqlParserImplTokenManager lexer = new SqlParserImplTokenManager(characters, DQID);
        List<Token> tokens = new ArrayList<>();
        try {
            Token token = lexer.getNextToken();
            for (boolean inHint = false; token.kind != EOF; token = lexer.getNextToken()) {
                inHint |= token.kind == HINT_BEG;
                if (!inHint) {
                    tokens.add(token);
                }
                inHint &= token.kind != COMMENT_END;
            }
            while (!tokens.isEmpty() && tokens.getLast().kind == SEMICOLON) {
                tokens.removeLast();
            }
            tokens.add(token);
            return tokens;
        } catch (TokenMgrError _) {
            throw SqlErrors.create(
                    characters.getBeginLine(),
                    characters.getBeginColumn(),
                    "syntax error: invalid character or unterminated comment");
        }
    }

    private static SqlNode parseTokens(List<Token> tokens) {
        TokenSource source = new TokenSource(tokens);
        SqlParserImpl parser = new SqlParserImpl(source);
        parser.setQuotedCasing(Casing.UNCHANGED);
        parser.setUnquotedCasing(Casing.UNCHANGED);
        parser.setIdentifierMaxLength(Integer.MAX_VALUE);
        parser.setConformance(SqlConformanceEnum.LENIENT);
        try {
            return parser.SqlStmtEof();
        } catch (CalciteContextException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw SqlErrors.create(e.getPosLine(), e.getPosColumn(), "syntax error: " + cause.getMessage());
        } catch (ParseException | RuntimeException | AssertionError _) {
            // Calcite also reports malformed operator sequences, such as BETWEEN without AND, by unchecked throwables.
            throw SqlErrors.createSyntaxError(source.getLastToken());
        }
    }

    /** Supplies prepared tokens. The last one that the parser requested is where a syntax error was detected. */
    private static final class TokenSource extends SqlParserImplTokenManager {
        private final List<Token> tokens;
        private int index = -1;

        TokenSource(List<Token> tokens) {
            super(null);
            this.tokens = tokens;
        }

        @Override
        public Token getNextToken() {
            return ++index < tokens.size() ? tokens.get(index) : new Token();
        }

        Token getLastToken() {
            return tokens.get(Math.min(index, tokens.size() - 1));
        }
    }
}

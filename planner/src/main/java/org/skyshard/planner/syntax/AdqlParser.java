package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXPLAIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VALUES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITH;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.impl.ParseException;
import org.apache.calcite.sql.parser.impl.SqlParserImpl;
import org.apache.calcite.sql.parser.impl.SqlParserImplTokenManager;
import org.apache.calcite.sql.parser.impl.Token;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.skyshard.planner.api.PlannedQuery;

/**
 * Parses ADQL with Calcite's lexer and parser, with a {@link TokenAdapter} between them, and caches the syntax trees by
 * template.  Thread-safe.
 */
public final class AdqlParser {
    /** The total length of the cached keys. A tree takes about 30 bytes for each character. */
    private static final int CACHE_CHARACTERS = 1 << 20;

    private final Cache<String, ParsedStatement> statements = Caffeine.newBuilder()
            .maximumWeight(CACHE_CHARACTERS)
            .<String, ParsedStatement>weigher((key, _) -> key.length())
            .executor(Runnable::run)
            .build();

    public static boolean isReservedWord(String upperCaseWord) {
        return Keywords.isReserved(upperCaseWord);
    }

    /** Returns a tree that callers must not modify, and whose numbers they read through {@link QueryText#getNumber}. */
    public ParsedStatement parse(QueryText text) {
        String key = text.createTemplateKey();
        ParsedStatement statement = statements.getIfPresent(key);
        if (statement == null) {
            statement = parseTemplate(text);
            statements.put(key, statement);
        }
        return statement;
    }

    private static ParsedStatement parseTemplate(QueryText text) {
        List<Token> tokens = text.createTemplate();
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
                    first.beginColumn,
                    first.kind == EOF
                            ? "the query is empty"
                            : "syntax error: a query starts with SELECT, WITH, VALUES or EXPLAIN, not "
                                    + text.getToken(first.beginColumn).image);
        }
        TokenAdapter adapter = new TokenAdapter(tokens);
        return new ParsedStatement(parseTokens(adapter.adaptTokens(), text), mode, adapter.getGroupsFrames());
    }

    private static SqlNode parseTokens(List<Token> tokens, QueryText text) {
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
            throw SqlErrors.create(e.getPosColumn(), "syntax error: " + cause.getMessage());
        } catch (ParseException | RuntimeException | AssertionError _) {
            // Calcite also reports malformed operator sequences, such as BETWEEN without AND, by unchecked throwables.
            int tokenNumber = source.getLastToken().beginColumn;
            throw SqlErrors.create(tokenNumber, SqlErrors.describeUnexpected(text.getToken(tokenNumber)));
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

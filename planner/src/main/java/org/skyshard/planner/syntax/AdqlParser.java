package org.skyshard.planner.syntax;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser;
import org.skyshard.planner.grammar.SqlParser.ExpressionContext;
import org.skyshard.planner.grammar.SqlParser.QueryContext;
import org.skyshard.planner.grammar.SqlParser.SampleContext;
import org.skyshard.planner.grammar.SqlParser.StatementContext;

/** Parses a statement with the grammar {@code Sql.g4} into Calcite's syntax nodes, and caches the trees by template. Thread-safe. */
public final class AdqlParser {
    /** The total length of the cached keys. A tree takes about 30 bytes for each character. */
    private static final int CACHE_CHARACTERS = 1 << 20;

    /** Only a chain of prefix operators recurses this deeply within the limit on nesting. */
    private static final int MAXIMUM_RECURSION_DEPTH = 1_500;

    private static final Set<String> RESERVED_WORDS =
            SqlParser._ATN.nextTokens(SqlParser._ATN.ruleToStartState[SqlParser.RULE_reservedWord]).toList().stream()
                    .map(SqlParser.VOCABULARY::getSymbolicName)
                    .collect(Collectors.toUnmodifiableSet());

    private final Cache<String, ParsedStatement> statements = Caffeine.newBuilder()
            .maximumWeight(CACHE_CHARACTERS)
            .<String, ParsedStatement>weigher((key, _) -> key.length())
            .executor(Runnable::run)
            .build();

    public static boolean isReservedWord(String upperCaseWord) {
        return RESERVED_WORDS.contains(upperCaseWord);
    }

    /**
     * Returns a tree whose numbers callers read through {@link QueryText#getNumber}. They may modify it only if
     * {@link QueryText#namesUserFunction}.
     */
    public ParsedStatement parse(QueryText text) {
        if (text.namesUserFunction()) {
            return parseStatement(text);
        }
        String key = text.createTemplateKey();
        ParsedStatement statement = statements.getIfPresent(key);
        if (statement == null) {
            statement = parseStatement(text);
            statements.put(key, statement);
        }
        return statement;
    }

    /** As {@link #parse}, without the cache. */
    public static ParsedStatement parseStatement(QueryText text) {
        return StatementBuilder.buildStatement(parseTokens(text), text.getSql());
    }

    static StatementContext parseTokens(QueryText text) {
        checkLimits(text.getTokens());
        SqlParser parser = new SqlParser(new CommonTokenStream(new ListTokenSource(text.getTokens()))) {
            @Override
            public void enterRecursionRule(ParserRuleContext context, int state, int ruleIndex, int precedence) {
                QueryLimits.EXPRESSION_DEPTH.check(
                        _precedenceStack.size() > MAXIMUM_RECURSION_DEPTH ? _precedenceStack.size() : 0);
                super.enterRecursionRule(context, state, ruleIndex, precedence);
            }

            @Override
            public void unrollRecursionContexts(ParserRuleContext parent) {
                TrimToSizeListener.INSTANCE.exitEveryRule(getContext());
                super.unrollRecursionContexts(parent);
            }
        };
        parser.setInterpreter(new BoundedPrediction(parser));
        parser.removeErrorListeners();
        parser.setErrorHandler(new BailErrorStrategy());
        try {
            return parser.singleStatement().statement();
        } catch (ParseCancellationException e) {
            throw createSyntaxError(text, (RecognitionException) Objects.requireNonNull(e.getCause()));
        }
    }

    /** Checks the limits that bound the depth of the parser's recursion and of the tree. */
    private static void checkLimits(List<Token> tokens) {
        int depth = 0;
        int operatorCount = 0;
        int previousType = Token.EOF;
        for (Token token : tokens) {
            boolean isName =
                    Tokenizer.isWord(token) && (previousType == SqlLexer.PERIOD || previousType == SqlLexer.AS);
            switch (isName ? SqlLexer.IDENTIFIER : token.getType()) {
                case SqlLexer.LEFT_PARENTHESIS, SqlLexer.LEFT_BRACKET, SqlLexer.CASE ->
                    QueryLimits.NESTING.check(++depth);
                case SqlLexer.RIGHT_PARENTHESIS, SqlLexer.RIGHT_BRACKET, SqlLexer.END -> depth--;
                case SqlLexer.AND,
                        SqlLexer.OR,
                        SqlLexer.PLUS,
                        SqlLexer.MINUS,
                        SqlLexer.STAR,
                        SqlLexer.SLASH,
                        SqlLexer.CONCATENATION,
                        SqlLexer.NOT,
                        SqlLexer.LIKE,
                        SqlLexer.ILIKE,
                        SqlLexer.BETWEEN,
                        SqlLexer.UNION,
                        SqlLexer.INTERSECT,
                        SqlLexer.EXCEPT -> {
                    boolean isSignInList = previousType == SqlLexer.COMMA
                            || previousType == SqlLexer.LEFT_PARENTHESIS
                            || previousType == SqlLexer.LEFT_BRACKET;
                    QueryLimits.OPERATORS.check(isSignInList ? operatorCount : ++operatorCount);
                }
                default -> {}
            }
            previousType = token.getType();
        }
    }

    private static SqlErrors.TokenException createSyntaxError(QueryText text, RecognitionException error) {
        Token token = error.getOffendingToken();
        int tokenNumber = Nodes.getTokenNumber(token);
        if (tokenNumber > 2 && text.getToken(tokenNumber - 2).getType() != SqlLexer.INSERT) {
            ForeignSyntax.checkInto(text.getToken(tokenNumber - 1));
        }
        ForeignSyntax.checkUnexpected(token, text.getToken(tokenNumber + 1));
        Token previous = text.getToken(tokenNumber - 1);
        if (tokenNumber == 1
                || (tokenNumber <= 3
                        && text.getToken(1).getType() == SqlLexer.EXPLAIN
                        && (previous.getType() == SqlLexer.EXPLAIN || previous.getType() == SqlLexer.ANALYZE))) {
            return SqlErrors.create(
                    token,
                    token.getType() == Token.EOF
                            ? "the query is empty"
                            : "syntax error: a query starts with SELECT, WITH, VALUES or EXPLAIN, not "
                                    + token.getText());
        }
        for (var context = error.getCtx(); context != null; context = context.parent) {
            if (context instanceof SampleContext sample) {
                return TableBuilder.createSampleError(sample);
            } else if (context instanceof QueryContext || context instanceof ExpressionContext) {
                return SqlErrors.createUnexpected(token);
            }
        }
        return switch (text.getToken(1).getType()) {
            case SqlLexer.CREATE, SqlLexer.DROP ->
                StatementBuilder.createUsageError(
                        token, text.getToken(text.getToken(2).getType() == SqlLexer.OR ? 4 : 2));
            case SqlLexer.INSERT, SqlLexer.GRANT, SqlLexer.REVOKE ->
                StatementBuilder.createUsageError(token, text.getToken(1));
            default -> SqlErrors.createUnexpected(token);
        };
    }
}

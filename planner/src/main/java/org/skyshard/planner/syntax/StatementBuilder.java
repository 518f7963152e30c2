package org.skyshard.planner.syntax;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.CreateStatementContext;
import org.skyshard.planner.grammar.SqlParser.DefinitionContext;
import org.skyshard.planner.grammar.SqlParser.DropStatementContext;
import org.skyshard.planner.grammar.SqlParser.FunctionDefinitionContext;
import org.skyshard.planner.grammar.SqlParser.ModelDefinitionContext;
import org.skyshard.planner.grammar.SqlParser.NameContext;
import org.skyshard.planner.grammar.SqlParser.ParameterContext;
import org.skyshard.planner.grammar.SqlParser.QueryStatementContext;
import org.skyshard.planner.grammar.SqlParser.StatementContext;
import org.skyshard.planner.grammar.SqlParser.TableDefinitionContext;

/** Builds a statement: its query, and its change of the user's schema. */
final class StatementBuilder {
    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");

    private StatementBuilder() {}

    static ParsedStatement buildStatement(StatementContext context, String sql) {
        return switch (context) {
            case QueryStatementContext statement ->
                new ParsedStatement(
                        QueryBuilder.buildQuery(statement.query()),
                        statement.ANALYZE() != null
                                ? PlannedQuery.Mode.EXPLAIN_ANALYZE
                                : statement.EXPLAIN() != null ? PlannedQuery.Mode.EXPLAIN : PlannedQuery.Mode.EXECUTE,
                        null,
                        null);
            case CreateStatementContext create -> buildCreate(create, sql);
            case DropStatementContext drop -> buildDrop(drop);
            default ->
                throw SqlErrors.create(
                        context.start, context.start.getText().toUpperCase(Locale.ROOT) + " is not supported");
        };
    }

    private static ParsedStatement buildCreate(CreateStatementContext context, String sql) {
        DefinitionContext definition = context.definition();
        TableChange change = createChange(
                context.REPLACE() == null ? TableChange.Kind.CREATE : TableChange.Kind.CREATE_OR_REPLACE,
                definition.start,
                definition.getRuleContext(NameContext.class, 0));
        if (definition instanceof FunctionDefinitionContext function) {
            QueryLimits.FUNCTION_LENGTH.check(sql.length());
            return new ParsedStatement(
                    selectText(context, sql, "definition"), PlannedQuery.Mode.EXECUTE, change, buildFunction(function));
        } else if (definition instanceof TableDefinitionContext table) {
            if (table.WITH() != null) {
                throw createUsageError(table.WITH().getSymbol(), definition.start);
            }
            return new ParsedStatement(QueryBuilder.buildQuery(table.query()), PlannedQuery.Mode.EXECUTE, change, null);
        }
        NameContext upload = ((ModelDefinitionContext) definition).upload;
        SqlIdentifier file = Nodes.createIdentifier(upload);
        if (file.names.size() != 2 || !file.names.getFirst().equalsIgnoreCase(SchemaNames.TAP_UPLOAD)) {
            throw createUsageError(upload.start, definition.start);
        }
        SqlNode query = Nodes.createSelect(
                List.of(SqlIdentifier.star(file.getParserPosition())), file, file.getParserPosition());
        return new ParsedStatement(query, PlannedQuery.Mode.EXECUTE, change, null);
    }

    private static UserFunction buildFunction(FunctionDefinitionContext context) {
        Map<String, SqlDataTypeSpec> types = new LinkedHashMap<>();
        for (ParameterContext parameter : context.parameter()) {
            String name = Nodes.unquoteText(parameter.start);
            if (types.put(name.toLowerCase(Locale.ROOT), TypeBuilder.buildType(parameter.type(), false)) != null) {
                throw SqlErrors.create(parameter.start, "the parameter " + name + " is declared twice");
            }
        }
        return new UserFunction(
                Nodes.unquoteText(context.name().stop), types, ExpressionBuilder.buildExpression(context.expression()));
    }

    private static ParsedStatement buildDrop(DropStatementContext context) {
        TableChange change = createChange(
                context.IF() != null ? TableChange.Kind.DROP_IF_EXISTS : TableChange.Kind.DROP,
                context.kind,
                context.name());
        return new ParsedStatement(
                selectText(
                        context,
                        SchemaNames.MYDB + "." + change.tableName(),
                        change.objectType().getNoun() + "_name"),
                PlannedQuery.Mode.EXECUTE,
                change,
                null);
    }

    private static SqlNode selectText(ParserRuleContext context, String text, String columnName) {
        SqlParserPos position = Nodes.getPosition(context);
        SqlNode item = Nodes.createCall(
                SqlStdOperatorTable.AS,
                context,
                Nodes.createString(text, context.start),
                new SqlIdentifier(columnName, position));
        return Nodes.createSelect(List.of(item), null, position);
    }

    private static TableChange createChange(TableChange.Kind kind, Token keyword, NameContext name) {
        ObjectType type = ObjectType.valueOf(keyword.getText().toUpperCase(Locale.ROOT));
        List<String> names = Nodes.createIdentifier(name).names;
        if (names.size() != 2 || !names.getFirst().equalsIgnoreCase(SchemaNames.MYDB)) {
            throw createUsageError(name.start, keyword);
        } else if (!VALID_NAME.matcher(names.getLast()).matches()) {
            throw SqlErrors.create(
                    name.stop,
                    "a " + type.getNoun() + " name is a letter and at most 63 further letters, digits or underscores");
        }
        return new TableChange(kind, type, names.getLast());
    }

    /** @param keyword is TABLE, FUNCTION or MODEL in a valid statement */
    static SqlErrors.TokenException createUsageError(Token token, Token keyword) {
        return SqlErrors.create(
                token,
                SqlErrors.describeUnexpected(token) + "; expected "
                        + switch (keyword.getType()) {
                            case SqlLexer.FUNCTION ->
                                "CREATE [OR REPLACE] FUNCTION mydb.NAME(a DOUBLE, ...) AS expression or DROP FUNCTION [IF EXISTS] mydb.NAME";
                            case SqlLexer.MODEL ->
                                "CREATE [OR REPLACE] MODEL mydb.NAME FROM TAP_UPLOAD.FILE or DROP MODEL [IF EXISTS] mydb.NAME";
                            default -> "CREATE TABLE mydb.NAME AS SELECT ... or DROP TABLE [IF EXISTS] mydb.NAME";
                        });
    }
}

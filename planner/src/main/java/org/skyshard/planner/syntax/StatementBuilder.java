package org.skyshard.planner.syntax;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.grammar.SqlParser.CreateStatementContext;
import org.skyshard.planner.grammar.SqlParser.DropStatementContext;
import org.skyshard.planner.grammar.SqlParser.NameContext;
import org.skyshard.planner.grammar.SqlParser.QueryStatementContext;
import org.skyshard.planner.grammar.SqlParser.StatementContext;
import org.skyshard.planner.grammar.SqlParser.TableDefinitionContext;

/** Builds a statement: its query, and its change of the user's schema. */
final class StatementBuilder {
    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");

    private StatementBuilder() {}

    static ParsedStatement buildStatement(StatementContext context) {
        return switch (context) {
            case QueryStatementContext statement ->
                new ParsedStatement(
                        QueryBuilder.buildQuery(statement.query()),
                        statement.ANALYZE() != null
                                ? PlannedQuery.Mode.EXPLAIN_ANALYZE
                                : statement.EXPLAIN() != null ? PlannedQuery.Mode.EXPLAIN : PlannedQuery.Mode.EXECUTE,
                        null);
            case CreateStatementContext create -> buildCreate(create);
            case DropStatementContext drop -> buildDrop(drop);
            default ->
                throw SqlErrors.create(
                        context.start, context.start.getText().toUpperCase(Locale.ROOT) + " is not supported");
        };
    }

    private static ParsedStatement buildCreate(CreateStatementContext context) {
        if (context.REPLACE() != null) {
            throw createUsageError(context.OR().getSymbol());
        }
        if (!(context.definition() instanceof TableDefinitionContext table)) {
            throw createUsageError(context.definition().start);
        } else if (table.WITH() != null) {
            throw createUsageError(table.WITH().getSymbol());
        }
        TableChange change = new TableChange(TableChange.Kind.CREATE, getPersonalName(table.name()));
        return new ParsedStatement(QueryBuilder.buildQuery(table.query()), PlannedQuery.Mode.EXECUTE, change);
    }

    private static ParsedStatement buildDrop(DropStatementContext context) {
        if (context.TABLE() == null) {
            throw createUsageError(context.kind);
        }
        String name = getPersonalName(context.name());
        return new ParsedStatement(
                selectName(context, "table_name", name),
                PlannedQuery.Mode.EXECUTE,
                new TableChange(context.IF() != null ? TableChange.Kind.DROP_IF_EXISTS : TableChange.Kind.DROP, name));
    }

    /** Returns a query whose only value is the qualified {@code name}. */
    private static SqlNode selectName(ParserRuleContext context, String columnName, String name) {
        SqlParserPos position = Nodes.getPosition(context);
        SqlNodeList items = SqlNodeList.of(Nodes.createCall(
                SqlStdOperatorTable.AS,
                context,
                Nodes.createString(SchemaNames.MYDB + "." + name, context.start),
                new SqlIdentifier(columnName, position)));
        return new SqlSelect(position, null, items, null, null, null, null, null, null, null, null, null, null);
    }

    /** Returns NAME for {@code mydb.NAME}. */
    private static String getPersonalName(NameContext context) {
        List<String> names = Nodes.createIdentifier(context).names;
        if (names.size() != 2 || !names.getFirst().equalsIgnoreCase(SchemaNames.MYDB)) {
            throw createUsageError(context.start);
        } else if (!VALID_NAME.matcher(names.getLast()).matches()) {
            throw SqlErrors.create(
                    context.stop, "a table name is a letter and at most 63 further letters, digits or underscores");
        }
        return names.getLast();
    }

    static SqlErrors.TokenException createUsageError(Token token) {
        return SqlErrors.create(
                token,
                SqlErrors.describeUnexpected(token)
                        + "; expected CREATE TABLE mydb.NAME AS SELECT ... or DROP TABLE [IF EXISTS] mydb.NAME");
    }
}

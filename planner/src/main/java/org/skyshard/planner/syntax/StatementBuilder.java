package org.skyshard.planner.syntax;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.planner.api.Grantees;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.api.TableLayout;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.CreateStatementContext;
import org.skyshard.planner.grammar.SqlParser.DefinitionContext;
import org.skyshard.planner.grammar.SqlParser.DropStatementContext;
import org.skyshard.planner.grammar.SqlParser.FunctionDefinitionContext;
import org.skyshard.planner.grammar.SqlParser.GrantStatementContext;
import org.skyshard.planner.grammar.SqlParser.GranteeContext;
import org.skyshard.planner.grammar.SqlParser.InsertStatementContext;
import org.skyshard.planner.grammar.SqlParser.ModelDefinitionContext;
import org.skyshard.planner.grammar.SqlParser.NameContext;
import org.skyshard.planner.grammar.SqlParser.ParameterContext;
import org.skyshard.planner.grammar.SqlParser.PropertyContext;
import org.skyshard.planner.grammar.SqlParser.QueryStatementContext;
import org.skyshard.planner.grammar.SqlParser.StatementContext;
import org.skyshard.planner.grammar.SqlParser.TableDefinitionContext;

/** Builds a statement: its query, and its change of the user's schema. */
final class StatementBuilder {
    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");

    private static final List<String> LAYOUT_KEYS =
            List.of("parent", "parent_id_column", "id_column", "ra_column", "dec_column");
    private static final int MAXIMUM_GRANTEE_LENGTH = 256;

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
            case InsertStatementContext insert ->
                new ParsedStatement(
                        QueryBuilder.buildQuery(insert.query()),
                        PlannedQuery.Mode.EXECUTE,
                        new TableChange(TableChange.Kind.INSERT, getOwnName(insert.start, insert.name(), "table")),
                        null,
                        insert.columnNames() == null
                                ? List.of()
                                : insert.columnNames().identifier().stream()
                                        .map(name -> Nodes.createIdentifier(name.start))
                                        .toList());
            case GrantStatementContext grant -> buildGrant(TableChange.Kind.GRANT, grant);
            default -> buildGrant(TableChange.Kind.REVOKE, context);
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
            return new ParsedStatement(
                    QueryBuilder.buildQuery(table.query()),
                    PlannedQuery.Mode.EXECUTE,
                    table.WITH() == null ? change : change.withLayout(buildLayout(table)),
                    null);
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
        return selectName(context, change);
    }

    private static ParsedStatement buildGrant(TableChange.Kind kind, StatementContext context) {
        List<String> grantees = context.getRuleContexts(GranteeContext.class).stream()
                .map(StatementBuilder::buildGrantee)
                .distinct()
                .toList();
        String name = getOwnName(context.start, context.getRuleContext(NameContext.class, 0), "table");
        return selectName(context, new TableChange(kind, ObjectType.TABLE, name, null, grantees));
    }

    private static String buildGrantee(GranteeContext context) {
        if (context.PUBLIC() != null) {
            return Grantees.PUBLIC;
        }
        String name = Nodes.unquoteText(context.stop);
        if (name.isEmpty() || name.length() > MAXIMUM_GRANTEE_LENGTH) {
            throw SqlErrors.create(
                    context.stop, "the name of a user or group has 1 to " + MAXIMUM_GRANTEE_LENGTH + " characters");
        }
        return context.GROUP() == null ? Grantees.formatUser(name) : Grantees.formatGroup(name);
    }

    private static TableLayout buildLayout(TableDefinitionContext context) {
        Map<String, List<String>> values = new HashMap<>();
        for (PropertyContext property : context.property()) {
            String key = Nodes.unquoteText(property.start).toLowerCase(Locale.ROOT);
            List<String> names = Nodes.createIdentifier(property.name()).names;
            if (!LAYOUT_KEYS.contains(key)) {
                throw SqlErrors.create(
                        property.start, "unknown property " + key + "; available: " + String.join(", ", LAYOUT_KEYS));
            } else if (values.put(key, names) != null) {
                throw SqlErrors.create(property.start, "the property " + key + " is given twice");
            } else if (names.size() > (key.equals("parent") ? 2 : 1) || names.contains("")) {
                throw SqlErrors.create(
                        property.name().start,
                        key + " must be "
                                + (key.equals("parent")
                                        ? "TABLE or RELEASE.TABLE"
                                        : "the name of a column of the result"));
            }
        }
        boolean hasParent = values.containsKey("parent");
        if (hasParent != values.containsKey("parent_id_column")
                || hasParent == values.containsKey("id_column")
                || values.containsKey("ra_column") != values.containsKey("dec_column")) {
            throw SqlErrors.create(
                    context.WITH().getSymbol(),
                    "WITH needs either parent and parent_id_column, or id_column; and both or neither of ra_column and dec_column");
        }
        UnaryOperator<String> getName =
                key -> values.getOrDefault(key, List.of("")).getLast();
        List<String> parent = values.getOrDefault("parent", List.of());
        return new TableLayout(
                parent.size() == 2 ? parent.getFirst() : "",
                getName.apply("parent"),
                "",
                getName.apply(hasParent ? "parent_id_column" : "id_column"),
                getName.apply("ra_column"),
                getName.apply("dec_column"));
    }

    private static ParsedStatement selectName(StatementContext context, TableChange change) {
        return new ParsedStatement(
                selectText(context, SchemaNames.MYDB + "." + change.tableName(), change.getNameColumn()),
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
        return new TableChange(kind, type, getOwnName(keyword, name, type.getNoun()));
    }

    /** Returns NAME for {@code mydb.NAME}. */
    private static String getOwnName(Token keyword, NameContext name, String noun) {
        List<String> names = Nodes.createIdentifier(name).names;
        if (names.size() != 2 || !names.getFirst().equalsIgnoreCase(SchemaNames.MYDB)) {
            throw createUsageError(name.start, keyword);
        } else if (!VALID_NAME.matcher(names.getLast()).matches()) {
            throw SqlErrors.create(
                    name.stop, "a " + noun + " name is a letter and at most 63 further letters, digits or underscores");
        }
        return names.getLast();
    }

    /** @param keyword is TABLE, FUNCTION, MODEL, INSERT, GRANT or REVOKE in a valid statement */
    static SqlErrors.TokenException createUsageError(Token token, Token keyword) {
        return SqlErrors.create(
                token,
                SqlErrors.describeUnexpected(token) + "; expected "
                        + switch (keyword.getType()) {
                            case SqlLexer.FUNCTION ->
                                "CREATE [OR REPLACE] FUNCTION mydb.NAME(a DOUBLE, ...) AS expression or DROP FUNCTION [IF EXISTS] mydb.NAME";
                            case SqlLexer.MODEL ->
                                "CREATE [OR REPLACE] MODEL mydb.NAME FROM TAP_UPLOAD.FILE or DROP MODEL [IF EXISTS] mydb.NAME";
                            case SqlLexer.INSERT -> "INSERT INTO mydb.NAME [(column, ...)] SELECT ...";
                            case SqlLexer.GRANT -> "GRANT SELECT ON mydb.NAME TO user, GROUP group, PUBLIC";
                            case SqlLexer.REVOKE -> "REVOKE SELECT ON mydb.NAME FROM user, GROUP group, PUBLIC";
                            default -> "CREATE TABLE mydb.NAME AS SELECT ... or DROP TABLE [IF EXISTS] mydb.NAME";
                        });
    }
}

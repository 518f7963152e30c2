package org.skyshard.planner.syntax;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLambda;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Vectors;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.grammar.SqlParser.StatementContext;

/**
 * Replaces each call of a user's function by the function's body, in which each parameter is its argument cast to the declared type.
 * Grouping, units, pruning and derivatives therefore see through a function. It modifies the tree, which must not be a cached one.
 */
public final class FunctionExpander {
    private record ObjectName(String schema, String name) {
        static @Nullable ObjectName findName(List<String> names) {
            String schema = names.size() == 2 ? SchemaNames.findPersonalSchema(names.getFirst()) : null;
            return schema == null ? null : new ObjectName(schema, names.getLast());
        }

        /** In the body of a shared function, {@code mydb} is the schema of its owner. */
        ObjectName resolveIn(@Nullable ObjectName sharedFunction) {
            return sharedFunction != null && schema.equals(SchemaNames.MYDB)
                    ? new ObjectName(sharedFunction.schema, name)
                    : this;
        }

        /** Returns the name without {@code mydb}, in lower case. */
        String getKey() {
            return (schema.equals(SchemaNames.MYDB) ? "" : schema + ".") + name.toLowerCase(Locale.ROOT);
        }

        @Override
        public String toString() {
            return schema + "." + name;
        }
    }

    private final QueryText text;
    private final PlanningContext context;

    /** The keys of the functions whose bodies are being expanded. */
    private final Set<String> activeNames = new LinkedHashSet<>();

    private int addedTokenCount;

    public FunctionExpander(QueryText text, PlanningContext context) {
        this.text = text;
        this.context = context;
    }

    public SqlNode expandCalls(SqlNode root) {
        return expandCalls(root, null);
    }

    /** {@code sharedFunction} is the other user's function whose body {@code root} is, if any. */
    private SqlNode expandCalls(SqlNode root, @Nullable ObjectName sharedFunction) {
        return replaceNodes(root, node -> {
            if (node instanceof SqlSelect select) {
                select.getSelectList().replaceAll(FunctionExpander::addDefaultAlias);
            }
            ObjectName name = findFunctionName(node);
            return name == null ? null : expandCall((SqlCall) node, name.resolveIn(sharedFunction), sharedFunction);
        });
    }

    /** Returns a query that is valid if {@code function} is. Its arguments are subqueries, which are neither constant nor ungrouped. */
    public ParsedStatement createTrialQuery(UserFunction function) {
        SqlParserPos position = function.body().getParserPosition();
        List<SqlNode> items = new ArrayList<>();
        for (SqlDataTypeSpec type : function.parameterTypes().values()) {
            items.add(Nodes.createSelect(
                    List.of(createCast(SqlLiteral.createNull(type.getParserPosition()), type)),
                    null,
                    type.getParserPosition()));
        }
        items.add(
                instantiateBody(new ObjectName(SchemaNames.MYDB, function.name()), function, List.copyOf(items), null));
        return new ParsedStatement(Nodes.createSelect(items, null, position), PlannedQuery.Mode.EXECUTE, null, null);
    }

    private static @Nullable ObjectName findFunctionName(SqlNode node) {
        List<String> names =
                node instanceof SqlCall call && call.getOperator() instanceof SqlUnresolvedFunction function
                        ? function.getNameAsId().names
                        : List.of();
        return ObjectName.findName(names);
    }

    private static SqlNode addDefaultAlias(SqlNode item) {
        ObjectName name = findFunctionName(item);
        SqlParserPos position = item.getParserPosition();
        return name == null
                ? item
                : new SqlBasicCall(
                        SqlStdOperatorTable.AS,
                        List.of(item, new SqlIdentifier(name.name().toLowerCase(Locale.ROOT) + "_value", position)),
                        position);
    }

    private SqlNode expandCall(SqlCall call, ObjectName name, @Nullable ObjectName sharedCaller) {
        String qualifiedName = name.toString();
        if (activeNames.contains(name.getKey())) {
            throw SqlErrors.create(
                    call,
                    "a function cannot call itself: " + String.join(" calls ", activeNames) + " calls "
                            + name.getKey());
        } else if (call.getFunctionQuantifier() != null) {
            throw SqlErrors.create(call, qualifiedName + " does not take DISTINCT or ALL");
        }
        AttachedTable stored = pinObject(ObjectType.FUNCTION, name, sharedCaller);
        Batch row = stored.batches().getFirst();
        QueryText definition = new QueryText(String.valueOf(Vectors.getValue(row.getColumn(0), DataType.VARCHAR, 0)));
        addedTokenCount += definition.getTokens().size();
        QueryLimits.FUNCTION_TOKENS.check(addedTokenCount);
        StatementContext tree = AdqlParser.parseTokens(definition);
        text.appendDefinition(definition, qualifiedName, call);
        UserFunction function = Objects.requireNonNull(
                StatementBuilder.buildStatement(tree, definition.getSql()).function());
        if (call.operandCount() != function.parameterTypes().size()) {
            throw SqlErrors.create(
                    call,
                    "expected " + qualifiedName + "("
                            + String.join(", ", function.parameterTypes().keySet()) + "), but the call has "
                            + call.operandCount() + " argument(s)");
        }
        // The context gives the user's own function its name in mydb.
        boolean isShared = !stored.schema().name().startsWith(SchemaNames.MYDB + ".");
        return instantiateBody(
                name,
                function,
                call.getOperandList().stream()
                        .map(argument -> expandCalls(argument, sharedCaller))
                        .toList(),
                isShared ? name : null);
    }

    /** The caller needs a grant on each object that a shared function uses, and learns nothing about one without it. */
    private AttachedTable pinObject(ObjectType type, ObjectName name, @Nullable ObjectName sharedCaller) {
        try {
            return context.pinUserObject(type, name.schema(), name.name());
        } catch (SkyshardException e) {
            throw sharedCaller == null || e.getCode() != ErrorCode.INVALID_QUERY
                    ? e
                    : new SkyshardException(
                            ErrorCode.INVALID_QUERY,
                            "the function " + sharedCaller + " uses a " + type.getNoun()
                                    + " that does not exist or is not shared with you");
        }
    }

    private static boolean isPrediction(SqlCall call) {
        return call.operandCount() > 0
                && call.getOperator().getName().toUpperCase(Locale.ROOT).startsWith("PREDICT")
                && findFunctionName(call) == null;
    }

    private void resolveModels(SqlNode body, ObjectName sharedFunction) {
        var _ = replaceNodes(body, node -> {
            if (node instanceof SqlCall call && isPrediction(call) && call.operand(0) instanceof SqlIdentifier model) {
                ObjectName name = ObjectName.findName(model.names);
                if (name != null) {
                    ObjectName resolved = name.resolveIn(sharedFunction);
                    var _ = pinObject(ObjectType.MODEL, resolved, sharedFunction);
                    call.setOperand(0, model.setName(0, resolved.schema()));
                }
            }
            return null;
        });
    }

    private SqlNode instantiateBody(
            ObjectName functionName,
            UserFunction function,
            List<SqlNode> arguments,
            @Nullable ObjectName sharedFunction) {
        if (sharedFunction != null) {
            resolveModels(function.body(), sharedFunction);
        }
        Map<String, SqlNode> valuesByName = new HashMap<>();
        function.parameterTypes()
                .forEach((name, type) -> valuesByName.put(name, createCast(arguments.get(valuesByName.size()), type)));
        SqlNode body = replaceParameters(function.body(), valuesByName);
        activeNames.add(functionName.getKey());
        QueryLimits.NESTING.check(activeNames.size());
        body = expandCalls(body, sharedFunction);
        activeNames.remove(functionName.getKey());
        // In ORDER BY and GROUP BY, a bare number would be a position.
        return body instanceof SqlLiteral
                ? new SqlBasicCall(
                        Nodes.createFunction(new SqlIdentifier("COALESCE", SqlParserPos.ZERO)),
                        List.of(body),
                        body.getParserPosition())
                : body;
    }

    /** No name in a body refers to the caller's columns, and no name in an argument to the parameter of one of the body's lambdas. */
    private static SqlNode replaceParameters(SqlNode body, Map<String, SqlNode> valuesByName) {
        Set<SqlNode> modelNames = Sets.newIdentityHashSet();
        return replaceNodes(body, node -> switch (node) {
            case SqlLambda lambda -> {
                SqlIdentifier parameter = (SqlIdentifier) lambda.getParameters().getFirst();
                SqlIdentifier renamed = parameter.setName(
                        0,
                        parameter.getSimple() + "\n"
                                + parameter.getParserPosition().getColumnNum());
                Map<String, SqlNode> inner = new HashMap<>(valuesByName);
                inner.put(parameter.getSimple().toLowerCase(Locale.ROOT), renamed);
                yield new SqlLambda(
                        lambda.getParserPosition(),
                        SqlNodeList.of(renamed),
                        replaceParameters(lambda.getExpression(), inner));
            }
            case SqlIdentifier name
            when !modelNames.contains(name) && !name.names.equals(List.of("")) -> {
                SqlNode value =
                        name.isSimple() ? valuesByName.get(name.getSimple().toLowerCase(Locale.ROOT)) : null;
                if (value == null) {
                    throw SqlErrors.create(
                            name,
                            "unknown parameter " + name
                                    + NameSuggestions.formatSuggestion(
                                            name.names.getLast(), List.copyOf(valuesByName.keySet())));
                }
                yield value;
            }
            case SqlCall call
            when call.isA(SqlKind.QUERY) -> throw SqlErrors.create(call, "a function cannot contain a subquery");
            case SqlCall call
            when isPrediction(call) -> {
                modelNames.add(call.operand(0));
                yield null;
            }
            default -> null;
        });
    }

    private static SqlNode createCast(SqlNode value, SqlDataTypeSpec type) {
        return new SqlBasicCall(SqlStdOperatorTable.CAST, List.of(value, type), value.getParserPosition());
    }

    /** Replaces the outermost nodes for which {@code replacer} returns one. A node with several parents is visited once. */
    private static SqlNode replaceNodes(
            SqlNode root, java.util.function.Function<SqlNode, @Nullable SqlNode> replacer) {
        SqlNodeList holder = SqlNodeList.of(root);
        IdentityHashMap<SqlNode, SqlNode> results = new IdentityHashMap<>();
        Deque<SqlNode> pending = new ArrayDeque<>();
        pending.push(holder);
        while (!pending.isEmpty()) {
            SqlNode parent = pending.pop();
            List<? extends @Nullable SqlNode> children = parent instanceof SqlCall call
                    ? call.getOperandList()
                    : parent instanceof SqlNodeList list ? list : List.of();
            for (int index = 0; index < children.size(); index++) {
                SqlNode child = children.get(index);
                if (child != null && !results.containsKey(child)) {
                    SqlNode replacement = replacer.apply(child);
                    results.put(child, replacement == null ? child : replacement);
                    if (replacement == null) {
                        pending.push(child);
                    }
                }
                SqlNode result = results.get(child);
                if (result != child && parent instanceof SqlCall call) {
                    call.setOperand(index, result);
                } else if (result != child) {
                    ((SqlNodeList) parent).set(index, result);
                }
            }
        }
        return holder.getFirst();
    }
}

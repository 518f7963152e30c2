package org.skyshard.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.binding.BoundQuery;
import org.skyshard.planner.binding.Field;
import org.skyshard.planner.binding.FieldAnnotations;
import org.skyshard.planner.binding.QueryBinder;
import org.skyshard.planner.syntax.AdqlParser;
import org.skyshard.planner.syntax.FunctionExpander;
import org.skyshard.planner.syntax.ParsedStatement;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.syntax.UserFunction;

/** Turns ADQL text into a distributed plan. Thread-safe. */
public final class Planner {
    private static final Pattern NEEDS_CONSTANT = Pattern.compile(" must be (a )?(non-negative )?constant");

    private final PlannerOptions options;
    private final AdqlParser parser = new AdqlParser();

    public Planner() {
        this(PlannerOptions.DEFAULT);
    }

    public Planner(PlannerOptions options) {
        this.options = options;
    }

    /** Returns true if the word must be quoted to be a table or column name. */
    public static boolean isReservedWord(String upperCaseWord) {
        return AdqlParser.isReservedWord(upperCaseWord);
    }

    /** Plans one statement. Throws {@link SkyshardException} for invalid SQL. */
    public PlannedQuery plan(String sql, PlanningContext context) {
        return plan(new QueryText(sql), context);
    }

    public PlannedQuery plan(QueryText text, PlanningContext context) {
        try {
            ParsedStatement statement = parser.parse(text);
            TableChange tableChange = statement.tableChange();
            if (tableChange != null
                    && context.getReleaseNames().stream().anyMatch(SchemaNames.MYDB::equalsIgnoreCase)) {
                throw new SkyshardException(
                        ErrorCode.INVALID_QUERY,
                        "personal tables are unavailable while a release is named " + SchemaNames.MYDB);
            }
            if (tableChange != null && tableChange.needsUpgradedNodes()) {
                context.checkUpgraded("use functions, models, OR REPLACE, WITH, INSERT or GRANT");
            }
            if (statement.function() != null) {
                checkFunction(text, statement.function(), context);
            } else if (text.namesUserFunction()) {
                new FunctionExpander(text, context).expandCalls(statement.query());
            }
            QueryBinder binder = new QueryBinder(text, statement, context);
            BoundQuery query = binder.bindStatement();
            if (tableChange != null
                    && tableChange.storesRows()
                    && (tableChange.objectType() == ObjectType.MODEL)
                            != (query.fields().getFirst().column().type() == ValueType.BINARY)) {
                throw SqlErrors.create(
                        statement.query(),
                        "an ONNX file must be uploaded with or after its CREATE MODEL statement, and serves no other");
            }
            ResultRows rows = tableChange != null && tableChange.kind() == TableChange.Kind.INSERT
                    ? new InsertBinder(statement, tableChange.tableName(), context).bindRows(query)
                    : new ResultRows(
                            query.relation(),
                            query.getFieldColumns(),
                            createResultColumns(query.fields(), tableChange != null));
            var predictions = binder.getPredictions();
            var castSources = binder.getCastSources();
            AdaptivePlanner planner = new AdaptivePlanner(
                    rows.relation(),
                    rows.columns(),
                    options,
                    context,
                    binder.getChunkMaps(),
                    plan -> predictions.addStageModels(
                            plan.toBuilder().addAllCastSources(castSources).build()));
            AdaptivePlanner.Result result = planner.createFirstPlan();
            return new PlannedQuery(
                    result.plan(),
                    rows.schemas(),
                    statement.mode(),
                    Math.round(result.unpartitionedRowCount()),
                    tableChange,
                    result.plan().getKeptRowsCount() == 0 ? null : planner);
        } catch (SqlErrors.TokenException e) {
            throw text.locateError(e);
        } catch (StackOverflowError e) {
            // The limits keep recursion within the default stack size, but a thread may have a smaller stack.
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "the query exceeds the limit on nesting: the planner's stack size", e);
        }
    }

    /** Whether an argument that must be a constant is one shows only in a call. */
    private static void checkFunction(QueryText text, UserFunction function, PlanningContext context) {
        try {
            new QueryBinder(text, new FunctionExpander(text, context).createTrialQuery(function), context)
                    .bindStatement();
        } catch (SqlErrors.TokenException e) {
            if (!NEEDS_CONSTANT.matcher(String.valueOf(e.getMessage())).find()) {
                throw e;
            }
        }
    }

    /** Loads and compiles the planning code, so that the first user query is not slow. */
    public void warmUp() {
        WarmUpWorkload.run(this);
    }

    /** Appends a number to each name that an earlier column has, in any letter case unless the columns become a table. */
    private static List<ColumnSchema> createResultColumns(List<Field> fields, boolean isTable) {
        UnaryOperator<String> toKey = name -> isTable ? name : name.toLowerCase(Locale.ROOT);
        Set<String> originalNames = new HashSet<>();
        fields.forEach(field -> originalNames.add(toKey.apply(field.getName())));
        if (originalNames.size() == fields.size()) {
            return fields.stream().map(Field::toResultColumn).toList();
        }
        Map<String, Integer> lastSuffixes = new HashMap<>();
        List<ColumnSchema> columns = new ArrayList<>();
        for (Field field : fields) {
            String key = toKey.apply(field.getName());
            int suffix = lastSuffixes.merge(key, 1, Integer::sum);
            while (suffix > 1 && !originalNames.add(key + "_" + suffix)) {
                suffix = lastSuffixes.merge(key, 1, Integer::sum);
            }
            columns.add(
                    (suffix == 1 ? field : FieldAnnotations.renameField(field, field.getName() + "_" + suffix, fields))
                            .toResultColumn());
        }
        return columns;
    }
}

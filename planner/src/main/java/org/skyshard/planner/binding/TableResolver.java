package org.skyshard.planner.binding;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.plan.PlanTypes;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.syntax.SqlErrors;

/** Resolves table names, and pins the one release that a statement reads. */
final class TableResolver {
    private static final Set<String> ATTACHED_SCHEMAS = Set.of("TAP_SCHEMA", "TAP_UPLOAD");

    private final PlanningContext context;
    private final SqlNode statement;
    private @Nullable ReleaseSchema release;

    TableResolver(PlanningContext context, SqlNode statement) {
        this.context = context;
        this.statement = statement;
    }

    double getOverlapDegrees() {
        return release == null ? 0 : release.overlapDegrees();
    }

    BoundQuery bindTable(SqlIdentifier name) {
        if (name.names.size() > 2) {
            throw SqlErrors.create(name, "unknown table " + name + "; a table name is TABLE or RELEASE.TABLE");
        }
        String schemaName = name.isSimple() ? null : name.names.getFirst();
        if (schemaName != null && ATTACHED_SCHEMAS.contains(schemaName.toUpperCase(Locale.ROOT))) {
            String canonicalName = schemaName.toUpperCase(Locale.ROOT);
            List<AttachedTable> tables = context.getAttachedTables(canonicalName);
            List<String> names =
                    tables.stream().map(table -> table.schema().name()).toList();
            AttachedTable table =
                    tables.get(findName(name, "table", canonicalName + "." + name.names.getLast(), names));
            return createScan(table.schema(), List.of(canonicalName, name.names.getLast()), table.batches());
        }
        ReleaseSchema pinned = pinRelease(name, schemaName);
        List<String> names = pinned.tables().stream().map(TableSchema::name).toList();
        TableSchema table = pinned.tables().get(findName(name, "table", name.names.getLast(), names));
        return createScan(table, List.of(pinned.name(), table.name()), List.of());
    }

    private ReleaseSchema pinRelease(SqlIdentifier table, @Nullable String schemaName) {
        String releaseName = null;
        if (schemaName != null) {
            List<String> names = context.getReleaseNames();
            releaseName = names.get(findName(table, "release", schemaName, names));
        }
        ReleaseSchema pinned = release;
        if (pinned == null) {
            pinned = context.pinRelease(
                    releaseName == null || !findUnqualifiedTables(statement).isEmpty() ? null : releaseName);
            release = pinned;
        }
        if (releaseName != null && !releaseName.equals(pinned.name())) {
            throw SqlErrors.create(
                    table,
                    "a query cannot mix releases " + pinned.name() + " and " + releaseName
                            + "; an unqualified table name belongs to the current release");
        }
        return pinned;
    }

    /** Returns the unqualified table names in the query, except those that its own WITH clauses define. */
    static Set<String> findUnqualifiedTables(SqlNode query) {
        Set<String> tableNames = new HashSet<>();
        Set<String> commonTableNames = new HashSet<>();
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(query));
        while (!pending.isEmpty()) {
            SqlNode node = pending.pop();
            switch (node) {
                case SqlWithItem item -> commonTableNames.add(Scope.normalizeName(item.name.getSimple()));
                case SqlSelect select -> collectUnqualifiedTables(select.getFrom(), tableNames);
                default -> {}
            }
            List<? extends @Nullable SqlNode> children = node instanceof SqlCall call
                    ? call.getOperandList()
                    : node instanceof SqlNodeList list ? list : List.of();
            children.stream().filter(Objects::nonNull).forEach(pending::push);
        }
        tableNames.removeAll(commonTableNames);
        return tableNames;
    }

    private static void collectUnqualifiedTables(@Nullable SqlNode from, Set<String> names) {
        if (from instanceof SqlIdentifier name && name.isSimple()) {
            names.add(Scope.normalizeName(name.getSimple()));
        } else if (from instanceof SqlJoin join) {
            collectUnqualifiedTables(join.getLeft(), names);
            collectUnqualifiedTables(join.getRight(), names);
        } else if (from != null && (from.getKind() == SqlKind.AS || from.getKind() == SqlKind.TABLE_REF)) {
            collectUnqualifiedTables(((SqlCall) from).operand(0), names);
        }
    }

    private static int findName(SqlNode node, String kind, String name, List<String> names) {
        int index = names.indexOf(name);
        for (int candidate = 0; index < 0 && candidate < names.size(); candidate++) {
            index = names.get(candidate).equalsIgnoreCase(name) ? candidate : -1;
        }
        if (index < 0) {
            throw SqlErrors.create(
                    node,
                    "unknown " + kind + " " + name + "; available: "
                            + (names.isEmpty() ? "none" : String.join(", ", names)));
        }
        return index;
    }

    private static BoundQuery createScan(TableSchema table, List<String> qualifier, List<Batch> batches) {
        Map<Column, Integer> indexes =
                LinkedHashMap.newLinkedHashMap(table.columns().size());
        List<Field> fields = new ArrayList<>(table.columns().size());
        for (ColumnSchema schema : table.columns()) {
            Column column = new Column(PlanTypes.toValueType(schema.type()));
            indexes.put(column, fields.size());
            boolean isPosition = fields.size() == table.raColumn() || fields.size() == table.decColumn();
            fields.add(new Field(qualifier, schema, column, null, false, isPosition));
        }
        return new BoundQuery(new Relation.Scan(table, indexes, batches), fields);
    }
}

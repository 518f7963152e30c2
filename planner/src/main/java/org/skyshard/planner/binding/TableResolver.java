package org.skyshard.planner.binding;

import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.vector.Batch;
import org.skyshard.plan.PlanTypes;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.geometry.GeometryColumns;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.AngleFacts;
import org.skyshard.planner.typing.DecimalScale;

/** Resolves table names, and pins the one release, the external catalogs and the user tables that a statement reads. */
final class TableResolver {
    /** The source of a table's position columns, in degrees. */
    private record SourcePosition(FrameName frame, List<Scalar> coordinates) {}

    private final Map<SourcePosition, List<Scalar>> storedPositions = new HashMap<>();
    private static final Set<String> ATTACHED_SCHEMAS = Set.of(SchemaNames.TAP_SCHEMA, SchemaNames.TAP_UPLOAD);

    /** A linked list of the WITH queries that are in scope. */
    private record CommonTableName(String name, @Nullable CommonTableName previous) {
        CommonTableName(SqlWithItem item, @Nullable CommonTableName previous) {
            this(Scope.normalizeName(item.name.getSimple()), previous);
        }
    }

    private record ScopedNode(SqlNode node, @Nullable CommonTableName visible) {}

    private final List<Relation.Scan> attachedScans = new ArrayList<>();
    private final PlanningContext context;
    private final SqlNode statement;
    private final ChunkMaps chunkMaps = new ChunkMaps();
    private final Map<String, String> schemaNamesByTable = new HashMap<>();
    private @Nullable ReleaseSchema release;

    TableResolver(PlanningContext context, SqlNode statement) {
        this.context = context;
        this.statement = statement;
    }

    ChunkMaps getChunkMaps() {
        return chunkMaps;
    }

    BoundQuery bindTable(SqlIdentifier name) {
        if (name.names.size() > 2) {
            throw SqlErrors.create(name, "unknown table " + name + "; a table name is TABLE or RELEASE.TABLE");
        }
        if (name.isSimple()) {
            return bindStoredTable(name, pinRelease(name, null));
        }
        String schemaName = name.names.getFirst();
        if (ATTACHED_SCHEMAS.contains(schemaName.toUpperCase(Locale.ROOT))) {
            return bindAttachedTable(name, schemaName.toUpperCase(Locale.ROOT));
        }
        List<String> releaseNames = context.getReleaseNames();
        List<String> names = Relations.concatenate(releaseNames, context.getCatalogNames());
        String userSchema = schemaName.equalsIgnoreCase(SchemaNames.MYJOBS)
                ? SchemaNames.MYJOBS
                : SchemaNames.findPersonalSchema(schemaName);
        // A release or catalog with the name of a user schema takes precedence.
        if (userSchema != null && names.stream().noneMatch(schemaName::equalsIgnoreCase)) {
            return bindUserTable(name, userSchema);
        }
        int index = findName(name, "release", schemaName, names);
        return bindStoredTable(
                name,
                index < releaseNames.size()
                        ? pinRelease(name, names.get(index))
                        : context.pinCatalog(names.get(index)));
    }

    private BoundQuery bindUserTable(SqlIdentifier name, String schemaName) {
        List<String> qualifier = List.of(schemaName, name.names.getLast());
        ReleaseSchema catalog = context.pinUserCatalog(schemaName, name.names.getLast());
        if (catalog == null) {
            AttachedTable table = context.pinUserObject(ObjectType.TABLE, schemaName, name.names.getLast());
            return createScan(name, table.schema(), qualifier, table.batches());
        }
        TableSchema table = catalog.tables().getFirst();
        if (catalog.isValueAdded(table)
                && release == null
                && findUnqualifiedTables(statement).isEmpty()) {
            release = context.pinParentRelease(catalog);
        }
        chunkMaps.addTable(table, catalog.isValueAdded(table) ? pinRelease(name, catalog.parentRelease()) : catalog);
        return createScan(name, table, qualifier, List.of());
    }

    private BoundQuery bindAttachedTable(SqlIdentifier name, String schemaName) {
        List<AttachedTable> tables = context.getAttachedTables(schemaName);
        List<String> names = tables.stream().map(table -> table.schema().name()).toList();
        AttachedTable table = tables.get(findName(name, "table", schemaName + "." + name.names.getLast(), names));
        return createScan(name, table.schema(), List.of(schemaName, name.names.getLast()), table.batches());
    }

    private BoundQuery bindStoredTable(SqlIdentifier name, ReleaseSchema schema) {
        List<String> names = schema.tables().stream()
                .map(table -> schema.getSimpleName(table.name()))
                .toList();
        int index = findName(name, "table", name.names.getLast(), names);
        TableSchema table = schema.tables().get(index);
        chunkMaps.addTable(table, schema.isValueAdded(table) ? pinRelease(name, schema.parentRelease()) : schema);
        return createScan(name, table, List.of(schema.name(), names.get(index)), List.of());
    }

    private ReleaseSchema pinRelease(SqlIdentifier table, @Nullable String releaseName) {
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
                            + "; an unqualified table name belongs to the current release"
                            + (releaseName.equalsIgnoreCase(table.names.getFirst())
                                    ? ""
                                    : ", and " + table + " is a value-added table of " + releaseName));
        }
        return pinned;
    }

    /** Returns the unqualified table names in {@code query}, except those that denote one of its WITH queries. */
    static Set<String> findUnqualifiedTables(SqlNode query) {
        Set<String> tableNames = new HashSet<>();
        Deque<ScopedNode> pending = new ArrayDeque<>(List.of(new ScopedNode(query, null)));
        while (!pending.isEmpty()) {
            ScopedNode current = pending.pop();
            CommonTableName visible = current.visible();
            List<? extends @Nullable SqlNode> children = List.of();
            switch (current.node()) {
                case SqlWith with -> {
                    for (SqlNode item : with.withList) {
                        pending.push(new ScopedNode(((SqlWithItem) item).query, visible));
                        visible = new CommonTableName((SqlWithItem) item, visible);
                    }
                    children = List.of(with.body);
                }
                case SqlOrderBy ordered -> {
                    // The tree has ORDER BY outside WITH, but it sees the WITH queries.
                    pending.push(new ScopedNode(ordered.query, visible));
                    for (SqlNode body = ordered.query; body instanceof SqlWith with; body = with.body) {
                        for (SqlNode item : with.withList) {
                            visible = new CommonTableName((SqlWithItem) item, visible);
                        }
                    }
                    children = ordered.orderList;
                }
                case SqlCall call -> {
                    if (call instanceof SqlSelect select) {
                        collectUnqualifiedTables(select.getFrom(), visible, tableNames);
                    }
                    children = call.getOperandList();
                }
                case SqlNodeList list -> children = list;
                default -> {}
            }
            for (SqlNode child : children) {
                if (child != null) {
                    pending.push(new ScopedNode(child, visible));
                }
            }
        }
        return tableNames;
    }

    private static void collectUnqualifiedTables(
            @Nullable SqlNode from, @Nullable CommonTableName visible, Set<String> names) {
        if (from instanceof SqlIdentifier identifier && identifier.isSimple()) {
            String name = Scope.normalizeName(identifier.getSimple());
            if (Stream.iterate(visible, Objects::nonNull, CommonTableName::previous)
                    .noneMatch(table -> table.name().equals(name))) {
                names.add(name);
            }
        } else if (from instanceof SqlJoin join) {
            collectUnqualifiedTables(join.getLeft(), visible, names);
            collectUnqualifiedTables(join.getRight(), visible, names);
        } else if (from != null && (from.getKind() == SqlKind.AS || from.getKind() == SqlKind.TABLESAMPLE)) {
            collectUnqualifiedTables(((SqlCall) from).operand(0), visible, names);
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

    private BoundQuery createScan(SqlIdentifier name, TableSchema table, List<String> qualifier, List<Batch> batches) {
        // A plan identifies a table by its name, and that of a release's table may contain a dot.
        String firstSchemaName = schemaNamesByTable.computeIfAbsent(table.name(), _ -> qualifier.getFirst());
        if (!firstSchemaName.equals(qualifier.getFirst())
                && (SchemaNames.findPersonalSchema(firstSchemaName) == null
                        || SchemaNames.findPersonalSchema(qualifier.getFirst()) == null)) {
            throw SqlErrors.create(
                    name,
                    "the table name " + table.name() + " is ambiguous between " + firstSchemaName + " and "
                            + qualifier.getFirst());
        }
        Map<Column, Integer> indexes =
                LinkedHashMap.newLinkedHashMap(table.columns().size());
        List<Field> fields = new ArrayList<>(table.columns().size());
        for (ColumnSchema schema : table.columns()) {
            Column column = new Column(PlanTypes.toValueType(schema.type()));
            indexes.put(column, fields.size());
            ColumnSchema annotated = schema;
            if (fields.size() == table.raColumn() || fields.size() == table.decColumn()) {
                // Rows are placed by these values as ICRS degrees, whatever the columns' annotations say.
                Axis axis = fields.size() == table.raColumn() ? Axis.LONGITUDE : Axis.LATITUDE;
                annotated = schema.withCoordinate(
                        new Coordinate(FrameName.ICRS, axis, AngleUnit.DEGREE, Evidence.DECLARED));
            }
            fields.add(new Field(
                    qualifier,
                    annotated,
                    column,
                    GeometryColumns.findGeometry(schema, column),
                    false,
                    AngleFacts.NONE,
                    DecimalScale.APPROXIMATE));
        }
        addStoredPosition(table, fields);
        for (BoundsColumns bounds : BoundsColumns.findAll(table)) {
            Field field = fields.get(bounds.geometry());
            fields.set(
                    bounds.geometry(),
                    field.withColumn(
                            field.column(),
                            GeometryColumns.createStoredGeometry(table, bounds, List.copyOf(indexes.keySet()))));
        }
        Relation.Scan scan = new Relation.Scan(table, indexes, batches);
        if (!batches.isEmpty()) {
            attachedScans.add(scan);
        }
        return new BoundQuery(scan, fields.subList(0, BoundsColumns.countVisibleColumns(table)));
    }

    /** Returns the first value that keeps {@code column} of an attached table from being numeric, with its row; null if there is none. */
    @Nullable
    String describeFirstText(Scalar column) {
        for (Relation.Scan scan : attachedScans) {
            Integer index = scan.indexes().get(column);
            long rowNumber = 0;
            for (Batch batch : index == null ? List.<Batch>of() : scan.batches()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    rowNumber++;
                    if (batch.getColumn(Objects.requireNonNull(index)).getObject(row) instanceof String text
                            && Doubles.tryParse(text.strip()) == null) {
                        return "the column " + scan.table().columns().get(index).name() + " of "
                                + scan.table().name() + " is text, since row " + rowNumber + " has '"
                                + Ascii.truncate(text, 80, "...") + "'";
                    }
                }
            }
        }
        return null;
    }

    private void addStoredPosition(TableSchema table, List<Field> fields) {
        List<Field> sources =
                table.findPositionSources().stream().map(fields::get).toList();
        if (!sources.isEmpty()) {
            List<Scalar> coordinates = sources.stream()
                    .map(field -> PositionBinder.convertToDegrees(
                            table.name(),
                            new PositionBinder.Operand(field.column(), field),
                            field.schema().getCoordinate().unit()))
                    .toList();
            storedPositions.put(
                    new SourcePosition(
                            FieldAnnotations.findCoordinate(sources.getFirst(), List.of())
                                    .frame(),
                            coordinates),
                    List.of(
                            fields.get(table.raColumn()).column(),
                            fields.get(table.decColumn()).column()));
        }
    }

    /** Returns the ICRS columns that a load computed from the center of {@code geometry}, or null. */
    @Nullable
    List<Scalar> findStoredPosition(Geometry geometry) {
        return storedPositions.get(new SourcePosition(geometry.system().frame().getName(), geometry.getCenter()));
    }
}

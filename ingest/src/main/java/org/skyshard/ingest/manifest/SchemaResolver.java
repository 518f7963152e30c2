package org.skyshard.ingest.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.CoordinateNames;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.ObsCore;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.reader.frame.FrameDeclarations;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/** Derives the tables' schemas from their files' columns and the manifest's overrides. */
public final class SchemaResolver {
    static final String GENERATED_ID_DESCRIPTION = "Row number in the input files";
    private static final String RA_UCD = "pos.eq.ra;meta.main";
    private static final String DEC_UCD = "pos.eq.dec;meta.main";
    private static final Set<DataType> ID_TYPES =
            Set.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT, DataType.VARCHAR);

    private final LoadManifest.Table table;
    private final List<ColumnSchema> columns;
    private final List<String> names;
    private final Set<Integer> untypedColumns;
    private final Set<Integer> overriddenColumns = new HashSet<>();
    private final Set<Integer> declaredUnitColumns = new HashSet<>();
    private final Set<Integer> declaredFrameColumns = new HashSet<>();

    /** By column index, the first unit that a file declares. */
    private final Map<Integer, String> fileUnits = new HashMap<>();

    /** {@code layouts} has one element for each of the table's files. */
    private SchemaResolver(LoadManifest.Table table, List<FileLayout> layouts) {
        this.table = table;
        columns = new ArrayList<>(
                FrameDeclarations.removeConfirmedDefaults(layouts.getFirst().columns()));
        names = new ArrayList<>(ColumnNames.getNames(columns));
        untypedColumns = new HashSet<>(layouts.getFirst().untypedColumns());
        table.columns().forEach(this::applyOverride);
        List<ColumnSchema> defaults = table.columnDefaults() == null
                ? List.of()
                : table.columnDefaults().columns();
        defaults.forEach(this::inheritColumn);
        checkUnits(table.files().getFirst(), layouts.getFirst());
        BaseDefinitions.checkInheritedColumns(table, table.files().getFirst(), layouts.getFirst());
        // A million files may share one layout object.
        Set<FileLayout> mergedLayouts = Sets.newIdentityHashSet();
        for (int file = 1; file < layouts.size(); file++) {
            if (mergedLayouts.add(layouts.get(file))) {
                mergeFile(table.files().get(file), layouts.get(file));
                checkUnits(table.files().get(file), layouts.get(file));
                checkFrames(table.files().get(file), layouts.get(file), layouts.getFirst());
                BaseDefinitions.checkInheritedColumns(table, table.files().get(file), layouts.get(file));
            }
        }
        layouts.forEach(this::checkTypeErrors);
        if (ObsCore.isObsCore(table.name().text())) {
            GeometrySchemas.applyObsCoreDefaults(columns, Sets.difference(untypedColumns, overriddenColumns));
        }
        if (table.generatesIds()) {
            addGeneratedId(requireNonNull(table.idColumn()));
        }
    }

    /** Gives a column the type that it has in the base, unless the manifest declares one, and the annotations that the files lack. */
    private void inheritColumn(ColumnSchema base) {
        int index = ColumnNames.find(names, base.name());
        if (index < 0) {
            return;
        }
        ColumnSchema column = columns.get(index);
        if (overriddenColumns.add(index)) {
            column = column.withType(base.type()).withGeometryType(base.geometryType());
        }
        // The load gave a position these UCDs by default, before version 0.4.0 even one in another frame.
        boolean isDefaultUcd = base.coordinate() == null
                && (base.ucd().equals(RA_UCD) || base.ucd().equals(DEC_UCD));
        ColumnSchema annotated = column.withAnnotations(
                column.unit().isEmpty() ? base.unit() : column.unit(),
                column.ucd().isEmpty() && !isDefaultUcd ? base.ucd() : column.ucd(),
                column.description().isEmpty() ? base.description() : column.description());
        Coordinate coordinate = base.coordinate();
        boolean inheritsFrame = coordinate != null
                && coordinate.isDeclared()
                && column.coordinate() == null
                && annotated.ucd().equals(base.ucd());
        columns.set(
                index,
                inheritsFrame
                        ? annotated.withCoordinate(annotated
                                .getCoordinate()
                                .withFrame(base.getCoordinate().frame(), Coordinate.Evidence.DECLARED))
                        : annotated);
    }

    private void addGeneratedId(ManifestValue name) {
        if (name.text().isEmpty() || ColumnNames.find(names, name.text()) >= 0) {
            throw name.createError("generated_id_column must be a name that the files lack, but is '" + name.text()
                    + "'; id_column names an existing column");
        }
        columns.add(new ColumnSchema(name.text(), DataType.BIGINT, "", "", GENERATED_ID_DESCRIPTION));
        names.add(name.text());
    }

    /** A declared type or a coordinate is converted value by value, which reports a malformed value itself. */
    private boolean hasInferredType(int column) {
        return !overriddenColumns.contains(column)
                && column != findColumn(table.raColumn())
                && column != findColumn(table.decColumn());
    }

    private void checkTypeErrors(FileLayout layout) {
        new TreeMap<>(layout.typeErrors()).forEach((index, message) -> {
            if (hasInferredType(
                    ColumnNames.find(names, layout.columns().get(index).name()))) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT, message + ", or declare the column as VARCHAR in the manifest");
            }
        });
    }

    /** {@code layouts} has, for each table, one element for each file. {@code storedParents} has each of {@link LoadManifest#listStoredParents}, and the base's table for each appended one. */
    public static List<TableSchema> resolveSchemas(
            LoadManifest manifest, List<List<FileLayout>> layouts, Map<String, TableSchema> storedParents) {
        Map<String, SchemaResolver> resolvers = new LinkedHashMap<>();
        Map<String, TableSchema> appendedTables = new HashMap<>();
        for (int index = 0; index < layouts.size(); index++) {
            LoadManifest.Table table = manifest.tables().get(index);
            checkExclusions(table.files().getFirst(), layouts.get(index));
            if (table.mode() == LoadManifest.Mode.APPEND) {
                appendedTables.put(
                        table.name().text(),
                        new AppendedFileChecker(
                                        table,
                                        requireNonNull(
                                                storedParents.get(table.name().text())))
                                .checkFiles(layouts.get(index)));
                continue;
            }
            resolvers.put(
                    table.name().text(),
                    new SchemaResolver(
                            table,
                            removePartialColumns(
                                    table,
                                    UntypedStructs.expandColumns(
                                            table,
                                            layouts.get(index),
                                            UntypedStructs.findTypedColumns(layouts.get(index))))));
        }
        for (SchemaResolver parent : resolvers.values()) {
            if (parent.table.kind() == TableKind.PARTITIONED) {
                parent.resolveIdTypes(resolvers.values().stream()
                        .filter(child ->
                                child.getParent().equals(parent.table.name().text()))
                        .toList());
            }
        }
        return manifest.tables().stream()
                .map(table -> {
                    SchemaResolver resolver = resolvers.get(table.name().text());
                    if (resolver == null) {
                        return requireNonNull(appendedTables.get(table.name().text()));
                    }
                    TableSchema parent = storedParents.get(resolver.getParent());
                    if (parent == null) {
                        return resolver.createSchema(resolver.getParent());
                    }
                    resolveParentIdTypes(
                            parent.name(),
                            parent.columns().get(parent.idColumn()).type(),
                            List.of(resolver));
                    return resolver.createSchema(parent.name());
                })
                .toList();
    }

    /** Rejects a name in {@code exclude_columns} that no file has. */
    private static void checkExclusions(TableFile firstFile, List<FileLayout> layouts) {
        for (String name : layouts.getFirst().absentExclusions()) {
            if (layouts.stream().allMatch(layout -> layout.absentExclusions().contains(name))) {
                firstFile
                        .selection()
                        .checkAbsentExclusion(
                                firstFile,
                                name,
                                ColumnNames.getNames(layouts.getFirst().columns()));
            }
        }
    }

    /** Removes a derived column that some files lack, or whose name the generated ID has. */
    private static List<FileLayout> removePartialColumns(LoadManifest.Table table, List<FileLayout> layouts) {
        Set<FileLayout> distinctLayouts = Sets.newIdentityHashSet();
        distinctLayouts.addAll(layouts);
        Map<String, Boolean> isRemovedByName = new HashMap<>();
        IdentityHashMap<FileLayout, FileLayout> replacements = new IdentityHashMap<>();
        for (FileLayout layout : distinctLayouts) {
            boolean isRemoved = isRemovedByName.computeIfAbsent(
                    layout.derivedColumn(),
                    name -> table.generatesIds()
                                    && requireNonNull(table.idColumn()).text().equalsIgnoreCase(name)
                            || distinctLayouts.stream()
                                    .anyMatch(other ->
                                            ColumnNames.find(ColumnNames.getNames(other.columns()), name) < 0));
            replacements.put(layout, isRemoved ? layout.withoutDerivedColumn() : layout);
        }
        return layouts.stream()
                .map(layout -> requireNonNull(replacements.get(layout)))
                .toList();
    }

    private void applyOverride(LoadManifest.Column override) {
        int index = findColumn(override.name());
        ColumnSchema column = columns.get(index);
        if (override.type() != null && !overriddenColumns.add(index)) {
            throw override.name().createError("the type of column '" + column.name() + "' is given twice");
        }
        if (override.unit() != null) {
            declaredUnitColumns.add(index);
        }
        if (override.frame() != null) {
            declaredFrameColumns.add(index);
        }
        ColumnSchema overridden = column.withType(Objects.requireNonNullElse(override.type(), column.type()))
                .withAnnotations(
                        Objects.requireNonNullElse(override.unit(), column.unit()),
                        Objects.requireNonNullElse(override.ucd(), column.ucd()),
                        Objects.requireNonNullElse(override.description(), column.description()));
        columns.set(
                index,
                PositionColumns.overrideCoordinate(
                        override.type() == null ? overridden : overridden.withGeometryType(override.geometryType()),
                        override));
    }

    private void mergeFile(TableFile file, FileLayout layout) {
        List<String> fileNames = ColumnNames.getNames(layout.columns());
        String firstFile = table.files().getFirst().name();
        for (String name : fileNames) {
            if (ColumnNames.find(names, name) < 0) {
                throw file.createError("has the column " + name + ", which " + firstFile + " lacks");
            }
        }
        for (int column = 0; column < columns.size(); column++) {
            int index = ColumnNames.find(fileNames, names.get(column));
            if (index < 0) {
                throw file.createError("lacks the column " + names.get(column) + ", which " + firstFile + " has");
            }
            if (!overriddenColumns.contains(column) && !layout.untypedColumns().contains(index)) {
                DataType type = layout.columns().get(index).type();
                columns.set(
                        column,
                        GeometrySchemas.mergeGeometryType(
                                columns.get(column),
                                untypedColumns.contains(column),
                                layout.columns().get(index)));
                DataType previous = untypedColumns.remove(column)
                        ? type
                        : columns.get(column).type();
                DataType merged = ColumnTypes.widen(previous, type);
                // Integers may be designations in one file and have suffixes in another; other types never are text.
                if (merged == DataType.VARCHAR
                        && hasInferredType(column)
                        && !(ID_TYPES.contains(previous) && ID_TYPES.contains(type))) {
                    throw file.createError("the column " + names.get(column) + " is " + type + ", but " + previous
                            + " in the files before it; declare its type in the manifest");
                }
                setType(column, merged);
            }
        }
    }

    private void checkFrames(TableFile file, FileLayout layout, FileLayout firstLayout) {
        List<Integer> position = List.of(findColumn(table.raColumn()), findColumn(table.decColumn()));
        for (ColumnSchema column : layout.columns()) {
            int index = ColumnNames.find(names, column.name());
            if (declaredFrameColumns.contains(index)) {
                continue;
            }
            PositionColumns.checkSameFrame(file, column, firstLayout.columns().get(index));
            if (position.contains(index)
                    && column.getCoordinate().hasFrame()
                    && !firstLayout.columns().get(index).getCoordinate().hasFrame()) {
                ColumnSchema other = columns.get(position.get(1 - position.indexOf(index)));
                PositionColumns.checkPositionFrame(
                        file,
                        column,
                        other,
                        CoordinateNames.resolvePairedCoordinate(columns.get(index), other)
                                .getEffectiveFrame());
            }
        }
    }

    /** Values are never converted between units. A unit in the manifest replaces those of the files. */
    private void checkUnits(TableFile file, FileLayout layout) {
        List<Integer> coordinates = List.of(findColumn(table.raColumn()), findColumn(table.decColumn()));
        for (ColumnSchema column : layout.columns()) {
            int index = ColumnNames.find(names, column.name());
            String unit =
                    AngleUnit.isSpecified(column.unit()) ? column.unit() : coordinates.contains(index) ? "deg" : "";
            if (unit.isEmpty() || declaredUnitColumns.contains(index)) {
                continue;
            }
            if (coordinates.contains(index) && AngleUnit.parse(unit) == AngleUnit.UNKNOWN) {
                throw file.createError(
                        describeCoordinateUnit(column) + "; convert it, or declare its unit in the manifest");
            }
            String previous = fileUnits.putIfAbsent(index, unit);
            if (previous == null) {
                if (!coordinates.contains(index)
                        && !unit.equals(columns.get(index).unit())) {
                    columns.set(index, Units.replaceUnit(columns.get(index), unit));
                }
            } else if (!Units.isSameUnit(previous, unit)) {
                throw file.createError(
                        "the column " + column.name() + " has the unit " + unit + ", but " + previous
                                + " in the files before it; convert it or, if they are the same, declare its unit in the manifest");
            }
        }
    }

    private static String describeCoordinateUnit(ColumnSchema column) {
        return "the coordinate '" + column.name() + "' has the unit " + column.unit()
                + ", but must be in degrees (deg), rad, hourangle, arcmin, arcsec or mas";
    }

    /** Gives this table's ID and its children's parent IDs comparable types: all integers, or all VARCHAR. */
    private void resolveIdTypes(List<SchemaResolver> children) {
        resolveParentIdTypes(
                table.name().text(), resolveIdType(requireNonNull(table.idColumn()), DataType.BIGINT), children);
    }

    private static void resolveParentIdTypes(String parentName, DataType parentType, List<SchemaResolver> children) {
        for (SchemaResolver child : children) {
            DataType childType = child.resolveIdType(requireNonNull(child.table.idColumn()), parentType);
            if ((childType == DataType.VARCHAR) != (parentType == DataType.VARCHAR)) {
                int column = child.findColumn(child.table.idColumn());
                if (child.overriddenColumns.contains(column)) {
                    throw requireNonNull(child.table.idColumn())
                            .createError("the parent ID is " + childType + ", but the ID of " + parentName + " is "
                                    + parentType);
                }
                child.setType(column, parentType);
            }
        }
    }

    /** An ID that the files hold as another type, such as an unsigned or floating-point number, is converted. */
    private DataType resolveIdType(ManifestValue name, DataType defaultType) {
        int column = findColumn(name);
        DataType type = columns.get(column).type();
        if (defaultType == DataType.VARCHAR
                && (type == DataType.DOUBLE || type == DataType.REAL)
                && !untypedColumns.contains(column)) {
            throw name.createError("the parent ID '" + names.get(column) + "' is " + type + ", but the parent's ID is"
                    + " VARCHAR, in which 61.0 is not 61; save the column as integers or text, in pandas with the type"
                    + " Int64, or declare it as VARCHAR if its text is that of the IDs");
        }
        if (!overriddenColumns.contains(column)
                && (untypedColumns.contains(column) || !ID_TYPES.contains(type) && ColumnTypes.isNumeric(type))) {
            setType(column, defaultType);
            return defaultType;
        }
        GeometryType geometryType = columns.get(column).geometryType();
        if (!ID_TYPES.contains(type) || geometryType != null) {
            throw name.createError("the ID column '" + names.get(column) + "' is "
                    + Objects.toString(geometryType, type.toString()) + ", but must be an integer or VARCHAR");
        }
        return type;
    }

    private int resolveCoordinate(@Nullable ManifestValue name) {
        if (name == null) {
            return TableSchema.NO_COLUMN;
        }
        int column = findColumn(name);
        ColumnSchema schema = columns.get(column);
        if (schema.type() != DataType.REAL && schema.type() != DataType.DOUBLE) {
            if (overriddenColumns.contains(column)) {
                throw name.createError(
                        "the coordinate '" + schema.name() + "' is " + schema.type() + ", but must be REAL or DOUBLE");
            }
            setType(column, DataType.DOUBLE);
        }
        if (AngleUnit.parse(schema.unit()) == AngleUnit.UNKNOWN) {
            throw name.createError(describeCoordinateUnit(schema));
        }
        return column;
    }

    private int resolveOwnId() {
        ManifestValue name = table.ownIdColumn();
        if (name == null) {
            return TableSchema.NO_COLUMN;
        }
        int column = findColumn(name);
        if (column == findColumn(table.idColumn())
                || column == findColumn(table.raColumn())
                || column == findColumn(table.decColumn())) {
            throw name.createError(
                    "id_column '" + name.text() + "' must differ from parent_id_column, ra_column and dec_column");
        }
        var _ = resolveIdType(name, DataType.BIGINT);
        applyDefaults(column, "", "meta.id;meta.main");
        return column;
    }

    private TableSchema createSchema(String parentName) {
        int ownIdColumn = resolveOwnId();
        int idColumn = findColumn(table.idColumn());
        int raColumn = resolveCoordinate(table.raColumn());
        int decColumn = resolveCoordinate(table.decColumn());
        if (raColumn != TableSchema.NO_COLUMN
                && (raColumn == decColumn || raColumn == idColumn || decColumn == idColumn)) {
            throw table.name()
                    .createError("the ID, ra and dec of table " + table.name().text() + " must be different columns");
        }
        if (table.raColumn() != null) {
            PositionColumns position = PositionColumns.resolvePosition(columns, raColumn, decColumn, table.raColumn());
            raColumn = position.raColumn();
            decColumn = position.decColumn();
        }
        GeometrySchemas.appendBounds(columns, table.name());
        applyDefaults(idColumn, "", table.kind() == TableKind.CHILD ? "meta.id.parent" : "meta.id;meta.main");
        applyDefaults(raColumn, "deg", RA_UCD);
        applyDefaults(decColumn, "deg", DEC_UCD);
        return new TableSchema(
                table.name().text(),
                table.kind(),
                table.description(),
                columns,
                idColumn,
                raColumn,
                decColumn,
                parentName,
                0,
                List.of(),
                ownIdColumn,
                resolveOrderColumns(),
                resolveIndexes(List.of(idColumn, ownIdColumn)),
                List.of());
    }

    /** Omits an index on one of {@code idColumns} alone, which already has one. */
    private List<List<Integer>> resolveIndexes(List<Integer> idColumns) {
        List<List<Integer>> indexes = new ArrayList<>();
        for (List<ManifestValue> columnNames : table.indexes()) {
            List<Integer> index = resolveDistinctColumns(columnNames, "an index");
            columnNames.forEach(this::checkIndexType);
            if (indexes.stream().anyMatch(other -> Set.copyOf(other).equals(Set.copyOf(index)))) {
                throw columnNames
                        .getFirst()
                        .createError("indexes lists the index on " + Lists.transform(index, names::get) + " twice");
            }
            indexes.add(index);
        }
        indexes.removeIf(index -> index.size() == 1 && idColumns.containsAll(index));
        return indexes;
    }

    private List<Integer> resolveOrderColumns() {
        for (ManifestValue name : table.orderColumns()) {
            DataType type = columns.get(findColumn(name)).type();
            if (type.isArray()) {
                throw name.createError("the order_by column '" + name.text() + "' is " + type + ", but must be scalar");
            }
        }
        return resolveDistinctColumns(table.orderColumns(), "order_by");
    }

    private void checkIndexType(ManifestValue name) {
        DataType type = columns.get(findColumn(name)).type();
        if (!ID_TYPES.contains(type)) {
            throw name.createError(
                    "the indexed column '" + name.text() + "' is " + type
                            + ", but must be an integer or VARCHAR; if its values are integers, declare it as BIGINT under 'columns'");
        }
    }

    private List<Integer> resolveDistinctColumns(List<ManifestValue> columnNames, String subject) {
        List<Integer> resolved = new ArrayList<>();
        for (ManifestValue name : columnNames) {
            int column = findColumn(name);
            if (resolved.contains(column)) {
                throw name.createError(subject + " lists the column '" + name.text() + "' twice");
            }
            resolved.add(column);
        }
        return resolved;
    }

    /** Clients find a table's ID and position by their UCDs. */
    private void applyDefaults(int index, String unit, String ucd) {
        if (index != TableSchema.NO_COLUMN) {
            ColumnSchema column = columns.get(index);
            columns.set(
                    index,
                    column.withAnnotations(
                            column.unit().isEmpty() ? unit : column.unit(),
                            column.ucd().isEmpty() ? ucd : column.ucd(),
                            column.description()));
        }
    }

    private String getParent() {
        return table.parent() == null ? "" : table.parent().text();
    }

    private int findColumn(@Nullable ManifestValue name) {
        if (name == null) {
            return TableSchema.NO_COLUMN;
        }
        int index = ColumnNames.find(names, name.text());
        if (index < 0) {
            throw name.createError(table.files().getFirst().name() + " has no column '" + name.text()
                    + "'; its columns are " + String.join(", ", names));
        }
        return index;
    }

    private void setType(int index, DataType type) {
        ColumnSchema column = columns.get(index);
        columns.set(index, column.withType(type));
    }
}

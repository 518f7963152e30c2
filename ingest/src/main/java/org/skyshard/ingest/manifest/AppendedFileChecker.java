package org.skyshard.ingest.manifest;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.reader.frame.FrameDeclarations;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/** Checks that appended files have the columns of their table in the base. Their values are then read as the base's types. */
final class AppendedFileChecker {
    private final LoadManifest.Table table;
    private final TableSchema base;

    /** The base's columns that come from files. */
    private final List<ColumnSchema> columns;

    private final List<String> names;

    /** The indexes in the base of the columns that {@code ra_column} and {@code dec_column} name. */
    private final List<Integer> position;

    /** Whether the base's manifest declares every type and UCD, as that of an export does. Such types ask for no conversion. */
    private final boolean isExported;

    /** The frame in which the base's rows of those columns are read. */
    private final FrameName positionFrame;

    /** By column name, the first unit that an appended file gives a column that has none in the base. */
    private final Map<String, String> addedUnits = new HashMap<>();

    AppendedFileChecker(LoadManifest.Table table, TableSchema base) {
        this.table = table;
        this.base = base;
        columns = new ArrayList<>(BoundsColumns.getVisibleColumns(base));
        if (table.generatesIds()) {
            columns.remove(base.columns().get(base.idColumn()));
        }
        if (!base.findPositionSources().isEmpty()) {
            columns.removeAll(
                    List.of(base.columns().get(base.raColumn()), base.columns().get(base.decColumn())));
        }
        names = ColumnNames.getNames(columns);
        isExported = columns.stream().anyMatch(column -> !column.ucd().isEmpty())
                && columns.stream()
                        .allMatch(column -> isDeclared(column, LoadManifest.Column::type)
                                && (column.ucd().isEmpty() || isDeclared(column, LoadManifest.Column::ucd)));
        List<Integer> sources = base.findPositionSources();
        position = sources.isEmpty() ? List.of(base.raColumn(), base.decColumn()) : sources;
        positionFrame = sources.isEmpty()
                ? FrameName.ICRS
                : base.columns().get(sources.getFirst()).getCoordinate().frame();
    }

    /** {@code fileLayouts} has one element for each of the table's files. Returns the base's table with the units that only they give. */
    TableSchema checkFiles(List<FileLayout> fileLayouts) {
        List<FileLayout> layouts = UntypedStructs.expandColumns(table, fileLayouts, columns);
        checkDefinition();
        table.columns().stream().filter(declared -> !declared.isInherited()).forEach(this::checkDeclaration);
        checkStoredFrame();
        Set<FileLayout> checkedLayouts = Sets.newIdentityHashSet();
        for (int file = 0; file < layouts.size(); file++) {
            FileLayout layout = layouts.get(file);
            if (checkedLayouts.add(layout)) {
                checkFile(
                        table.files().get(file),
                        ColumnNames.find(names, layout.derivedColumn()) < 0 ? layout.withoutDerivedColumn() : layout);
            }
        }
        return base.withColumns(base.columns().stream()
                .map(column -> addedUnits.containsKey(column.name())
                        ? Units.replaceUnit(column, addedUnits.get(column.name()))
                        : column)
                .toList());
    }

    /** Versions before 0.4.0 stored every position as ICRS, whatever its UCD. */
    private void checkStoredFrame() {
        for (ColumnSchema column : columns) {
            Coordinate coordinate = column.getCoordinate();
            if (isPosition(column)
                    && coordinate.isDeclared()
                    && !coordinate.getEffectiveFrame().equals(positionFrame)
                    && !isDeclaredByEntry(column, LoadManifest.Column::frame)) {
                throw table.name()
                        .createError("the column " + column.name() + " has the frame " + coordinate.frame()
                                + ", but the base stores its positions as " + positionFrame
                                + "; replace the table with all its files");
            }
        }
    }

    private boolean isPosition(ColumnSchema column) {
        return position.contains(base.columns().indexOf(column));
    }

    /** The manifest may repeat keys of the base's definition, but not change them. */
    private void checkDefinition() {

        List<List<Integer>> indexes = table.indexes().stream()
                .map(index -> Lists.transform(index, this::findColumn))
                .filter(index -> !index.equals(List.of(base.idColumn())) && !index.equals(List.of(base.ownIdColumn())))
                .toList();
        checkKey("kind", table.kind() == base.kind());
        checkKey("parent", table.parent() == null || table.parent().text().equals(base.parent()));
        checkKey(
                "ID column",
                findColumn(table.idColumn()) == base.idColumn()
                        && findColumn(table.ownIdColumn()) == base.ownIdColumn());
        checkKey("position", position.equals(List.of(findColumn(table.raColumn()), findColumn(table.decColumn()))));
        checkKey("order_by", base.orderColumns().equals(Lists.transform(table.orderColumns(), this::findColumn)));
        checkKey("indexes", indexes.equals(base.secondaryIndexes()));
    }

    private void checkKey(String key, boolean isUnchanged) {
        if (!isUnchanged) {
            throw table.name()
                    .createError("an append cannot change the " + key + " of table " + base.name()
                            + "; omit the definition, or replace the table");
        }
    }

    private int findColumn(@Nullable ManifestValue name) {
        return name == null
                ? TableSchema.NO_COLUMN
                : ColumnNames.find(ColumnNames.getNames(base.columns()), name.text());
    }

    private void checkDeclaration(LoadManifest.Column declared) {
        int index = ColumnNames.find(names, declared.name().text());
        if (index < 0) {
            throw declared.name()
                    .createError(
                            "the base's table has no column '" + declared.name().text() + "'");
        }
        ColumnSchema column = columns.get(index);
        if ((declared.type() != null
                        && (declared.type() != column.type() || declared.geometryType() != column.geometryType()))
                || (declared.unit() != null
                        && !declared.unit().isEmpty()
                        && AngleUnit.isSpecified(column.unit())
                        && !Units.isSameUnit(declared.unit(), column.unit()))
                || (declared.frame() != null && !hasFrame(column, declared.frame()))) {
            throw declared.name()
                    .createError("the column '" + column.name()
                            + "' has another type, unit or frame in the base, which an append cannot change");
        }
        if (declared.unit() != null
                && AngleUnit.isSpecified(declared.unit())
                && !AngleUnit.isSpecified(column.unit())) {
            addedUnits.put(column.name(), declared.unit());
        }
    }

    private boolean hasFrame(ColumnSchema column, FrameName frame) {
        FrameName storedFrame =
                isPosition(column) ? positionFrame : column.getCoordinate().getEffectiveFrame();
        return frame.equals(storedFrame) || frame.isAlignedWithIcrs() && storedFrame.isAlignedWithIcrs();
    }

    private void checkFile(TableFile file, FileLayout layout) {
        List<String> fileNames = ColumnNames.getNames(layout.columns());
        for (String name : fileNames) {
            if (ColumnNames.find(names, name) < 0) {
                throw file.createError(
                        "has the column " + name + ", which table " + base.name() + " lacks in the base");
            }
        }
        for (ColumnSchema column : columns) {
            int index = ColumnNames.find(fileNames, column.name());
            if (index < 0) {
                throw file.createError(
                        "lacks the column " + column.name() + ", which table " + base.name() + " has in the base");
            }
            ColumnSchema fileColumn = layout.columns().get(index);
            boolean isExact = layout.untypedColumns().contains(index)
                    ? !changesText(fileColumn.type(), column)
                    : isConvertible(fileColumn.type(), column);
            if (!isExact
                    && !isDeclaredByEntry(column, LoadManifest.Column::type)
                    && (isExported || !isDeclared(column, LoadManifest.Column::type))) {
                throw file.createError("the column " + column.name() + " is " + fileColumn.type() + ", but "
                        + column.type() + " in the base; to convert its values, declare that type under 'columns'");
            }
            checkUnit(file, fileColumn, column);
            // The base's declaration replaces a frame that names or defaults give, but not one that this file states.
            boolean isOverridden = isDeclaredByEntry(column, LoadManifest.Column::frame)
                    || isDeclared(column, LoadManifest.Column::frame) && !FrameDeclarations.hasStatedFrame(fileColumn);
            if (isOverridden) {
                continue;
            }
            if (!isPosition(column)) {
                PositionColumns.checkSameFrame(file, fileColumn, column);
            } else if (fileColumn.coordinate() != null
                    || !fileColumn.ucd().isEmpty()
                    || !isDeclared(column, LoadManifest.Column::ucd)) {
                int otherIndex =
                        position.get(1 - position.indexOf(base.columns().indexOf(column)));
                ColumnSchema other = base.columns().get(otherIndex);
                PositionColumns.checkPositionFrame(
                        file, fileColumn, new ColumnSchema(other.name(), other.type()), positionFrame);
            }
        }
    }

    /**
     * Text is parsed as the base's type, which fails for an invalid value. Returns true if that would instead drop leading zeros, round a
     * number, or keep an ID such as {@code 61.0}.
     */
    private boolean changesText(DataType narrowestType, ColumnSchema column) {
        return switch (narrowestType) {
            case VARCHAR -> ColumnTypes.isNumeric(column.type());
            case DOUBLE_ARRAY -> column.type() == DataType.REAL_ARRAY;
            case BIGINT, DECIMAL -> column.type() == DataType.REAL;
            case REAL, DOUBLE ->
                narrowestType == DataType.DOUBLE && column.type() == DataType.REAL
                        || column.type() == DataType.VARCHAR
                                && base.kind() == TableKind.CHILD
                                && base.columns().indexOf(column) == base.idColumn();
            default -> false;
        };
    }

    /** Returns true if the conversion rounds nothing. One to an integer fails for each value that it cannot represent. */
    private boolean isConvertible(DataType fileType, ColumnSchema column) {
        int index = base.columns().indexOf(column);
        if (ColumnTypes.isInteger(column.type())) {
            return index == base.idColumn() || index == base.ownIdColumn()
                    ? ColumnTypes.isNumeric(fileType)
                    : ColumnTypes.isInteger(fileType);
        }
        return column.type() == DataType.VARCHAR
                ? fileType == DataType.VARCHAR || ColumnTypes.isInteger(fileType)
                : ColumnTypes.widen(fileType, column.type()) == column.type();
    }

    /** The base's declaration replaces a missing or unconfirmed unit such as {@code h?}, but not one that this file states. */
    private void checkUnit(TableFile file, ColumnSchema fileColumn, ColumnSchema column) {
        boolean isSpecified = AngleUnit.isSpecified(fileColumn.unit());
        String unit = isSpecified ? fileColumn.unit() : isPosition(column) ? "deg" : "";
        if (unit.isEmpty()
                || isDeclaredByEntry(column, LoadManifest.Column::unit)
                || isDeclared(column, LoadManifest.Column::unit)
                        && (!isSpecified || unit.endsWith("?") || !AngleUnit.isSpecified(column.unit()))) {
            return;
        }
        boolean hasBaseUnit = AngleUnit.isSpecified(column.unit());
        String expected = hasBaseUnit
                ? column.unit()
                : isPosition(column) ? "deg" : addedUnits.computeIfAbsent(column.name(), _ -> unit);
        if (!Units.isSameUnit(unit, expected)) {
            throw file.createError("the column " + column.name() + " has the unit " + unit + ", but " + expected
                    + (hasBaseUnit ? " in the base" : " in the files before it")
                    + "; convert it or, if they are the same, declare its unit in the manifest");
        }
    }

    private boolean isDeclaredByEntry(ColumnSchema column, Function<LoadManifest.Column, @Nullable Object> attribute) {
        return isDeclared(column, declared -> declared.isInherited() ? null : attribute.apply(declared));
    }

    private boolean isDeclared(ColumnSchema column, Function<LoadManifest.Column, @Nullable Object> attribute) {
        return table.columns().stream()
                .anyMatch(declared -> attribute.apply(declared) != null
                        && declared.name().text().equalsIgnoreCase(column.name()));
    }
}

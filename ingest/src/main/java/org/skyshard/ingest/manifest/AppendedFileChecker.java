package org.skyshard.ingest.manifest;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/** Checks that appended files have the columns of their table in the base. Their values are then read as the base's types. */
final class AppendedFileChecker {
    private final LoadManifest.Table table;
    private final TableSchema base;

    /** The base's columns that come from files. */
    private final List<ColumnSchema> columns;

    private final List<String> names;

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
    }

    /** {@code layouts} has one element for each of the table's files. */
    void checkFiles(List<FileLayout> layouts) {
        checkDefinition();
        table.columns().forEach(this::checkDeclaration);
        Set<FileLayout> checkedLayouts = Sets.newIdentityHashSet();
        for (int file = 0; file < layouts.size(); file++) {
            FileLayout layout = layouts.get(file);
            if (checkedLayouts.add(layout)) {
                checkFile(
                        table.files().get(file),
                        ColumnNames.find(names, layout.derivedColumn()) < 0 ? layout.withoutDerivedColumn() : layout);
            }
        }
    }

    /** The manifest may repeat keys of the base's definition, but not change them. */
    private void checkDefinition() {
        List<Integer> position = base.findPositionSources().isEmpty()
                ? List.of(base.raColumn(), base.decColumn())
                : base.findPositionSources();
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
                        && !Units.isSameUnit(declared.unit(), column.unit()))
                || (declared.frame() != null
                        && !declared.frame().equals(column.getCoordinate().frame())
                        && !declared.frame().equals(column.getCoordinate().getEffectiveFrame()))) {
            throw declared.name()
                    .createError("the column '" + column.name()
                            + "' has another type, unit or frame in the base, which an append cannot change");
        }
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
            if (!layout.untypedColumns().contains(index)
                    && !isDeclared(column, LoadManifest.Column::type)
                    && !isConvertible(fileColumn.type(), column)) {
                throw file.createError("the column " + column.name() + " is " + fileColumn.type() + ", but "
                        + column.type() + " in the base; to convert its values, declare that type under 'columns'");
            }
            checkUnit(file, fileColumn, column);
            if (!isDeclared(column, LoadManifest.Column::frame)) {
                PositionColumns.checkSameFrame(file, fileColumn, column);
            }
        }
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

    private void checkUnit(TableFile file, ColumnSchema fileColumn, ColumnSchema column) {
        String unit =
                AngleUnit.isSpecified(fileColumn.unit()) ? fileColumn.unit() : column.isPositionSource() ? "deg" : "";
        if (!unit.isEmpty()
                && AngleUnit.isSpecified(column.unit())
                && !isDeclared(column, LoadManifest.Column::unit)
                && !Units.isSameUnit(unit, column.unit())) {
            throw file.createError("the column " + column.name() + " has the unit " + unit + ", but " + column.unit()
                    + " in the base; convert it or, if they are the same, declare its unit in the manifest");
        }
    }

    private boolean isDeclared(ColumnSchema column, Function<LoadManifest.Column, @Nullable Object> attribute) {
        return table.columns().stream()
                .anyMatch(declared -> attribute.apply(declared) != null
                        && declared.name().text().equalsIgnoreCase(column.name()));
    }
}

package org.skyshard.ingest.manifest;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/** Writes the manifest of an exported release, whose tables' files are {@code TABLE/*.parquet}. */
public final class ManifestFormatter {
    private static final int LINE_WIDTH = 160;

    private ManifestFormatter() {}

    public static String formatManifest(ReleaseSchema release) {
        Map<String, Object> root = new LinkedHashMap<>();
        root.put(release.external() ? "catalog" : "release", release.name());
        root.put("overlap_arcsec", Math.round(release.overlapDegrees() * 3600e6) / 1e6);
        root.put(
                "tables",
                release.tables().stream()
                        .map(table -> describeTable(release, table))
                        .toList());
        return formatYaml(root);
    }

    /** Returns the keys of a table's YAML that its schema determines, for files like those that it was loaded from. */
    static String formatDefinition(ReleaseSchema release, TableSchema table) {
        Map<String, Object> entry = describeTable(release, table);
        entry.keySet().removeAll(Set.of("files", "columns"));
        List<String> sources = getColumnNames(table, table.findPositionSources());
        if (!sources.isEmpty()) {
            entry.put("ra_column", sources.getFirst());
            entry.put("dec_column", sources.getLast());
        }
        if (table.kind() == TableKind.PARTITIONED
                && table.columns()
                        .get(table.idColumn())
                        .description()
                        .equals(SchemaResolver.GENERATED_ID_DESCRIPTION)) {
            entry.put("generated_id_column", entry.remove("id_column"));
        }
        return formatYaml(entry);
    }

    public static String formatYaml(Map<String, Object> root) {
        DumperOptions options = new DumperOptions();
        options.setWidth(LINE_WIDTH);
        options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
        return new Yaml(options).dump(root);
    }

    private static Map<String, Object> describeTable(ReleaseSchema release, TableSchema table) {
        Map<String, Object> entry = new LinkedHashMap<>();
        entry.put("name", release.getSimpleName(table.name()));
        entry.put("kind", table.kind().name().toLowerCase(Locale.ROOT));
        entry.put("description", table.description());
        entry.put("files", new ArrayList<>(List.of(release.getSimpleName(table.name()) + "/*.parquet")));
        if (table.kind() == TableKind.CHILD) {
            entry.put(
                    "parent",
                    release.isValueAdded(table)
                            ? release.parentRelease() + "." + table.parent()
                            : release.getSimpleName(table.parent()));
        }
        entry.put("id_column", getColumnName(table, table.ownIdColumn()));
        entry.put(
                table.kind() == TableKind.CHILD ? "parent_id_column" : "id_column",
                getColumnName(table, table.idColumn()));
        entry.put("ra_column", getColumnName(table, table.raColumn()));
        entry.put("dec_column", getColumnName(table, table.decColumn()));
        if (!table.orderColumns().isEmpty()) {
            entry.put("order_by", getColumnNames(table, table.orderColumns()));
        }
        if (!table.secondaryIndexes().isEmpty()) {
            entry.put(
                    "indexes",
                    table.secondaryIndexes().stream()
                            .map(index -> getColumnNames(table, index))
                            .toList());
        }
        entry.put(
                "columns",
                BoundsColumns.getVisibleColumns(table).stream()
                        .map(ManifestFormatter::describeColumn)
                        .toList());
        entry.values().removeIf(""::equals);
        return entry;
    }

    private static Map<String, Object> describeColumn(ColumnSchema column) {
        Map<String, Object> entry = new LinkedHashMap<>();
        entry.put("name", column.name());
        entry.put("type", Objects.toString(column.geometryType(), column.type().toString()));
        entry.put("unit", column.unit());
        entry.put("ucd", column.ucd());
        Coordinate coordinate = column.coordinate();
        if (coordinate != null && coordinate.isDeclared() && !coordinate.isMixed()) {
            entry.put("frame", PositionColumns.formatFrame(coordinate.frame()));
        } else {
            entry.put("ucd", column.withFrameInUcd().ucd());
            if (column.hasFrameBeyondUcd()) {
                entry.put(
                        "frame",
                        Coordinate.INFERRED_PREFIX
                                + PositionColumns.formatFrame(
                                        column.getCoordinate().frame()));
            }
        }
        entry.put("description", column.description());
        entry.values().removeIf(""::equals);
        return entry;
    }

    private static List<String> getColumnNames(TableSchema table, List<Integer> columns) {
        return columns.stream().map(column -> getColumnName(table, column)).toList();
    }

    private static String getColumnName(TableSchema table, int column) {
        return column == TableSchema.NO_COLUMN
                ? ""
                : table.columns().get(column).name();
    }
}

package org.skyshard.ingest.manifest;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * A syntactically valid manifest whose file patterns have been expanded.
 *
 * @param external true for an external catalog, whose tables have the names {@code CATALOG.TABLE}
 * @param derivation null unless the manifest has a base
 */
public record LoadManifest(
        String release,
        double overlapDegrees,
        List<Table> tables,
        boolean external,
        @Nullable Derivation derivation) {
    public LoadManifest(String release, double overlapDegrees, List<Table> tables, boolean external) {
        this(release, overlapDegrees, tables, external, null);
    }

    /** What a table of the manifest does with the base's table of the same name. */
    public enum Mode {
        NEW,
        APPEND,
        REPLACE,
        DROP
    }

    /**
     * The part of a manifest that refers to its base. {@link #tables} omits the dropped tables.
     *
     * @param source the manifest in a canonical form, without anything that comes from the base
     */
    public record Derivation(ManifestValue base, List<ManifestValue> droppedTables, String source) {}

    /**
     * A table of the manifest.
     *
     * @param idColumn the ID of a partitioned table, or the parent ID of a child
     * @param ownIdColumn the ID of a child's own rows, which gets an index
     * @param generatesIds true if the load adds {@code idColumn} to the files' columns
     * @param orderColumns the columns that sort the child rows of one parent
     * @param indexes the columns of each secondary index
     * @param definition the table's YAML without its files, which a derived release inherits; for an appended table, that of the base
     * @param columnDefaults the base's table if that has no stored definition
     */
    public record Table(
            ManifestValue name,
            TableKind kind,
            String description,
            List<TableFile> files,
            @Nullable ManifestValue idColumn,
            @Nullable ManifestValue raColumn,
            @Nullable ManifestValue decColumn,
            @Nullable ManifestValue parent,
            List<Column> columns,
            @Nullable ManifestValue ownIdColumn,
            boolean generatesIds,
            List<ManifestValue> orderColumns,
            List<List<ManifestValue>> indexes,
            Mode mode,
            String definition,
            @Nullable TableSchema columnDefaults) {
        public @Nullable ManifestValue findGeneratedIdColumn() {
            return generatesIds ? idColumn : null;
        }

        /** This text identifies a stored load, so it omits the components that version 0.1.0 lacks unless they are set. */
        @Override
        public String toString() {
            return "Table[name=%s, kind=%s, description=%s, files=%s, idColumn=%s, raColumn=%s, decColumn=%s, parent=%s, columns=%s%s%s%s%s]"
                    .formatted(
                            name,
                            kind,
                            description,
                            files,
                            idColumn,
                            raColumn,
                            decColumn,
                            parent,
                            columns,
                            ownIdColumn == null ? "" : ", ownIdColumn=" + ownIdColumn,
                            generatesIds ? ", generatesIds=true" : "",
                            orderColumns.isEmpty() ? "" : ", orderColumns=" + orderColumns,
                            indexes.isEmpty() ? "" : ", indexes=" + indexes);
        }
    }

    /**
     * Null components keep what the files say.
     *
     * @param isInherited true if an appended table has the declaration from its definition in the base
     * @param inferredFrame a frame that the column may have, unless its files state one
     */
    public record Column(
            ManifestValue name,
            @Nullable DataType type,
            @Nullable String unit,
            @Nullable String ucd,
            @Nullable String description,
            @Nullable FrameName frame,
            @Nullable GeometryType geometryType,
            boolean isInherited,
            @Nullable FrameName inferredFrame) {
        /** Omits an absent frame or geometry type, for the reason that {@link Table#toString} gives. */
        @Override
        public String toString() {
            return "Column[name=%s, type=%s, unit=%s, ucd=%s, description=%s%s%s]"
                    .formatted(
                            name,
                            type,
                            unit,
                            ucd,
                            description,
                            frame != null
                                    ? ", frame=" + frame
                                    : inferredFrame != null ? ", inferredFrame=" + inferredFrame : "",
                            geometryType == null ? "" : ", geometryType=" + geometryType);
        }
    }

    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}");

    /** Returns the parents, as {@code RELEASE.TABLE}, of the value-added tables. In a derived release, returns those that the base has. */
    public List<ManifestValue> listStoredParents() {
        return tables.stream()
                .flatMap(table -> Stream.ofNullable(table.parent()))
                .filter(parent ->
                        tables.stream().noneMatch(table -> table.name().text().equals(parent.text())))
                .toList();
    }

    /** This text identifies a stored load, like that of a {@link Table}. */
    @Override
    public String toString() {
        if (derivation != null) {
            return derivation.source();
        }
        return "LoadManifest[release=%s, overlapDegrees=%s, tables=%s%s]"
                .formatted(release, overlapDegrees, tables, external ? ", external=true" : "");
    }

    /** Returns why the text cannot name a new release or catalog, or null if it can. */
    public static @Nullable String findReleaseNameProblem(String name) {
        return SchemaNames.isReserved(name) ? "the name '" + name + "' is reserved" : findNameProblem(name);
    }

    /** Returns why the text cannot name a release or a table, or null if it can. */
    public static @Nullable String findNameProblem(String name) {
        if (!VALID_NAME.matcher(name).matches()) {
            return "the name '" + name + "' must be 1 to 64 letters, digits, underscores, hyphens or dots";
        }
        return null;
    }
}

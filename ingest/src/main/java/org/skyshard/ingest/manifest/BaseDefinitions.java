package org.skyshard.ingest.manifest;

import java.io.StringReader;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.frame.FrameDeclarations;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.storage.release.ReleaseManifest;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.Node;

/** Completes the tables of a derived release's manifest with their definitions in the base. */
record BaseDefinitions(ReleaseManifest base) {
    /** The keys that a stored definition omits. A catalog's name, which {@code parent} may include, differs in each version. */
    private static final List<String> UNSTORED_KEYS = List.of("name", "mode", "files", "parent");

    /** Starts a line with the URL-encoded nested column of an entry of {@code files}. It is a comment because version 0.4.0 refuses an unknown key. */
    private static final String NESTED_COLUMN_PREFIX = "# nested_column of files: ";

    /** Starts a line with the URL-encoded {@code id_column} that the parent had when a nested child was loaded with another {@code parent_id_column}. */
    private static final String PARENT_ID_PREFIX = "# id_column of parent: ";

    /** Returns the definition that a release stores for {@code table}, whose files are read from {@code nestedColumns}. */
    static String formatDefinition(YamlMapping table, @Nullable YamlMapping parent, List<String> nestedColumns) {
        String definition = table.formatYaml(UNSTORED_KEYS);
        String nestedColumn = table.findText("nested_column");
        String parentId = parent == null ? null : parent.findText("id_column");
        if (nestedColumn != null
                && parentId != null
                && !parentId.equalsIgnoreCase(table.findText("parent_id_column"))) {
            definition += formatComment(PARENT_ID_PREFIX, parentId);
        }
        return addNestedColumns(definition, nestedColumn, nestedColumns);
    }

    private static String formatComment(String prefix, String value) {
        return prefix + URLEncoder.encode(value, StandardCharsets.UTF_8) + "\n";
    }

    /** Returns the stored definition plus the {@code nestedColumns} of an append. An empty one stays empty, because comments alone are no YAML mapping. */
    String extendDefinition(String simpleName, List<String> nestedColumns) {
        String definition = getDefinition(simpleName);
        return definition.isEmpty()
                ? definition
                : addNestedColumns(
                        definition,
                        parseDefinition(simpleName, definition, ManifestParser.TABLE_KEYS)
                                .findText("nested_column"),
                        nestedColumns);
    }

    private static String addNestedColumns(
            String definition, @Nullable String declaredName, List<String> nestedColumns) {
        return nestedColumns.stream()
                .filter(name -> !name.equals(declaredName))
                .map(name -> formatComment(NESTED_COLUMN_PREFIX, name))
                .filter(line -> !definition.contains(line))
                .collect(Collectors.joining("", definition, ""));
    }

    /** Finds a table by its name without that of the catalog, ignoring case. */
    Optional<TableSchema> findTable(String simpleName) {
        return base.getSchema().tables().stream()
                .filter(table -> getSimpleName(table).equalsIgnoreCase(simpleName))
                .findFirst();
    }

    /** Returns the base's spelling of a table name, or {@code simpleName} if the base has no such table. */
    String resolveName(String simpleName) {
        return findTable(simpleName).map(this::getSimpleName).orElse(simpleName);
    }

    /**
     * Adds the keys that a table without {@code kind} lacks. Read options describe the files together, so a table that has one inherits none.
     * An appended table gets {@code columns} from {@link #listColumnDeclarations} instead, besides its own.
     *
     * @return the table whose columns stand in for the key {@code columns} if the base has no stored definition, otherwise null
     */
    @Nullable
    TableSchema completeTable(YamlMapping table, LoadManifest.Mode mode, List<String> allowedKeys) {
        if (table.containsKey("kind")) {
            return null;
        }
        ManifestValue name = table.getScalar("name");
        TableSchema schema = findTable(name.text())
                .orElseThrow(() -> name.createError("the base " + base.getName() + " has no table '" + name.text()
                        + "'; a new table has a full definition and no mode"));
        YamlMapping described = describeTable(schema);
        String definition = getDefinition(name.text());
        if (definition.isEmpty()) {
            table.addDefaults(described, List.of());
            return schema;
        }
        List<String> excludedKeys =
                new ArrayList<>(ReadOptions.KEYS.stream().anyMatch(table::containsKey) ? ReadOptions.KEYS : List.of());
        if (mode == LoadManifest.Mode.APPEND) {
            excludedKeys.add("columns");
        }
        table.addDefaults(parseDefinition(name.text(), definition, allowedKeys), excludedKeys);
        // An append cannot change parent_id_column, which the definition omits if it was the default.
        List<String> describedKeys =
                mode == LoadManifest.Mode.APPEND ? List.of("parent", "parent_id_column") : List.of("parent");
        table.addDefaults(
                described,
                allowedKeys.stream().filter(key -> !describedKeys.contains(key)).toList());
        return null;
    }

    /** Returns the keys that the schema of {@code table}, a table of the base, determines. */
    YamlMapping describeTable(TableSchema table) {
        return parseDefinition(
                getSimpleName(table),
                ManifestFormatter.formatDefinition(base.getSchema(), table),
                ManifestParser.TABLE_KEYS);
    }

    /**
     * Rejects a nested {@code table} that inherits a {@code parent_id_column} which may have the values of a former ID of {@code parent}.
     * Version 0.4.0 stored the default like a declared value. Call this before the table gets the parent's keys.
     */
    void checkInheritedParentId(YamlMapping table, YamlMapping parent, boolean hasNestedFiles, boolean isAppended) {
        TableSchema child = findTable(table.getScalar("name").text()).orElse(null);
        String parentId = parent.findText("id_column");
        if (child == null || child.parent().isEmpty() || parentId == null || !table.isInherited("parent_id_column")) {
            return;
        }
        String inheritedId = table.getScalar("parent_id_column").text();
        TableSchema baseParent = base.getSchema().getTable(child.parent());
        List<String> baseParentNames = ColumnNames.getNames(baseParent.columns());
        String baseParentId = baseParentNames.get(baseParent.idColumn());
        // In a base that is not derived, the child was loaded with the parent's present ID.
        boolean isParentIdUnchanged = base.getEntry().hasBase()
                ? listComments(child, PARENT_ID_PREFIX).stream().anyMatch(parentId::equalsIgnoreCase)
                : baseParentId.equalsIgnoreCase(parentId);
        boolean mayBeFormerId = findNestedColumn(child) == null
                ? hasNestedFiles && inheritedId.equalsIgnoreCase(baseParentId)
                : isAppended || !table.containsKey("files") || ColumnNames.find(baseParentNames, inheritedId) >= 0;
        if (mayBeFormerId && !isParentIdUnchanged && !inheritedId.equalsIgnoreCase(parentId)) {
            throw table.createError("table " + getSimpleName(child) + " has the parent_id_column '" + inheritedId
                    + "' in the base, which may be a former default, but its parent has the id_column '" + parentId
                    + "'; give the table its own parent_id_column"
                    + (isAppended ? ", which is the one of the two that has the parents' IDs in the new files" : ""));
        }
    }

    /**
     * Selects the column of an appended nested {@code table}'s files that has the parents' IDs. That is the present {@code id_column} of
     * {@code parent} if the table's {@code parent_id_column} is the default or names it, although the stored column has a former name.
     */
    void resolveAppendedParentId(YamlMapping table, YamlMapping parent, boolean hasNestedFiles) {
        TableSchema child = findTable(table.getScalar("name").text()).orElse(null);
        String parentId = parent.findText("id_column");
        if (child == null || child.parent().isEmpty() || parentId == null || !hasNestedFiles) {
            return;
        }
        if (table.isInherited("parent_id_column")) {
            if (hasDefaultParentId(child)) {
                TableInputs.inheritParentIdSource(table, parent);
            } else if (listComments(child, PARENT_ID_PREFIX).isEmpty()) {
                checkInheritedParentId(table, parent, true, true);
            }
        } else if (parentId.equalsIgnoreCase(table.findText("parent_id_column"))) {
            TableInputs.inheritParentIdSource(table, parent);
            table.replaceValue("parent_id_column", describeTable(child));
        }
    }

    /** Returns the stored definition, which is empty if the base lacks the table or its definition. */
    String getDefinition(String simpleName) {
        return findTable(simpleName)
                .map(table -> base.getTableEntry(table.name()).getDefinition())
                .orElse("");
    }

    @Nullable
    String findNestedColumn(TableSchema table) {
        return findStoredText(table, "nested_column");
    }

    /** Returns whether {@code table} is a nested child whose {@code parent_id_column} follows the {@code id_column} of its parent. */
    private boolean hasDefaultParentId(TableSchema table) {
        return findNestedColumn(table) != null && findStoredText(table, "parent_id_column") == null;
    }

    private @Nullable String findStoredText(TableSchema table, String key) {
        String definition = getDefinition(getSimpleName(table));
        return definition.isEmpty()
                ? null
                : parseDefinition(getSimpleName(table), definition, ManifestParser.TABLE_KEYS)
                        .findText(key);
    }

    /** Returns the nested columns that entries of {@code files} or appends named. Version 0.4.0 stored none. */
    List<String> listEntryNestedColumns(TableSchema table) {
        return listComments(table, NESTED_COLUMN_PREFIX);
    }

    private List<String> listComments(TableSchema table, String prefix) {
        return getDefinition(getSimpleName(table))
                .lines()
                .filter(line -> line.startsWith(prefix))
                .map(line -> URLDecoder.decode(line.substring(prefix.length()), StandardCharsets.UTF_8))
                .toList();
    }

    List<Node> listColumnDeclarations(String simpleName, List<String> allowedKeys) {
        String definition = getDefinition(simpleName);
        return definition.isEmpty()
                ? List.of()
                : parseDefinition(simpleName, definition, allowedKeys).findItems("columns");
    }

    /** Rejects a {@code file} of a replaced table that states another unit or frame than a declaration that the table inherits. */
    static void checkInheritedColumns(LoadManifest.Table table, TableFile file, FileLayout layout) {
        List<String> names = ColumnNames.getNames(layout.columns());
        for (LoadManifest.Column declared : table.columns()) {
            int index = declared.isInherited()
                    ? ColumnNames.find(names, declared.name().text())
                    : -1;
            if (index < 0) {
                continue;
            }
            ColumnSchema column = layout.columns().get(index);
            String unit = declared.unit();
            if (unit != null
                    && AngleUnit.isSpecified(unit)
                    && AngleUnit.isSpecified(column.unit())
                    && !column.unit().endsWith("?")
                    && !Units.isSameUnit(unit, column.unit())) {
                throw createConflictError(file, column, "unit " + column.unit(), unit);
            }
            FrameName frame = declared.frame();
            Coordinate coordinate = column.getCoordinate();
            if (frame != null
                    && FrameDeclarations.hasStatedFrame(column)
                    && !coordinate.getEffectiveFrame().equals(frame.isAlignedWithIcrs() ? FrameName.ICRS : frame)) {
                throw createConflictError(file, column, "frame " + coordinate.frame(), frame.toString());
            }
        }
    }

    private static SkyshardException createConflictError(
            TableFile file, ColumnSchema column, String stated, String inherited) {
        return file.createError(
                "the column " + column.name() + " has the " + stated + ", but the base's manifest declares " + inherited
                        + "; give the replaced table its own 'columns', which may be []");
    }

    private YamlMapping parseDefinition(String simpleName, String definition, List<String> allowedKeys) {
        return new YamlMapping(
                "the definition of table " + simpleName + " in " + base.getName(),
                new Yaml().compose(new StringReader(definition)),
                "a table",
                allowedKeys);
    }

    private String getSimpleName(TableSchema table) {
        return base.getSchema().getSimpleName(table.name());
    }
}

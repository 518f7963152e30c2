package org.skyshard.ingest.manifest;

import com.google.common.base.Strings;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.TableFile;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;

/** Resolves the keys {@code files}, {@code nested_column} and {@code exclude_columns} of a manifest's tables. */
final class TableInputs {
    /** An entry of {@code files}. {@code nestedColumn} is empty for the files' own rows. */
    private record Entry(ManifestValue pattern, String nestedColumn) {}

    private static final List<String> ENTRY_KEYS = List.of("path", "nested_column");

    /** A derived key, which no manifest can give: the column of the nested files that has the values of {@code parent_id_column}. */
    private static final String PARENT_ID_SOURCE_KEY = "parent_id_source";

    private final String fileName;
    private final FilePatterns patterns;

    TableInputs(String fileName, FilePatterns patterns) {
        this.fileName = fileName;
        this.patterns = patterns;
    }

    /** Gives a child with {@code nested_column} the files and the ID of its {@code parent}, unless it has its own. */
    static void inheritKeys(YamlMapping table, YamlMapping parent) {
        if (table.findScalar("nested_column") != null) {
            table.inheritValue("files", parent, "files");
            table.inheritValue("parent_id_column", parent, "id_column");
        }
    }

    /** Makes an appended nested {@code table} read its {@code parent_id_column} from the current {@code id_column} of {@code parent}, which may have been renamed. */
    static void inheritParentIdSource(YamlMapping table, YamlMapping parent) {
        table.inheritValue(PARENT_ID_SOURCE_KEY, parent, "id_column");
    }

    List<TableFile> findFiles(YamlMapping table) {
        List<Entry> entries = table.getItems("files").stream()
                .map(item -> parseEntry(table, item))
                .toList();
        if (entries.isEmpty()) {
            throw table.createError("the table lists no files");
        }
        List<String> excludedColumns = table.findItems("exclude_columns").stream()
                .map(item -> table.toScalar(item, "a column of exclude_columns").text())
                .toList();
        String parentIdColumn = Strings.nullToEmpty(table.findText("parent_id_column"));
        String sourceColumn = table.findText(PARENT_ID_SOURCE_KEY);
        String fileIdColumn =
                sourceColumn == null || sourceColumn.equalsIgnoreCase(parentIdColumn) ? parentIdColumn : sourceColumn;
        List<TableFile> files = new ArrayList<>();
        Multimaps.index(entries, Entry::nestedColumn).asMap().forEach((nestedColumn, group) -> {
            ColumnSelection selection = new ColumnSelection(
                    nestedColumn,
                    nestedColumn.isEmpty() ? "" : fileIdColumn,
                    nestedColumn.isEmpty() || fileIdColumn.equals(parentIdColumn) ? "" : parentIdColumn,
                    excludedColumns,
                    table.isInherited("exclude_columns"));
            patterns.findFiles(group.stream().map(Entry::pattern).toList())
                    .forEach(file -> files.add(file.withSelection(selection)));
        });
        return files;
    }

    /** Excludes from each of a parent's {@code files} the nested columns that {@code childFiles} load from it. */
    static List<TableFile> excludeNestedColumns(List<TableFile> files, List<TableFile> childFiles) {
        ListMultimap<Path, TableFile> childFilesByPath =
                Multimaps.index(childFiles, file -> file.path().normalize());
        Interner<ColumnSelection> selections = Interners.newStrongInterner();
        return files.stream()
                .map(file -> {
                    List<String> names = new ArrayList<>(file.selection().excludedColumns());
                    childFilesByPath.get(file.path().normalize()).stream()
                            .map(child -> child.selection().nestedColumn())
                            .filter(name -> !name.isEmpty())
                            .forEach(names::add);
                    return file.selection().nestedColumn().isEmpty()
                            ? file.withSelection(selections.intern(new ColumnSelection(
                                    "", "", "", names, file.selection().inheritsExclusions())))
                            : file;
                })
                .toList();
    }

    boolean hasNestedColumn(YamlMapping table) {
        return table.findItems("files").stream()
                .anyMatch(item -> !parseEntry(table, item).nestedColumn.isEmpty());
    }

    /** Returns the nested columns from which the entries of {@code files} are read. */
    List<String> listNestedColumns(YamlMapping table) {
        return table.findItems("files").stream()
                .map(item -> parseEntry(table, item).nestedColumn)
                .filter(name -> !name.isEmpty())
                .distinct()
                .toList();
    }

    private Entry parseEntry(YamlMapping table, Node item) {
        if (item instanceof MappingNode) {
            YamlMapping entry = new YamlMapping(fileName, item, "an entry of files", ENTRY_KEYS);
            return new Entry(
                    entry.getScalar("path"), entry.getScalar("nested_column").text());
        }
        return new Entry(table.toScalar(item, "a file pattern"), Strings.nullToEmpty(table.findText("nested_column")));
    }
}

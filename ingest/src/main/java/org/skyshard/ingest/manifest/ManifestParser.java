package org.skyshard.ingest.manifest;

import com.google.common.base.Enums;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.storage.release.ReleaseManifest;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads and validates a manifest; docs/loading.md describes the format. Every error is INVALID_INPUT. */
public final class ManifestParser {
    private static final List<String> ROOT_KEYS = List.of("release", "catalog", "base", "overlap_arcsec", "tables");
    static final List<String> TABLE_KEYS = List.of(
            "name",
            "mode",
            "kind",
            "description",
            "files",
            "nested_column",
            "exclude_columns",
            "format",
            "delimiter",
            "header",
            "skip_lines",
            "empty_lines",
            "column_names",
            "id_column",
            "generated_id_column",
            "parent",
            "parent_id_column",
            "ra_column",
            "dec_column",
            "order_by",
            "indexes",
            "columns");
    private static final List<String> COLUMN_KEYS = List.of("name", "type", "unit", "ucd", "description", "frame");
    private static final List<TableKind> KINDS = List.of(TableKind.PARTITIONED, TableKind.CHILD, TableKind.REPLICATED);
    private static final List<DataType> TYPES = Arrays.stream(DataType.values())
            .filter(type -> type != DataType.BINARY && !type.isArray())
            .toList();
    private static final List<LoadManifest.Mode> MODES =
            List.of(LoadManifest.Mode.APPEND, LoadManifest.Mode.REPLACE, LoadManifest.Mode.DROP);
    public static final double DEFAULT_OVERLAP_ARCSEC = 60;
    private static final int MAXIMUM_OVERLAP_ARCSEC = 36_000;
    private static final int MAXIMUM_CODE_POINTS = 64 << 20;

    private final String fileName;
    private final TableInputs inputs;

    /** For each partitioned table, the files of its children that have a nested column. */
    private final ListMultimap<YamlMapping, TableFile> nestedChildFiles = ArrayListMultimap.create();

    private @Nullable BaseDefinitions definitions;

    private ManifestParser(Path path) {
        fileName = path.toString();
        inputs =
                new TableInputs(fileName, new FilePatterns(path.toAbsolutePath().resolveSibling("")));
    }

    /** Parses a manifest that has no base. */
    public static LoadManifest parseManifest(Path path) {
        return parseManifest(path, (_, base) -> {
            throw base.createError("the base '" + base.text() + "' is unknown");
        });
    }

    /** {@code baseResolver} receives the release's name and the value of {@code base}, and returns the manifest that defines the tables. */
    public static LoadManifest parseManifest(
            Path path, BiFunction<String, ManifestValue, ReleaseManifest> baseResolver) {
        return new ManifestParser(path).parseRoot(readDocument(path), baseResolver);
    }

    private static Node readDocument(Path path) {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(MAXIMUM_CODE_POINTS);
        options.setMergeOnCompose(true);
        TableFile file = new TableFile(path, path.toString());
        try (Reader reader = new UnicodeReader(Files.newInputStream(path))) {
            Node root = new Yaml(options).compose(reader);
            if (root == null) {
                throw file.createError("the manifest is empty");
            }
            return root;
        } catch (MarkedYAMLException e) {
            throw new ManifestValue("", YamlMapping.formatLocation(file.name(), e.getProblemMark()))
                    .createError("invalid YAML: " + e.getProblem());
        } catch (NoSuchFileException e) {
            throw file.createError("no such file; the coordinator and all workers must see the manifest's files");
        } catch (IOException | YAMLException e) {
            throw file.createError(
                    e.getCause() instanceof CharacterCodingException
                            ? "the manifest is not UTF-8 text"
                            : "cannot read the manifest: " + e.getMessage());
        }
    }

    private LoadManifest parseRoot(Node node, BiFunction<String, ManifestValue, ReleaseManifest> baseResolver) {
        YamlMapping root = new YamlMapping(fileName, node, "the manifest", ROOT_KEYS);
        ManifestValue catalog = root.findScalar("catalog");
        if (catalog != null && root.findScalar("release") != null) {
            throw catalog.createError("a manifest has either the key 'release' or 'catalog', not both");
        }
        String release = checkName(
                        catalog == null ? root.getScalar("release") : catalog, LoadManifest::findReleaseNameProblem)
                .text();
        String tablePrefix = catalog == null ? "" : release + ".";
        double overlapDegrees = parseOverlap(root.findScalar("overlap_arcsec")) / 3600;
        ManifestValue baseName = root.findScalar("base");
        if (baseName != null) {
            ReleaseManifest base = baseResolver.apply(release, baseName);
            checkBase(root, base.getSchema(), overlapDegrees);
            overlapDegrees = base.getSchema().overlapDegrees();
            definitions = new BaseDefinitions(base);
        }
        List<YamlMapping> mappings = root.getItems("tables").stream()
                .map(item -> new YamlMapping(fileName, item, "a table", TABLE_KEYS))
                .toList();
        if (mappings.isEmpty()) {
            throw root.createError("the manifest lists no tables");
        }
        Map<String, YamlMapping> tablesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (YamlMapping table : mappings) {
            ManifestValue name = checkName(table.getScalar("name"), LoadManifest::findNameProblem);
            if (tablesByName.put(name.text(), table) != null) {
                throw name.createError("duplicate table name '" + name.text() + "'");
            }
        }

        List<ManifestValue> droppedTables = new ArrayList<>();
        Map<YamlMapping, @Nullable TableSchema> columnDefaults = new LinkedHashMap<>();
        for (YamlMapping table : mappings) {
            LoadManifest.Mode mode = parseMode(table);
            if (mode == LoadManifest.Mode.DROP) {
                if (table.containsKey("files")) {
                    throw table.createError("files does not apply to a table with mode drop");
                }
                droppedTables.add(resolveName(table.getScalar("name"), tablePrefix));
                tablesByName.remove(table.getScalar("name").text());
            } else {
                columnDefaults.put(
                        table,
                        definitions == null || mode == LoadManifest.Mode.NEW
                                ? null
                                : definitions.completeTable(table, mode, TABLE_KEYS));
            }
        }
        columnDefaults.keySet().forEach(table -> resolveNestedChild(table, tablesByName, tablePrefix));
        return new LoadManifest(
                release,
                overlapDegrees,
                columnDefaults.keySet().stream()
                        .map(table -> parseTable(table, tablesByName, tablePrefix, columnDefaults.get(table)))
                        .toList(),
                catalog != null,
                baseName == null
                        ? null
                        : new LoadManifest.Derivation(baseName, droppedTables, root.formatYaml(List.of())));
    }

    private static void checkBase(YamlMapping root, ReleaseSchema base, double overlapDegrees) {
        if (base.external() != root.containsKey("catalog")) {
            throw root.getScalar("base")
                    .createError("the base " + base.name()
                            + (base.external()
                                    ? " is an external catalog, so the manifest needs the key 'catalog'"
                                    : " is a survey release, so the manifest needs the key 'release'"));
        }
        if (!base.parentRelease().isEmpty()) {
            throw root.getScalar("base")
                    .createError("catalog " + base.name()
                            + " has value-added tables, and so cannot be a base; load all files of the new catalog");
        }
        if (root.containsKey("overlap_arcsec") && (float) overlapDegrees != (float) base.overlapDegrees()) {
            throw root.getScalar("overlap_arcsec")
                    .createError("overlap_arcsec must be omitted or equal that of the base " + base.name()
                            + ", which is " + (float) (base.overlapDegrees() * 3600));
        }
    }

    private LoadManifest.Mode parseMode(YamlMapping table) {
        ManifestValue mode = table.findScalar("mode");
        if (mode != null && definitions == null) {
            throw mode.createError("mode needs the key 'base' in the manifest");
        }
        if (mode == null && definitions != null && !table.containsKey("kind")) {
            throw table.createError(
                    "a table needs the key 'mode' (append, replace or drop) or, if it is new, a full definition with 'kind'");
        }
        return mode == null ? LoadManifest.Mode.NEW : parseConstant(mode, "mode", MODES);
    }

    private ManifestValue resolveName(ManifestValue name, String tablePrefix) {
        return new ManifestValue(
                tablePrefix + (definitions == null ? name.text() : definitions.resolveName(name.text())),
                name.location());
    }

    private static double parseOverlap(@Nullable ManifestValue value) {
        if (value == null) {
            return DEFAULT_OVERLAP_ARCSEC;
        }
        Double arcsec = Doubles.tryParse(value.text());
        if (arcsec == null || !(arcsec >= 0 && arcsec <= MAXIMUM_OVERLAP_ARCSEC)) {
            throw value.createError("overlap_arcsec must be a number from 0 to " + MAXIMUM_OVERLAP_ARCSEC + ", but is '"
                    + value.text() + "'");
        }
        return arcsec;
    }

    private LoadManifest.Table parseTable(
            YamlMapping table,
            Map<String, YamlMapping> tablesByName,
            String tablePrefix,
            @Nullable TableSchema columnDefaults) {
        TableKind kind = parseKind(table);
        List<String> inapplicableKeys = kind == TableKind.CHILD
                ? List.of("generated_id_column")
                : kind == TableKind.PARTITIONED
                        ? List.of("parent", "parent_id_column")
                        : List.of("id_column", "generated_id_column", "parent", "parent_id_column");
        for (String key : inapplicableKeys) {
            ManifestValue value = table.findScalar(key);
            if (value != null) {
                throw value.createError(key + " does not apply to a table of kind "
                        + table.getScalar("kind").text());
            }
        }
        ManifestValue idColumn = switch (kind) {
            case PARTITIONED -> parseIdColumn(table);
            case CHILD -> table.getScalar("parent_id_column");
            case REPLICATED, ATTACHED, RESULT -> null;
        };
        boolean hasPosition = table.findScalar("ra_column") != null || table.findScalar("dec_column") != null;
        List<LoadManifest.Column> columns = new ArrayList<>();
        boolean inheritsColumns = parseMode(table) == LoadManifest.Mode.REPLACE && table.isInherited("columns");
        table.findItems("columns").forEach(item -> columns.add(parseColumn(item, inheritsColumns)));
        String definition = columnDefaults == null
                ? BaseDefinitions.formatDefinition(
                        table, findParentKeys(table, tablesByName, tablePrefix), inputs.listNestedColumns(table))
                : "";
        if (definitions != null && parseMode(table) == LoadManifest.Mode.APPEND) {
            String name = table.getScalar("name").text();
            definition = definitions.extendDefinition(name, inputs.listNestedColumns(table));
            definitions.listColumnDeclarations(name, TABLE_KEYS).forEach(item -> columns.add(parseColumn(item, true)));
        }
        return new LoadManifest.Table(
                resolveName(table.getScalar("name"), tablePrefix),
                kind,
                Objects.requireNonNullElse(table.findText("description"), ""),
                findFiles(table),
                idColumn,
                hasPosition ? table.getScalar("ra_column") : null,
                hasPosition ? table.getScalar("dec_column") : null,
                kind == TableKind.CHILD ? findParent(table.getScalar("parent"), tablesByName, tablePrefix) : null,
                columns,
                kind == TableKind.CHILD ? table.findScalar("id_column") : null,
                table.findScalar("generated_id_column") != null,
                parseOrderColumns(table, kind),
                table.findItems("indexes").stream()
                        .map(item -> table.toScalars(item, "a column of an index"))
                        .toList(),
                parseMode(table),
                definition,
                columnDefaults);
    }

    private static List<ManifestValue> parseOrderColumns(YamlMapping table, TableKind kind) {
        List<ManifestValue> names = table.findItems("order_by").stream()
                .map(item -> table.toScalar(item, "a column of order_by"))
                .toList();
        if (!names.isEmpty() && kind != TableKind.CHILD) {
            throw names.getFirst().createError("order_by applies only to a table of kind child");
        }
        return names;
    }

    private static ManifestValue parseIdColumn(YamlMapping table) {
        ManifestValue generated = table.findScalar("generated_id_column");
        if ((generated == null) == (table.findScalar("id_column") == null)) {
            throw table.createError(
                    "a partitioned table needs either the key 'id_column' or, if its files have no ID, 'generated_id_column'");
        }
        return generated == null ? table.getScalar("id_column") : generated;
    }

    private static String getParentName(YamlMapping table, String tablePrefix) {
        String parentName = Objects.requireNonNullElse(table.findText("parent"), "");
        return parentName.substring(parentName.startsWith(tablePrefix) ? tablePrefix.length() : 0);
    }

    /** Returns the keys of the parent of {@code table}, from the manifest or else from the base. */
    private @Nullable YamlMapping findParentKeys(
            YamlMapping table, Map<String, YamlMapping> tablesByName, String tablePrefix) {
        String parentName = getParentName(table, tablePrefix);
        YamlMapping parent = tablesByName.get(parentName);
        return parent != null || definitions == null
                ? parent
                : definitions
                        .findTable(parentName)
                        .map(definitions::describeTable)
                        .orElse(null);
    }

    private void resolveNestedChild(YamlMapping table, Map<String, YamlMapping> tablesByName, String tablePrefix) {
        YamlMapping parent = tablesByName.get(getParentName(table, tablePrefix));
        YamlMapping parentKeys = findParentKeys(table, tablesByName, tablePrefix);
        if (definitions != null && parentKeys != null) {
            LoadManifest.Mode mode = parseMode(table);
            if (mode == LoadManifest.Mode.REPLACE) {
                parent = parentKeys;
                definitions.checkInheritedParentId(table, parentKeys, inputs.hasNestedColumn(table), false);
            } else if (mode == LoadManifest.Mode.APPEND) {
                definitions.resolveAppendedParentId(
                        table, parentKeys, table.containsKey("nested_column") || inputs.hasNestedColumn(table));
            }
        }
        if (parent != null) {
            TableInputs.inheritKeys(table, parent);
            if (inputs.hasNestedColumn(table)) {
                nestedChildFiles.putAll(parent, inputs.findFiles(table));
            }
        }
    }

    private List<TableFile> findFiles(YamlMapping table) {
        ReadOptions options = parseReadOptions(table);
        return TableInputs.excludeNestedColumns(inputs.findFiles(table), nestedChildFiles.get(table)).stream()
                .map(file -> file.withOptions(options))
                .toList();
    }

    private static ReadOptions parseReadOptions(YamlMapping table) {
        ReadOptions options = ReadOptions.NONE;
        for (String key : ReadOptions.KEYS) {
            boolean isNameList = key.equals("column_names") && table.isList(key);
            List<ManifestValue> values = isNameList
                    ? table.getItems(key).stream()
                            .map(item -> table.toScalar(item, "a column name"))
                            .toList()
                    : Stream.ofNullable(table.findUnstrippedScalar(key)).toList();
            if (values.isEmpty()) {
                continue;
            }
            try {
                options = isNameList
                        ? options.withColumnNames(
                                values.stream().map(ManifestValue::text).toList())
                        : options.withOption(key, values.getFirst().text());
            } catch (SkyshardException e) {
                throw values.getFirst().createError(String.valueOf(e.getMessage()));
            }
        }
        return options;
    }

    private ManifestValue findParent(ManifestValue name, Map<String, YamlMapping> tablesByName, String tablePrefix) {
        boolean hasPrefix = name.text().startsWith(tablePrefix);
        String simpleName = name.text().substring(hasPrefix ? tablePrefix.length() : 0);
        YamlMapping parent = tablesByName.get(simpleName);
        if (parent == null
                && definitions != null
                && definitions.findTable(simpleName).isPresent()) {
            return resolveName(new ManifestValue(simpleName, name.location()), tablePrefix);
        }
        if (parent == null && !hasPrefix && name.text().contains(".")) {
            if (definitions != null) {
                throw name.createError("the parent '" + name.text()
                        + "' is in another release, but a catalog with a base cannot have value-added tables");
            }
            return name;
        }
        if (parent == null || parseKind(parent) != TableKind.PARTITIONED) {
            throw name.createError("the parent '" + name.text() + "' is not a partitioned table of this manifest"
                    + (tablePrefix.isEmpty() && name.text().contains(".")
                            ? "; a value-added table needs the key 'catalog' in place of 'release'"
                            : ""));
        }
        if (parent.findScalar("generated_id_column") != null) {
            throw name.createError(
                    "the parent '" + name.text() + "' has generated_id_column, so no file can refer to its IDs");
        }
        return resolveName(new ManifestValue(parent.getScalar("name").text(), name.location()), tablePrefix);
    }

    private LoadManifest.Column parseColumn(Node node, boolean isInherited) {
        YamlMapping column = new YamlMapping(fileName, node, "a column", COLUMN_KEYS);
        ManifestValue type = column.findScalar("type");
        ManifestValue frame = column.findScalar("frame");
        GeometryType geometryType = type == null
                ? null
                : Enums.getIfPresent(GeometryType.class, type.text().toUpperCase(Locale.ROOT))
                        .orNull();
        boolean isInferred = frame != null && frame.text().startsWith(Coordinate.INFERRED_PREFIX);
        FrameName frameName = frame == null
                ? null
                : PositionColumns.parseFrame(
                        new ManifestValue(frame.text().replace(Coordinate.INFERRED_PREFIX, ""), frame.location()));
        return new LoadManifest.Column(
                column.getScalar("name"),
                type == null ? null : geometryType != null ? DataType.VARCHAR : parseType(type),
                column.findText("unit"),
                column.findText("ucd"),
                column.findText("description"),
                isInferred ? null : frameName,
                geometryType,
                isInherited,
                isInferred ? frameName : null);
    }

    private static DataType parseType(ManifestValue value) {
        if (value.text().matches("[^\\[]+\\[]")) {
            return parseType(new ManifestValue(value.text().replace("[]", "").strip(), value.location()))
                    .getArrayType();
        }
        return switch (value.text().toUpperCase(Locale.ROOT).replace(" ", "")) {
            case "BOOL" -> DataType.BOOLEAN;
            case "SHORT", "INT16" -> DataType.SMALLINT;
            case "INT", "INT32" -> DataType.INTEGER;
            case "LONG", "INT64" -> DataType.BIGINT;
            case "FLOAT", "FLOAT32" -> DataType.REAL;
            case "DOUBLEPRECISION", "FLOAT64" -> DataType.DOUBLE;
            case "CHAR", "STRING", "TEXT" -> DataType.VARCHAR;
            case "DECIMAL(38,0)" -> DataType.DECIMAL;
            default -> parseConstant(value, "type", TYPES);
        };
    }

    private static TableKind parseKind(YamlMapping table) {
        return parseConstant(table.getScalar("kind"), "kind", KINDS);
    }

    private static <T extends Enum<T>> T parseConstant(ManifestValue value, String key, List<T> constants) {
        return constants.stream()
                .filter(constant -> constant.name().equalsIgnoreCase(value.text()))
                .findFirst()
                .orElseThrow(() -> value.createError("unknown " + key + " '" + value.text() + "'; expected one of "
                        + constants.stream()
                                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(", "))));
    }

    private static ManifestValue checkName(ManifestValue name, Function<String, @Nullable String> findProblem) {
        String problem = findProblem.apply(name.text());
        if (problem != null) {
            throw name.createError(problem);
        }
        return name;
    }
}

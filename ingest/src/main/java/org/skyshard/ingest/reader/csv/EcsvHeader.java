package org.skyshard.ingest.reader.csv;

import com.google.common.primitives.Doubles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.column.AstropyMasks;
import org.skyshard.ingest.reader.input.TableFile;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** The YAML comments of an ECSV file, and the row of names that follows them. The cells of {@code jsonColumns} are JSON values. */
public record EcsvHeader(
        AstropyMasks masks,
        CsvHeader csvHeader,
        List<ColumnSchema> jsonColumns,
        List<ColumnSchema> arrayColumns,
        Map<String, String> keywords) {
    public static EcsvHeader readHeader(TableFile file) throws IOException {
        StringBuilder yaml = new StringBuilder();
        try (BufferedReader text = new BufferedReader(file.openText())) {
            long lineNumber = 1;
            for (String line; (line = text.readLine()) != null; lineNumber++) {
                if (!line.isBlank() && !line.startsWith("#")) {
                    return createHeader(file, parseYaml(file, yaml.toString()), line, lineNumber);
                }
                if (line.startsWith("# ") && !line.startsWith("# %ECSV")) {
                    yaml.append(line, 2, line.length());
                }
                yaml.append('\n');
            }
        }
        throw file.createError("the file has no header with column names");
    }

    /** Returns the columns that astropy's YAML declares, which it also stores in Parquet files. */
    public static List<ColumnSchema> parseColumns(TableFile file, String yaml) {
        return describeColumns(file, parseYaml(file, yaml));
    }

    public static Map<String, String> parseKeywords(TableFile file, String yaml) {
        return getKeywords(parseYaml(file, yaml));
    }

    /** Returns the scalars and times of the table's {@code meta} by uppercase key. A time is a year. */
    private static Map<String, String> getKeywords(@Nullable Node root) {
        Map<String, String> keywords = new HashMap<>();
        Node meta = findValue(root, "meta");
        // Astropy keeps the keywords of an IPAC table in a mapping of their own.
        Stream.concat(streamEntries(meta), streamEntries(findValue(meta, "keywords")))
                .forEach(entry -> {
                    if (entry.getKeyNode() instanceof ScalarNode key) {
                        Node value = entry.getValueNode();
                        keywords.put(
                                key.getValue().toUpperCase(Locale.ROOT),
                                value instanceof ScalarNode scalar
                                        ? (scalar.getTag().equals(Tag.NULL)
                                                ? ""
                                                : scalar.getValue().strip())
                                        : findValue(value, "jd1") != null
                                                ? formatYear(value)
                                                : getText(value, "value"));
                    }
                });
        return keywords;
    }

    private static List<ColumnSchema> describeColumns(TableFile file, @Nullable Node root) {
        return listColumnNodes(file, root).stream()
                .map(column -> annotateSkyCoordinate(root, describeColumn(column)))
                .toList();
    }

    /** Gives the columns of each SkyCoord in astropy's {@code yaml} its frame. */
    public static List<ColumnSchema> annotateSkyCoordinates(TableFile file, String yaml, List<ColumnSchema> columns) {
        Node root = yaml.isEmpty() ? null : parseYaml(file, yaml);
        return columns.stream()
                .map(column -> annotateSkyCoordinate(root, column))
                .toList();
    }

    /** Astropy writes the SkyCoord or frame object {@code position} as columns such as {@code position.ra}. */
    private static ColumnSchema annotateSkyCoordinate(@Nullable Node root, ColumnSchema column) {
        int separator = column.name().lastIndexOf('.');
        Axis axis = switch (column.name().substring(separator + 1)) {
            case "ra", "l", "lon", "sgl", "az", "ha" -> Axis.LONGITUDE;
            case "dec", "b", "lat", "sgb", "alt" -> Axis.LATITUDE;
            default -> Axis.UNKNOWN;
        };
        Node skyCoordinate = separator < 0
                ? null
                : findValue(
                        findValue(findValue(root, "meta"), "__serialized_columns__"),
                        column.name().substring(0, separator));
        String className = getText(skyCoordinate, "__class__");
        String system = className.contains(".builtin_frames.")
                ? className.substring(className.lastIndexOf('.') + 1)
                : getText(skyCoordinate, "frame");
        if (axis == Axis.UNKNOWN || system.isEmpty()) {
            return column;
        }
        FrameName frame = FrameName.create(
                system,
                formatYear(findValue(skyCoordinate, "equinox")),
                formatYear(findValue(skyCoordinate, "obstime")));
        return column.withCoordinate(
                new Coordinate(frame, axis, column.getCoordinate().unit(), Evidence.DECLARED));
    }

    /** Returns an empty string if {@code time} is absent, and text that is no year if it varies by row. */
    private static String formatYear(@Nullable Node time) {
        Double days = Doubles.tryParse(getText(time, "jd1"));
        Double fraction = Doubles.tryParse(getText(time, "jd2"));
        if (days == null || fraction == null) {
            return time instanceof MappingNode ? "varying" : "";
        }
        return FrameName.formatModifiedJulianDate(days - 2400000.5 + fraction);
    }

    private static List<Node> listColumnNodes(TableFile file, @Nullable Node root) {
        if (!(findValue(root, "datatype") instanceof SequenceNode columns)) {
            throw file.createError("invalid ECSV header: it has no datatype list");
        }
        return columns.getValue();
    }

    /** Builds only the node graph and constructs no object, so the tags of astropy and Python are harmless. */
    private static @Nullable Node parseYaml(TableFile file, String yaml) {
        LoaderOptions options = new LoaderOptions();
        options.setTagInspector(_ -> true);
        options.setMaxAliasesForCollections(Integer.MAX_VALUE);
        try {
            return new Yaml(options).compose(new StringReader(yaml));
        } catch (YAMLException e) {
            throw file.createError(
                    "invalid ECSV header: " + String.valueOf(e.getMessage()).replaceAll("\\s+", " "));
        }
    }

    private static EcsvHeader createHeader(TableFile file, @Nullable Node root, String names, long lineNumber) {
        Delimiter delimiter = getText(root, "delimiter").equals(",") ? Delimiter.COMMA : Delimiter.SPACES;
        return new EcsvHeader(
                new AstropyMasks(
                        describeColumns(file, root),
                        findValue(findValue(root, "meta"), "__serialized_columns__") != null),
                new CsvHeader(delimiter, CsvRow.parseLine(lineNumber, names, delimiter)),
                listColumnsOfSubtype(file, root, "json"),
                listColumnsOfSubtype(file, root, ".*]"),
                getKeywords(root));
    }

    private static List<ColumnSchema> listColumnsOfSubtype(TableFile file, @Nullable Node root, String pattern) {
        return listColumnNodes(file, root).stream()
                .filter(column -> getText(column, "subtype").matches(pattern))
                .map(EcsvHeader::describeColumn)
                .toList();
    }

    private static DataType parseType(String datatype) {
        return switch (datatype) {
            case "bool" -> DataType.BOOLEAN;
            case "int8", "uint8", "int16" -> DataType.SMALLINT;
            case "uint16", "int32" -> DataType.INTEGER;
            case "uint32", "int64" -> DataType.BIGINT;
            case "uint64" -> DataType.DECIMAL;
            case "float16", "float32" -> DataType.REAL;
            case "float64", "float128" -> DataType.DOUBLE;
            default -> datatype.matches("datetime64\\[(D|m|[mun]?s)]") ? DataType.TIMESTAMP : DataType.VARCHAR;
        };
    }

    private static ColumnSchema describeColumn(Node column) {
        String subtype = getText(column, "subtype");
        DataType type = subtype.matches("(bool|u?int\\d+|float\\d+|str\\w*)\\[(\\d+|null)]")
                ? parseType(subtype.substring(0, subtype.indexOf('['))).getArrayType()
                : parseType(getText(column, "datatype"));
        return new ColumnSchema(
                getText(column, "name").strip(),
                type,
                getText(column, "unit"),
                getText(findValue(column, "meta"), "ucd"),
                getText(column, "description"));
    }

    private static String getText(@Nullable Node mapping, String key) {
        return findValue(mapping, key) instanceof ScalarNode scalar
                        && !scalar.getTag().equals(Tag.NULL)
                ? scalar.getValue()
                : "";
    }

    /** An ordered mapping is a sequence of mappings. */
    private static Stream<NodeTuple> streamEntries(@Nullable Node mapping) {
        Stream<Node> parts =
                mapping instanceof SequenceNode sequence ? sequence.getValue().stream() : Stream.ofNullable(mapping);
        return parts.flatMap(
                part -> part instanceof MappingNode entries ? entries.getValue().stream() : Stream.empty());
    }

    private static @Nullable Node findValue(@Nullable Node mapping, String key) {
        return streamEntries(mapping)
                .filter(entry -> entry.getKeyNode() instanceof ScalarNode name
                        && name.getValue().equals(key))
                .map(NodeTuple::getValueNode)
                .findFirst()
                .orElse(null);
    }
}

package org.skyshard.ingest.hats;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestFormatter;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;

/** The YAML of {@code ManifestFormatter}, which decides the tables that a HATS export converts and is edited to load them again. */
public final class ExportManifest {
    /**
     * The components of a table that the conversion needs.
     *
     * @param idColumn the ID of a partitioned table, or the parent ID of a child table
     */
    public record Table(
            String name,
            List<ColumnSchema> columns,
            int idColumn,
            int raColumn,
            int decColumn,
            List<Integer> orderColumns) {}

    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final JsonNode root;
    private final List<HatsSchema> catalogs = new ArrayList<>();

    /** {@code nonEmptyTables} has simple names. HATS has no catalog without partitions. */
    public ExportManifest(String yaml, Set<String> nonEmptyTables) {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(Integer.MAX_VALUE);
        root = MAPPER.valueToTree(new Yaml(options).load(yaml));
        for (JsonNode entry : root.path("tables")) {
            if (entry.path("kind").asText().equals("partitioned")
                    && entry.has("ra_column")
                    && nonEmptyTables.contains(entry.path("name").asText())) {
                catalogs.add(convertEntries((ObjectNode) entry));
            }
        }
    }

    public List<HatsSchema> getCatalogs() {
        return catalogs;
    }

    /** Returns the manifest of the HATS export. */
    public String formatYaml() {
        return ManifestFormatter.formatYaml(MAPPER.convertValue(root, new TypeReference<Map<String, Object>>() {}));
    }

    private HatsSchema convertEntries(ObjectNode parentEntry) {
        Table parent = parseTable(parentEntry);
        List<Table> children = new ArrayList<>();
        for (JsonNode entry : root.path("tables")) {
            if (entry.path("parent").asText().equals(parent.name)
                    && HatsSchema.canNest(parent, parseTable(entry), children)) {
                children.add(parseTable(entry));
                entry.withArrayProperty("files")
                        .addObject()
                        .put("path", parent.name)
                        .put("nested_column", children.getLast().name);
            }
        }
        HatsSchema schema =
                new HatsSchema(parent, children, root.path("overlap_arcsec").asDouble());
        parentEntry.putArray("files").add(parent.name);
        if (schema.findStoredIndexColumn() < 0) {
            parentEntry.putArray("exclude_columns").add(HatsSchema.INDEX_COLUMN);
        }
        return schema;
    }

    private static Table parseTable(JsonNode entry) {
        String problem = LoadManifest.findNameProblem(entry.path("name").asText());
        if (problem != null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, problem);
        }
        List<ColumnSchema> columns = entry.path("columns")
                .valueStream()
                .map(column -> new ColumnSchema(
                        column.path("name").asText(),
                        parseType(column.path("type").asText())))
                .toList();
        List<String> names = ColumnNames.getNames(columns);
        return new Table(
                entry.path("name").asText(),
                columns,
                names.indexOf(entry.path(entry.has("parent") ? "parent_id_column" : "id_column")
                        .asText()),
                names.indexOf(entry.path("ra_column").asText()),
                names.indexOf(entry.path("dec_column").asText()),
                entry.path("order_by")
                        .valueStream()
                        .map(name -> names.indexOf(name.asText()))
                        .toList());
    }

    /** A geometry is stored as text. */
    private static DataType parseType(String name) {
        return Arrays.stream(DataType.values())
                .filter(type -> type.toString().equals(name))
                .findFirst()
                .orElse(DataType.VARCHAR);
    }
}

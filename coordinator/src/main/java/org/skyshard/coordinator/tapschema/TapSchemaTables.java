package org.skyshard.coordinator.tapschema;

import static com.google.common.base.Strings.emptyToNull;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Objects;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.coordinator.tapschema.PublishedSchema.Column;
import org.skyshard.coordinator.tapschema.PublishedSchema.ForeignKey;
import org.skyshard.coordinator.tapschema.PublishedSchema.Table;

/** Builds the rows of TAP_SCHEMA. */
public final class TapSchemaTables {
    private final BatchBuilder schemas = createBuilder(TapSchemaDefinition.SCHEMAS);
    private final BatchBuilder tables = createBuilder(TapSchemaDefinition.TABLES);
    private final BatchBuilder columns = createBuilder(TapSchemaDefinition.COLUMNS);
    private final BatchBuilder keys = createBuilder(TapSchemaDefinition.KEYS);
    private final BatchBuilder keyColumns = createBuilder(TapSchemaDefinition.KEY_COLUMNS);

    private TapSchemaTables() {}

    /** Returns the five tables, with names such as {@code TAP_SCHEMA.columns}. */
    public static List<AttachedTable> create(List<PublishedSchema> published) {
        TapSchemaTables rows = new TapSchemaTables();
        published.forEach(rows::addSchema);
        return List.of(
                buildTable(TapSchemaDefinition.SCHEMAS, rows.schemas),
                buildTable(TapSchemaDefinition.TABLES, rows.tables),
                buildTable(TapSchemaDefinition.COLUMNS, rows.columns),
                buildTable(TapSchemaDefinition.KEYS, rows.keys),
                buildTable(TapSchemaDefinition.KEY_COLUMNS, rows.keyColumns));
    }

    private void addSchema(PublishedSchema schema) {
        schemas.appendObjects(schema.name(), null, schema.description(), schemas.getRowCount());
        for (Table table : schema.tables()) {
            tables.appendObjects(
                    schema.name(),
                    table.name(),
                    "table",
                    null,
                    emptyToNull(table.description()),
                    tables.getRowCount(),
                    table.rowCount());
            for (int index = 0; index < table.columns().size(); index++) {
                addColumn(table, index);
            }
            for (ForeignKey key : table.keys()) {
                String keyId = table.name() + "." + key.fromColumn();
                keys.appendObjects(keyId, table.name(), key.targetTable(), null, null);
                keyColumns.appendObjects(keyId, key.fromColumn(), key.targetColumn());
            }
        }
    }

    private void addColumn(Table table, int index) {
        Column column = table.columns().get(index);
        VoTableType type =
                VoTableType.fromColumn(column.source(), column.source().type());
        columns.appendObjects(
                table.name(),
                column.name(),
                type.datatype(),
                type.arraysize(),
                type.xtype(),
                Ints.tryParse(Objects.toString(type.arraysize(), "")),
                emptyToNull(column.source().description()),
                emptyToNull(column.getUtype()),
                emptyToNull(VoTableType.getUnit(column.source())),
                emptyToNull(column.source().ucd()),
                column.indexed() ? 1 : 0,
                1,
                column.standard() ? 1 : 0,
                index);
    }

    private static BatchBuilder createBuilder(Table table) {
        return new BatchBuilder(
                table.columns().stream().map(column -> column.source().type()).toList());
    }

    private static AttachedTable buildTable(Table table, BatchBuilder builder) {
        return AttachedTables.createTable(
                table.name(), table.columns().stream().map(Column::source).toList(), List.of(builder.build()));
    }
}

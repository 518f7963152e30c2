package org.skyshard.coordinator.tapschema;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.coordinator.tapschema.PublishedSchema.Column;
import org.skyshard.coordinator.tapschema.PublishedSchema.ForeignKey;
import org.skyshard.coordinator.tapschema.PublishedSchema.Table;

/** The five tables that TAP 1.1 requires, with the common extension {@code tables.nrows}. */
final class TapSchemaDefinition {
    static final Table SCHEMAS = defineTable(
            "schemas",
            "The releases",
            List.of(),
            defineText("schema_name", "Name of the schema"),
            defineText("utype", "Data model type"),
            defineText("description", "Description of the schema"),
            defineInteger("schema_index", "Display order"));
    static final Table TABLES = defineTable(
            "tables",
            "The tables of all schemas",
            List.of(new ForeignKey("schema_name", SCHEMAS.name(), "schema_name")),
            defineText("schema_name", "Name of the table's schema"),
            defineText("table_name", "Qualified name of the table"),
            defineText("table_type", "Either table or view"),
            defineText("utype", "Data model type"),
            defineText("description", "Description of the table"),
            defineInteger("table_index", "Display order"),
            defineColumn("nrows", DataType.BIGINT, "Row count", false));
    static final Table COLUMNS = defineTable(
            "columns",
            "The columns of all tables",
            List.of(new ForeignKey("table_name", TABLES.name(), "table_name")),
            defineText("table_name", "Qualified name of the column's table"),
            defineText("column_name", "Name of the column"),
            defineText("datatype", "VOTable datatype"),
            defineText("arraysize", "VOTable arraysize"),
            defineText("xtype", "VOTable xtype"),
            defineInteger("size", "Deprecated form of arraysize"),
            defineText("description", "Description of the column"),
            defineText("utype", "Data model type"),
            defineText("unit", "Unit of the values"),
            defineText("ucd", "Unified content descriptor"),
            defineInteger("indexed", "1 if a condition on the column can avoid a full scan"),
            defineInteger("principal", "1 if the column is a core part of the table"),
            defineInteger("std", "1 if a standard defines the column"),
            defineInteger("column_index", "Display order"));
    static final Table KEYS = defineTable(
            "keys",
            "The foreign keys",
            List.of(
                    new ForeignKey("from_table", TABLES.name(), "table_name"),
                    new ForeignKey("target_table", TABLES.name(), "table_name")),
            defineText("key_id", "Identifier of the key"),
            defineText("from_table", "Qualified name of the referencing table"),
            defineText("target_table", "Qualified name of the referenced table"),
            defineText("description", "Description of the key"),
            defineText("utype", "Data model type"));
    static final Table KEY_COLUMNS = defineTable(
            "key_columns",
            "The columns of the foreign keys",
            List.of(new ForeignKey("key_id", KEYS.name(), "key_id")),
            defineText("key_id", "Identifier of the key"),
            defineText("from_column", "Name of the referencing column"),
            defineText("target_column", "Name of the referenced column"));
    static final PublishedSchema SCHEMA = new PublishedSchema(
            "TAP_SCHEMA",
            "The description of this service's tables",
            List.of(SCHEMAS, TABLES, COLUMNS, KEYS, KEY_COLUMNS));

    private TapSchemaDefinition() {}

    private static Table defineTable(String name, String description, List<ForeignKey> keys, Column... columns) {
        return new Table("TAP_SCHEMA." + name, description, null, List.of(columns), keys);
    }

    private static Column defineText(String name, String description) {
        return defineColumn(name, DataType.VARCHAR, description, true);
    }

    private static Column defineInteger(String name, String description) {
        return defineColumn(name, DataType.INTEGER, description, true);
    }

    private static Column defineColumn(String name, DataType type, String description, boolean standard) {
        return new Column(
                AdqlIdentifiers.formatIdentifier(name),
                new ColumnSchema(name, type, "", "", description),
                false,
                standard);
    }
}

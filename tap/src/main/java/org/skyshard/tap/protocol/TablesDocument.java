package org.skyshard.tap.protocol;

import static com.google.common.base.Strings.nullToEmpty;

import java.util.List;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.coordinator.tapschema.VoTableType;
import org.skyshard.tap.format.XmlText;

/**
 * The VOSI 1.1 table set, which describes the same schemas as TAP_SCHEMA.
 *
 * @param tapPlusFlags adds an attribute that astroquery's parser requires of each column, and that schema validators reject
 */
record TablesDocument(boolean tapPlusFlags) {

    String formatTableSet(List<PublishedSchema> schemas, boolean includeColumns) {
        XmlText xml = openDocument("vosi:tableset");
        for (PublishedSchema schema : schemas) {
            xml.openElement("schema").addElement("name", schema.name()).addElement("description", schema.description());
            for (PublishedSchema.Table table : schema.tables()) {
                // pyvo requests missing columns without the credentials that a personal table needs.
                addTable(xml.openElement("table"), table, includeColumns || PublishedSchema.isPersonal(schema.name()))
                        .closeElement("table");
            }
            xml.closeElement("schema");
        }
        return xml.closeElement("vosi:tableset").toString();
    }

    String formatTable(PublishedSchema.Table table) {
        return addTable(openDocument("vosi:table"), table, true)
                .closeElement("vosi:table")
                .toString();
    }

    private XmlText addTable(XmlText xml, PublishedSchema.Table table, boolean includeColumns) {
        xml.addElement("name", table.name()).addOptionalElement("description", table.description());
        if (!includeColumns) {
            return xml;
        }
        table.columns().forEach(column -> addColumn(xml, column));
        for (PublishedSchema.ForeignKey key : table.keys()) {
            xml.openElement("foreignKey")
                    .addElement("targetTable", key.targetTable())
                    .openElement("fkColumn")
                    .addElement("fromColumn", key.fromColumn())
                    .addElement("targetColumn", key.targetColumn())
                    .closeElement("fkColumn")
                    .closeElement("foreignKey");
        }
        return xml;
    }

    private void addColumn(XmlText xml, PublishedSchema.Column column) {
        VoTableType type =
                VoTableType.fromColumn(column.source(), column.source().type());
        xml.openElement(
                        "column",
                        "std",
                        Boolean.toString(column.standard()),
                        "esatapplus:flags",
                        tapPlusFlags ? "0" : "")
                .addElement("name", column.name())
                .addOptionalElement("description", column.source().description())
                .addOptionalElement("unit", VoTableType.getUnit(column.source()))
                .addOptionalElement("ucd", column.source().ucd())
                .addOptionalElement("utype", column.getUtype())
                .addElement(
                        "dataType",
                        type.datatype(),
                        "xsi:type",
                        "vs:VOTableType",
                        "arraysize",
                        nullToEmpty(type.arraysize()),
                        "extendedType",
                        nullToEmpty(type.xtype()))
                .addOptionalElement("flag", column.indexed() ? "indexed" : "")
                .closeElement("column");
    }

    private XmlText openDocument(String rootName) {
        return new XmlText()
                .openElement(
                        rootName,
                        "xmlns:esatapplus",
                        tapPlusFlags ? "http://esa.int/xml/EsaTapPlus" : "",
                        "xmlns:vosi",
                        "http://www.ivoa.net/xml/VOSITables/v1.0",
                        "xmlns:vs",
                        "http://www.ivoa.net/xml/VODataService/v1.1",
                        "xmlns:xsi",
                        "http://www.w3.org/2001/XMLSchema-instance");
    }
}

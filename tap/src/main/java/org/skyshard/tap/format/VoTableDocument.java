package org.skyshard.tap.format;

import static com.google.common.base.Strings.nullToEmpty;

import java.util.List;
import java.util.Map;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ObsCore;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.ResultStatus;
import org.skyshard.coordinator.tapschema.VoTableType;

/** The parts of a VOTable around its rows, and the error document. */
public final class VoTableDocument {
    private static final String DOCUMENT_END = "</RESOURCE>\n</VOTABLE>\n";

    private VoTableDocument() {}

    public static String formatError(String message) {
        return openResource().addElement("INFO", message, "name", "QUERY_STATUS", "value", "ERROR") + DOCUMENT_END;
    }

    /** Returns the document up to and including the start tag of DATA. */
    static String formatHeader(QueryResult result, VoTableColumns outputColumns) {
        XmlText xml = openResource().addElement("INFO", "", "name", "QUERY_STATUS", "value", "OK");
        if (!result.getRelease().isEmpty()) {
            xml.addElement("INFO", "", "name", "RELEASE", "value", result.getRelease());
        }
        // DALI allows no other QUERY_STATUS.
        if (result.getCompletedFraction().isPresent()) {
            xml.addElement(
                    "INFO",
                    "Partial result: a preview over this share of the rows",
                    "name",
                    "COMPLETED_FRACTION",
                    "value",
                    ResultStatus.formatCompletedFraction(result));
        }
        return openTable(xml, result.getColumns(), outputColumns, Long.toString(result.getRowCount()))
                .openElement("DATA")
                .toString();
    }

    /** Returns a document without DATA that describes {@code columns}. */
    static String formatMetadata(List<ColumnSchema> columns) {
        return openTable(
                                openResource(),
                                columns,
                                new VoTableColumns(
                                        columns.stream().map(ColumnSchema::type).toList(), Map.of()),
                                "")
                        .closeElement("TABLE")
                + DOCUMENT_END;
    }

    /** Adds the COOSYS elements, the start tag of TABLE and the FIELDs to {@code xml}. {@code rowCount} may be empty. */
    private static XmlText openTable(
            XmlText xml, List<ColumnSchema> columns, VoTableColumns outputColumns, String rowCount) {
        ResultFrames frames = new ResultFrames(columns);
        frames.addCoordinateSystems(xml);
        xml.openElement("TABLE", "name", "result", "nrows", rowCount);
        for (int index = 0; index < columns.size(); index++) {
            ColumnSchema column = columns.get(index);
            VoTableType type = VoTableType.fromColumn(column, outputColumns.getFieldType(index));
            xml.openElement(
                            "FIELD",
                            "name",
                            column.name(),
                            "datatype",
                            type.datatype(),
                            "arraysize",
                            nullToEmpty(type.arraysize()),
                            "xtype",
                            nullToEmpty(type.xtype()),
                            "unit",
                            VoTableType.getUnit(column),
                            "ucd",
                            column.ucd(),
                            "utype",
                            ResultFrames.formatUtype(column, ObsCore.findUtype(column)),
                            "ref",
                            frames.getReference(column))
                    .addOptionalElement("DESCRIPTION", column.description());
            outputColumns.addNullValue(index, xml);
            xml.closeElement("FIELD");
        }
        return xml;
    }

    static String formatTrailer(boolean overflow) {
        return "</DATA>\n</TABLE>\n" + (overflow ? "<INFO name=\"QUERY_STATUS\" value=\"OVERFLOW\"/>\n" : "")
                + DOCUMENT_END;
    }

    static String formatFailureTrailer(String message) {
        return "</DATA>\n</TABLE>\n<INFO name=\"QUERY_STATUS\" value=\"ERROR\">" + XmlText.escapeText(message)
                + "</INFO>\n" + DOCUMENT_END;
    }

    private static XmlText openResource() {
        return new XmlText()
                .openElement("VOTABLE", "version", "1.4", "xmlns", "http://www.ivoa.net/xml/VOTable/v1.3")
                .openElement("RESOURCE", "type", "results");
    }
}

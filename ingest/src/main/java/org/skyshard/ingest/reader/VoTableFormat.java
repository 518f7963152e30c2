package org.skyshard.ingest.reader;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.input.TableFile;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.AttributesImpl;
import org.xml.sax.helpers.XMLFilterImpl;
import uk.ac.starlink.table.ColumnInfo;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.TableSink;
import uk.ac.starlink.table.Tables;
import uk.ac.starlink.votable.TableContentHandler;
import uk.ac.starlink.votable.TableHandler;

/** The first table of a VOTable. Nothing outside the file is read: no DTD, external entity or linked stream. */
final class VoTableFormat extends StilFormat {
    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        if (!parseDocument(stream, new FirstTableFilter(file, sink, false))) {
            // Astropy writes a table without rows as a TABLE without DATA.
            try (InputStream secondPass = file.openStream()) {
                if (!parseDocument(secondPass, new FirstTableFilter(file, sink, true))) {
                    throw file.createError("the XML document has no VOTable TABLE");
                }
            }
        }
    }

    /** Returns whether the filter received a table. */
    private static boolean parseDocument(InputStream stream, FirstTableFilter filter) throws IOException {
        TableContentHandler contentHandler = new TableContentHandler(false);
        contentHandler.setReadHrefTables(false);
        contentHandler.setTableHandler(filter);
        filter.setContentHandler(contentHandler);
        try {
            SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
            filter.setParent(factory.newSAXParser().getXMLReader());
            filter.parse(new InputSource(stream));
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException(e);
        }
        return filter.tableCount > 0;
    }

    /** Sees the XML before STIL and the rows after it, so that {@link VoTableField} can correct each cell. */
    private static final class FirstTableFilter extends XMLFilterImpl implements TableHandler {
        private final TableFile file;
        private final TableSink sink;
        private final StringBuilder cell = new StringBuilder();
        private final List<String> cells = new ArrayList<>();
        private final boolean addsEmptyData;
        private final Map<String, String> datatypesByName = new HashMap<>();
        private final Map<String, String> nullTextsByName = new HashMap<>();
        private final List<VoTableField> fields = new ArrayList<>();
        /** The name of the FIELD that is being parsed. */
        private @Nullable String fieldName;

        private boolean isInCell;
        private boolean isTextTable;
        private int tableCount;
        private long rowCount;

        FirstTableFilter(TableFile file, TableSink sink, boolean addsEmptyData) {
            this.addsEmptyData = addsEmptyData;
            this.file = file;
            this.sink = sink;
        }

        @Override
        public InputSource resolveEntity(String publicId, String systemId) {
            throw file.createError("external XML entities are not read");
        }

        @Override
        public void startElement(String uri, String localName, String name, Attributes attributes) throws SAXException {
            if (localName.equals("STREAM") && attributes.getValue("href") != null) {
                throw file.createError("a STREAM with an href is not read; put the data in the VOTable");
            }
            if (localName.equals("FIELD")) {
                fieldName = Objects.toString(attributes.getValue("name"), attributes.getValue("ID"));
                datatypesByName.put(fieldName, Objects.toString(attributes.getValue("datatype"), "char"));
            } else if (localName.equals("VALUES") && fieldName != null) {
                nullTextsByName.put(fieldName, Objects.toString(attributes.getValue("null"), ""));
            }
            isTextTable |= localName.equals("TABLEDATA");
            isInCell = localName.equals("TD");
            cell.setLength(0);
            super.startElement(
                    uri, localName, name, localName.equals("FIELD") ? replaceBitType(attributes) : attributes);
        }

        /** Astropy writes a scalar bit as 0x08, and STIL tests only 0x80, so the whole byte is read instead. */
        private static Attributes replaceBitType(Attributes field) {
            if (!"bit".equals(field.getValue("datatype"))
                    || !Objects.toString(field.getValue("arraysize"), "1").equals("1")) {
                return field;
            }
            AttributesImpl replacement = new AttributesImpl(field);
            replacement.setValue(field.getIndex("datatype"), "unsignedByte");
            return replacement;
        }

        @Override
        public void characters(char[] text, int start, int length) throws SAXException {
            if (isInCell) {
                cell.append(text, start, length);
            }
            super.characters(text, start, length);
        }

        @Override
        public void endElement(String uri, String localName, String name) throws SAXException {
            if (isInCell) {
                cells.add(cell.toString().strip());
                isInCell = false;
            }
            if (localName.equals("FIELD")) {
                fieldName = null;
            } else if (localName.equals("TABLE") && addsEmptyData) {
                super.startElement(uri, "DATA", "DATA", new AttributesImpl());
                super.startElement(uri, "TABLEDATA", "TABLEDATA", new AttributesImpl());
                super.endElement(uri, "TABLEDATA", "TABLEDATA");
                super.endElement(uri, "DATA", "DATA");
            }
            super.endElement(uri, localName, name);
            if (localName.equals("TR")) {
                cells.clear();
            }
        }

        @Override
        public void startTable(StarTable table) throws SAXException {
            try {
                if (++tableCount == 1) {
                    for (ColumnInfo column : Tables.getColumnInfos(table)) {
                        String datatype = datatypesByName.getOrDefault(column.getName(), "char");
                        if (datatype.equals("bit") && column.getContentClass() == Short.class) {
                            column.setContentClass(Boolean.class);
                        }
                        String nullText = Objects.toString(
                                column.getAuxDatumValue(Tables.NULL_VALUE_INFO, Object.class),
                                nullTextsByName.getOrDefault(column.getName(), ""));
                        fields.add(new VoTableField(datatype, nullText, column.isArray()));
                    }
                    sink.acceptMetadata(table);
                }
            } catch (IOException e) {
                throw new SAXException(e);
            }
        }

        private void correctCells(@Nullable Object[] row) {
            if (isTextTable && cells.size() != row.length) {
                throw file.createError("row " + rowCount + " has " + cells.size() + " cells, but the table has "
                        + row.length + " fields");
            }
            for (int column = 0; column < row.length; column++) {
                row[column] = fields.get(column).correctCell(row[column], isTextTable ? cells.get(column) : null);
            }
        }

        @Override
        public void rowData(Object[] row) throws SAXException {
            try {
                if (tableCount == 1) {
                    rowCount++;
                    correctCells(row);
                    sink.acceptRow(row);
                }
            } catch (IOException e) {
                throw new SAXException(e);
            }
        }

        @Override
        public void endTable() {}
    }
}

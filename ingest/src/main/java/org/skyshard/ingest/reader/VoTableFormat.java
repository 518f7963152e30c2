package org.skyshard.ingest.reader;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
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
        TableContentHandler contentHandler = new TableContentHandler(false);
        FirstTableFilter filter = new FirstTableFilter(file, sink);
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
        if (filter.tableCount == 0) {
            throw file.createError("the XML document has no VOTable TABLE with DATA");
        }
    }

    /** Sees the XML before STIL and the rows after it, and so finds the malformed cells that STIL turns into NULL. */
    private static final class FirstTableFilter extends XMLFilterImpl implements TableHandler {
        private final TableFile file;
        private final TableSink sink;
        private final StringBuilder cell = new StringBuilder();
        private final List<String> cells = new ArrayList<>();
        private final List<String> nullValues = new ArrayList<>();
        private final Set<String> bitFields = new HashSet<>();
        private final IntArrayList bitColumns = new IntArrayList();
        private boolean isInCell;
        private boolean isTextTable;
        private int tableCount;
        private long rowCount;

        FirstTableFilter(TableFile file, TableSink sink) {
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
            isTextTable |= localName.equals("TABLEDATA");
            isInCell = localName.equals("TD");
            cell.setLength(0);
            super.startElement(
                    uri, localName, name, localName.equals("FIELD") ? replaceBitType(attributes) : attributes);
        }

        /** Astropy writes a scalar bit as 0x08, and STIL tests only 0x80, so the whole byte is read instead. */
        private Attributes replaceBitType(Attributes field) {
            if (!"bit".equals(field.getValue("datatype"))
                    || !Objects.toString(field.getValue("arraysize"), "1").equals("1")) {
                return field;
            }
            bitFields.add(field.getValue("name"));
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
                        if (bitFields.contains(column.getName()) && column.getContentClass() == Short.class) {
                            column.setContentClass(Boolean.class);
                            bitColumns.add(nullValues.size());
                        }
                        nullValues.add(String.valueOf(column.getAuxDatumValue(Tables.NULL_VALUE_INFO, Object.class)));
                    }
                    sink.acceptMetadata(table);
                }
            } catch (IOException e) {
                throw new SAXException(e);
            }
        }

        /** Puts back the text of each cell that became NULL without being a NULL, so that its conversion fails. */
        private void restoreMalformedCells(Object[] row) {
            if (cells.size() != row.length) {
                throw file.createError("row " + rowCount + " has " + cells.size() + " cells, but the table has "
                        + row.length + " fields");
            }
            for (int column = 0; column < row.length; column++) {
                boolean isNull = row[column] == null
                        || row[column] instanceof Number number && Double.isNaN(number.doubleValue());
                String text = cells.get(column);
                if (isNull && !text.equals("?") && !text.equals(nullValues.get(column))) {
                    row[column] = text;
                }
            }
        }

        @Override
        public void rowData(Object[] row) throws SAXException {
            try {
                if (tableCount == 1) {
                    rowCount++;
                    if (isTextTable) {
                        restoreMalformedCells(row);
                    }
                    bitColumns.forEach(column ->
                            row[column] = row[column] instanceof Short bits ? Boolean.valueOf(bits != 0) : row[column]);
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

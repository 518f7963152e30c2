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
        TableContentHandler contentHandler = new TableContentHandler(true);
        contentHandler.setReadHrefTables(false);
        filter.setContentHandler(contentHandler);
        try {
            SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
            filter.setParent(factory.newSAXParser().getXMLReader());
            filter.parse(new InputSource(stream));
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException(e);
        } finally {
            filter.stopStreamReader();
        }
        return filter.hasTable;
    }

    /** Sees the XML before STIL and the rows after it, so that {@link VoTableField} can correct each cell. */
    private static final class FirstTableFilter extends XMLFilterImpl implements TableHandler {
        private final TableFile file;
        private final TableSink sink;
        private final StringBuilder cell = new StringBuilder();
        private final List<String> cells = new ArrayList<>();
        private final boolean addsEmptyData;
        private final List<Attributes> fieldAttributes = new ArrayList<>();
        private final Map<Integer, String> nullTextsByColumn = new HashMap<>();
        private final Map<String, String> nullTextsById = new HashMap<>();
        private final List<VoTableField> fields = new ArrayList<>();
        private @Nullable String firstTableId;
        private @Nullable VoTableRowCounter rowCounter;

        /** The namespace of the STREAM that is being parsed. */
        private @Nullable String streamUri;

        /** Whether a FIELD of the first table is being parsed. */
        private boolean isInField;

        /** Whether the TABLE that is being parsed is the one to read. */
        private boolean isSelected;

        private boolean hasTable;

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
            switch (localName) {
                case "INFO" -> checkStatus(attributes);
                case "TABLE" -> selectTable(attributes);
                case "FIELD" -> {
                    isInField = tableCount == 1;
                    if (isInField) {
                        fieldAttributes.add(new AttributesImpl(attributes));
                    }
                }
                case "VALUES" -> addNullText(attributes);
                case "BINARY", "BINARY2" ->
                    rowCounter =
                            isSelected ? new VoTableRowCounter(fieldAttributes, localName.equals("BINARY2")) : null;
                case "STREAM" -> streamUri = uri;
                default -> {}
            }
            isTextTable |= isSelected && localName.equals("TABLEDATA");
            isInCell = isSelected && localName.equals("TD");
            cell.setLength(0);
            super.startElement(
                    uri, localName, name, localName.equals("FIELD") ? replaceBitType(attributes) : attributes);
        }

        /** A service whose query fails during the transfer closes the table, and then reports the failure (DALI 1.1, 4.4). */
        private void checkStatus(Attributes info) {
            if ("QUERY_STATUS".equals(info.getValue("name")) && "ERROR".equals(info.getValue("value"))) {
                throw file.createError(
                        "the VOTable has QUERY_STATUS=ERROR: the query that wrote it failed, so rows are missing");
            }
        }

        /** A first table without DATA may only declare the fields of a later one, which then refers to it. */
        private void selectTable(Attributes table) {
            if (++tableCount == 1) {
                firstTableId = table.getValue("ID");
            }
            isSelected = !hasTable
                    && (tableCount == 1 || firstTableId != null && firstTableId.equals(table.getValue("ref")));
            ((TableContentHandler) getContentHandler()).setTableHandler(isSelected ? this : null);
        }

        private void addNullText(Attributes values) {
            String nullText =
                    Objects.toString(values.getValue("null"), nullTextsById.getOrDefault(values.getValue("ref"), ""));
            if (values.getValue("ID") != null) {
                nullTextsById.put(values.getValue("ID"), nullText);
            }
            if (isInField && !nullText.isEmpty()) {
                nullTextsByColumn.put(fieldAttributes.size() - 1, nullText.strip());
            }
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
            } else if (rowCounter != null && streamUri != null) {
                rowCounter.addText(text, start, length);
            }
            super.characters(text, start, length);
        }

        @Override
        public void endElement(String uri, String localName, String name) throws SAXException {
            if (isInCell) {
                cells.add(cell.toString());
                isInCell = false;
            }
            if (localName.equals("FIELD")) {
                isInField = false;
            } else if (localName.equals("STREAM")) {
                streamUri = null;
            } else if (localName.equals("TABLE") && addsEmptyData) {
                super.startElement(uri, "DATA", "DATA", new AttributesImpl());
                super.startElement(uri, "TABLEDATA", "TABLEDATA", new AttributesImpl());
                super.endElement(uri, "TABLEDATA", "TABLEDATA");
                super.endElement(uri, "DATA", "DATA");
            }
            super.endElement(uri, localName, name);
            if (localName.equals("TR")) {
                cells.clear();
            } else if (localName.startsWith("BINARY") && rowCounter != null) {
                if (rowCounter.countRows() != rowCount) {
                    throw file.createError("the " + localName + " stream is truncated or does not match its FIELDs: it"
                            + " does not end after row " + rowCount + ", the last complete one");
                }
                rowCounter = null;
            }
        }

        /** STIL decodes a STREAM in a thread, which waits for the end tag even if the parser has failed. */
        void stopStreamReader() {
            if (streamUri != null) {
                try {
                    super.endElement(streamUri, "STREAM", "STREAM");
                } catch (SAXException | RuntimeException _) {
                    // The caller reports the parser's failure.
                }
            }
        }

        @Override
        public void startTable(StarTable table) throws SAXException {
            try {
                hasTable = true;
                for (ColumnInfo column : Tables.getColumnInfos(table)) {
                    int index = fields.size();
                    String datatype =
                            Objects.toString(fieldAttributes.get(index).getValue("datatype"), "char");
                    if (datatype.equals("bit") && column.getContentClass() == Short.class) {
                        column.setContentClass(Boolean.class);
                    }
                    fields.add(new VoTableField(datatype, nullTextsByColumn.getOrDefault(index, ""), column.isArray()));
                }
                sink.acceptMetadata(table);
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
                rowCount++;
                correctCells(row);
                sink.acceptRow(row);
            } catch (IOException e) {
                throw new SAXException(e);
            }
        }

        @Override
        public void endTable() {}
    }
}

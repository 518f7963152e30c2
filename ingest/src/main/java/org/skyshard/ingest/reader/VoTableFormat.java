package org.skyshard.ingest.reader;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.frame.VoTableFrames;
import org.skyshard.ingest.reader.input.TableFile;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.DefaultHandler2;
import org.xml.sax.helpers.AttributesImpl;
import org.xml.sax.helpers.XMLFilterImpl;
import uk.ac.starlink.table.ColumnInfo;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.TableSink;
import uk.ac.starlink.table.Tables;
import uk.ac.starlink.votable.TableContentHandler;
import uk.ac.starlink.votable.TableHandler;

/** The first table of a VOTable, and the later ones with its columns. Nothing outside the file is read: no DTD, external entity or linked stream. */
final class VoTableFormat extends StilFormat {
    /** The JDK expands at most 2,500 declared entities in a document. */
    private static final int MAXIMUM_ENTITY_LENGTH = 1000;

    private boolean isTruncatedResult;

    @Override
    public boolean isTruncatedResult() {
        return isTruncatedResult;
    }

    private final VoTableFrames frames = new VoTableFrames();

    @Override
    List<ColumnSchema> declareFrames(TableFile file, List<ColumnSchema> columns) {
        return frames.annotateColumns(file, columns);
    }

    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        if (!parseDocument(stream, new FirstTableFilter(file, sink, frames, false))) {
            // Astropy writes a table without rows as a TABLE without DATA.
            try (InputStream secondPass = file.openStream()) {
                if (!parseDocument(secondPass, new FirstTableFilter(file, sink, frames, true))) {
                    throw file.createError("the XML document has no VOTable TABLE");
                }
            }
        }
    }

    /** Returns whether the filter received a table. */
    private boolean parseDocument(InputStream stream, FirstTableFilter filter) throws IOException {
        TableContentHandler contentHandler = new TableContentHandler(true);
        contentHandler.setReadHrefTables(false);
        filter.setContentHandler(contentHandler);
        try {
            SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
            XMLReader reader = factory.newSAXParser().getXMLReader();
            // These limits also count escapes such as &amp;, so a limit on each declaration replaces them.
            reader.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
            reader.setProperty("jdk.xml.totalEntitySizeLimit", 0);
            reader.setProperty("http://xml.org/sax/properties/declaration-handler", new DefaultHandler2() {
                @Override
                public void internalEntityDecl(String name, String value) throws SAXException {
                    if (value.length() > MAXIMUM_ENTITY_LENGTH) {
                        throw new SAXException(
                                "the XML entity " + name + " is longer than " + MAXIMUM_ENTITY_LENGTH + " characters");
                    }
                }
            });
            reader.setProperty("http://xml.org/sax/properties/lexical-handler", new DefaultHandler2() {
                @Override
                public void comment(char[] text, int start, int length) {
                    filter.isFromAstropy |= new String(text, start, length).contains("Produced with astropy");
                }
            });
            filter.setParent(reader);
            filter.parse(new InputSource(new ProxyInputStream(stream) {
                @Override
                protected void afterRead(int count) {
                    filter.addPendingBytes(count);
                }
            }));
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException(e);
        } finally {
            filter.stopStreamReader();
        }
        isTruncatedResult = filter.hasOverflowStatus;
        return filter.hasTable;
    }

    /** The name of a TABLE, and the attributes and NULL values of its FIELDs. */
    private record TableDeclaration(String name, List<Attributes> fields, Map<Integer, String> nullTextsByColumn) {
        TableDeclaration(String name) {
            this(name, new ArrayList<>(), new HashMap<>());
        }

        private String getColumnName(int index) {
            Attributes field = fields.get(index);
            return Objects.toString(
                    field.getValue("name"), Objects.toString(field.getValue("ID"), "col" + (index + 1)));
        }

        TableSignature getSignature() {
            return new TableSignature(
                    name,
                    IntStream.range(0, fields.size())
                            .mapToObj(this::getColumnName)
                            .toList(),
                    fields.stream()
                            .map(field -> field.getValue("datatype") + " " + field.getValue("unit"))
                            .toList());
        }
    }

    /** Sees the XML before STIL and the rows after it, so that {@link VoTableField} can correct each cell. */
    private static final class FirstTableFilter extends XMLFilterImpl implements TableHandler {
        private final TableFile file;
        private final TableSink sink;
        private final VoTableFrames frames;
        private final StringBuilder cell = new StringBuilder();
        private final List<String> cells = new ArrayList<>();
        private final boolean addsEmptyData;
        private final Map<String, TableDeclaration> declarationsById = new HashMap<>();
        private final Map<String, String> nullTextsById = new HashMap<>();
        private final Set<Attributes> unpaddedFields = Sets.newIdentityHashSet();
        private final List<VoTableField> fields = new ArrayList<>();
        private TableDeclaration declaration = new TableDeclaration("");
        private TableDeclaration firstDeclaration = declaration;

        /** The table whose columns the sink received. It is a later one if the first has no DATA. */
        private TableDeclaration schemaDeclaration = declaration;

        private @Nullable String firstTableId;

        /** The position in the document, from 1, of the TABLE of {@link #firstDeclaration}. */
        private int firstTableNumber;

        private long declaredRowCount;

        /** The rows of the tables before the one that is being parsed. */
        private long previousRowCount;

        private @Nullable VoTableRowCounter rowCounter;

        /** The namespace of the STREAM that is being parsed. */
        private @Nullable String streamUri;

        private boolean isInField;

        /** Whether the DATA that is being parsed is read. */
        private boolean isSelected;

        private boolean hasTable;

        private boolean isInCell;
        private boolean isTextTable;
        private boolean hasNullFlags;
        private boolean isFromAstropy;
        private boolean hasOverflowStatus;
        /** The bytes since the last start tag or text of a STREAM, which the parser or STIL may hold. */
        private long pendingBytes;

        private int tableCount;
        private long rowCount;

        FirstTableFilter(TableFile file, TableSink sink, VoTableFrames frames, boolean addsEmptyData) {
            this.frames = frames;
            this.addsEmptyData = addsEmptyData;
            this.file = file;
            this.sink = sink;
        }

        void addPendingBytes(int count) {
            pendingBytes += count;
            long maximumBytes = 2L * file.limits().maximumLineLength();
            if (pendingBytes > maximumBytes) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        file.name() + ": an XML element exceeds the limit of " + maximumBytes + " bytes");
            }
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
            pendingBytes = 0;
            frames.addElement(localName, attributes);
            switch (localName) {
                case "INFO" -> checkStatus(attributes);
                case "TABLE" -> declareTable(attributes);
                case "DATA" -> selectTable();
                case "FIELD" -> {
                    isInField = true;
                    declaration.fields().add(new AttributesImpl(attributes));
                    if (isUnpaddedText(attributes)) {
                        unpaddedFields.add(declaration.fields().getLast());
                    }
                }
                case "VALUES" -> addNullText(attributes);
                case "BINARY", "BINARY2" -> {
                    hasNullFlags = localName.equals("BINARY2");
                    rowCounter = isSelected
                            ? new VoTableRowCounter(declaration.fields(), hasNullFlags, file.limits())
                            : null;
                }
                case "STREAM" -> streamUri = uri;
                default -> {}
            }
            isTextTable |= isSelected && localName.equals("TABLEDATA");
            isInCell = isSelected && localName.equals("TD");
            cell.setLength(0);
            super.startElement(
                    uri, localName, name, localName.equals("FIELD") ? replaceDatatype(attributes) : attributes);
        }

        /** A service whose query fails during the transfer closes the table, and then reports the failure (DALI 1.1, 4.4). */
        private void checkStatus(Attributes info) {
            String status = "QUERY_STATUS".equals(info.getValue("name")) ? info.getValue("value") : null;
            hasOverflowStatus |= "OVERFLOW".equals(status);
            if ("ERROR".equals(status)) {
                throw file.createError(
                        "the VOTable has QUERY_STATUS=ERROR: the query that wrote it failed, so rows are missing");
            }
        }

        private void declareTable(Attributes table) {
            String name = Objects.toString(table.getValue("name"), "");
            TableDeclaration referenced = declarationsById.get(table.getValue("ref"));
            declaration = referenced == null
                    ? new TableDeclaration(name)
                    : new TableDeclaration(
                            name.isEmpty() ? referenced.name() : name,
                            new ArrayList<>(referenced.fields()),
                            new HashMap<>(referenced.nullTextsByColumn()));
            // A first table without DATA may only declare the fields of a later one, which then refers to it.
            if (++tableCount == 1
                    || !hasTable
                            && table.getValue("ref") != null
                            && table.getValue("ref").equals(firstTableId)) {
                firstTableNumber = tableCount;
                firstDeclaration = declaration;
            }
            if (tableCount == 1) {
                firstTableId = table.getValue("ID");
            }
            if (table.getValue("ID") != null) {
                declarationsById.put(table.getValue("ID"), declaration);
            }
            isSelected = false;
            isTextTable = false;
            declaredRowCount = 0;
            previousRowCount = rowCount;
        }

        private void selectTable() {
            isSelected = declaration.getSignature().hasColumnsOf(firstDeclaration.getSignature());
            ((TableContentHandler) getContentHandler()).setTableHandler(isSelected ? this : null);
        }

        private void addNullText(Attributes values) {
            String nullText =
                    Objects.toString(values.getValue("null"), nullTextsById.getOrDefault(values.getValue("ref"), ""));
            if (values.getValue("ID") != null) {
                nullTextsById.put(values.getValue("ID"), nullText);
            }
            if (isInField && !nullText.isEmpty()) {
                declaration.nullTextsByColumn().put(declaration.fields().size() - 1, nullText.strip());
            }
        }

        /**
         * Astropy writes a scalar bit as 0x08, and STIL tests only 0x80, so the whole byte is read instead. STIL also removes
         * the trailing spaces of text, and reads a NULL in a Boolean array as false, so their code units are read instead.
         */
        private Attributes replaceDatatype(Attributes field) {
            boolean isScalar =
                    Objects.toString(field.getValue("arraysize"), "1").equals("1");
            boolean isBit = "bit".equals(field.getValue("datatype")) && isScalar;
            boolean isBooleanArray = "boolean".equals(field.getValue("datatype")) && !isScalar;
            if (!isBit && !isBooleanArray && !isUnpaddedText(field)) {
                return field;
            }
            AttributesImpl replacement = new AttributesImpl(field);
            replacement.setValue(
                    field.getIndex("datatype"),
                    "unicodeChar".equals(field.getValue("datatype")) ? "short" : "unsignedByte");
            return replacement;
        }

        /**
         * Returns true for text as in a result of Skyshard. Other writers pad text or write NULL as an empty string, as astropy
         * does when it saves such a result again.
         */
        private boolean isUnpaddedText(Attributes field) {
            String datatype = field.getValue("datatype");
            return declaration.name().equals("result")
                    && !isFromAstropy
                    && ("unicodeChar".equals(datatype) || "char".equals(datatype))
                    && "*".equals(field.getValue("arraysize"))
                    && field.getValue("xtype") == null;
        }

        @Override
        public void characters(char[] text, int start, int length) throws SAXException {
            if (isInCell) {
                cell.append(text, start, length);
                if (cells.size() < fields.size() && fields.get(cells.size()).isUnpaddedText()) {
                    return;
                }
            } else if (streamUri != null) {
                pendingBytes = 0;
                if (rowCounter != null) {
                    rowCounter.addText(text, start, length);
                }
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
            } else if (localName.equals("TABLE") && addsEmptyData && !hasTable) {
                selectTable();
                super.startElement(uri, "DATA", "DATA", new AttributesImpl());
                super.startElement(uri, "TABLEDATA", "TABLEDATA", new AttributesImpl());
                super.endElement(uri, "TABLEDATA", "TABLEDATA");
                super.endElement(uri, "DATA", "DATA");
            }
            super.endElement(uri, localName, name);
            frames.closeElement(localName);
            if (localName.equals("TR")) {
                cells.clear();
            } else if (localName.startsWith("BINARY") && rowCounter != null) {
                if (rowCounter.countRows() != rowCount - previousRowCount) {
                    throw file.createError("the " + localName + " stream is truncated or does not match its FIELDs: it"
                            + " does not end after row " + rowCount + ", the last complete one");
                }
                rowCounter = null;
            } else if (localName.equals("TABLE") && isSelected && declaredRowCount > rowCount - previousRowCount) {
                throw file.createError(
                        "the table declares " + declaredRowCount + " rows, but holds " + (rowCount - previousRowCount));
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
                fields.clear();
                for (ColumnInfo column : Tables.getColumnInfos(table)) {
                    int index = fields.size();
                    String datatype =
                            Objects.toString(declaration.fields().get(index).getValue("datatype"), "char");
                    if (datatype.equals("bit") && column.getContentClass() == Short.class) {
                        column.setContentClass(Boolean.class);
                    } else if (datatype.equals("boolean") && column.isArray()) {
                        column.setContentClass(boolean[].class);
                    }
                    boolean isText =
                            unpaddedFields.contains(declaration.fields().get(index));
                    if (isText) {
                        column.setContentClass(String.class);
                    }
                    fields.add(new VoTableField(
                            datatype,
                            declaration.nullTextsByColumn().getOrDefault(index, ""),
                            column.isArray(),
                            isText));
                }
                declaredRowCount = table.getRowCount();
                if (!hasTable) {
                    schemaDeclaration = declaration;
                    frames.selectFields("TABLE " + tableCount, declaration.fields());
                    sink.acceptMetadata(table);
                }
                hasTable = true;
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
                VoTableField field = fields.get(column);
                String text = isTextTable ? cells.get(column) : null;
                row[column] = field.isUnpaddedText()
                        ? field.decodeText(row[column], text, hasNullFlags)
                        : field.correctCell(row[column], text);
            }
        }

        @Override
        public void rowData(Object[] row) throws SAXException {
            try {
                if (rowCount == previousRowCount && tableCount != firstTableNumber) {
                    for (TableDeclaration earlier : List.of(firstDeclaration, schemaDeclaration)) {
                        var _ = declaration
                                .getSignature()
                                .continuesTable(file, earlier.getSignature(), "TABLE " + tableCount);
                    }
                    frames.selectFields("TABLE " + tableCount, declaration.fields());
                }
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

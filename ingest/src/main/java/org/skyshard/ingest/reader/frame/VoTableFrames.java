package org.skyshard.ingest.reader.frame;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.xml.XMLConstants;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.input.TableFile;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.AttributesImpl;
import org.xml.sax.helpers.DefaultHandler;

/** Collects the COOSYS elements of a VOTable (VOTable 1.5, section 3.4), and the references between them and its FIELDs. */
public final class VoTableFrames {
    private final Map<String, FrameName> framesById = new HashMap<>();
    private final Map<String, String> systemIdsByFieldId = new HashMap<>();

    /** The document's root and the RESOURCEs that enclose the current element, innermost first. */
    private final Deque<Scope> scopes = new ArrayDeque<>();

    private final List<TableContext> selectedTables = new ArrayList<>();

    /** The values of the current TABLE's PARAMs by uppercase name, or null outside a TABLE. */
    private @Nullable Map<String, String> keywords;

    private static final class Scope {
        final Set<FrameName> frames = new LinkedHashSet<>();
        final Map<String, String> keywords = new HashMap<>();
        boolean hasTable;
    }

    private record TableContext(
            String location, List<Attributes> fields, List<Scope> scopes, Map<String, String> keywords) {}

    /** Gives {@code columns} the frames of the TABLE at {@code tableIndex} in a document without data, if that has as many FIELDs. */
    static List<ColumnSchema> annotateFromDocument(InputStream document, int tableIndex, List<ColumnSchema> columns)
            throws IOException {
        VoTableFrames frames = new VoTableFrames();
        DefaultHandler handler = new DefaultHandler() {
            private final List<Attributes> fields = new ArrayList<>();
            private int tableCount;

            @Override
            public void startElement(String uri, String localName, String name, Attributes attributes) {
                frames.addElement(localName, attributes);
                if (localName.equals("FIELD") && tableCount == tableIndex) {
                    fields.add(new AttributesImpl(attributes));
                }
            }

            @Override
            public void endElement(String uri, String localName, String name) {
                if (localName.equals("TABLE") && tableCount++ == tableIndex && fields.size() == columns.size()) {
                    frames.selectFields("", fields);
                }
                frames.closeElement(localName);
            }
        };
        try {
            SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
            // VOTable 1.0 has a DOCTYPE.
            factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
            factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
            factory.setFeature("http://xml.org/sax/features/external-general-entities", false);
            factory.setFeature("http://xml.org/sax/features/external-parameter-entities", false);
            factory.newSAXParser().parse(document, handler);
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException(e);
        }
        return frames.selectedTables.isEmpty()
                ? columns
                : frames.annotateTable(frames.selectedTables.getFirst(), columns);
    }

    /** The ID of the latest COOSYS, or the reference of a later GROUP. */
    private String enclosingSystemId = "";

    public void addElement(String name, Attributes attributes) {
        if (scopes.isEmpty() || name.equals("RESOURCE")) {
            scopes.push(new Scope());
        }
        switch (name) {
            case "TABLE" -> {
                keywords = new HashMap<>();
                scopes.forEach(scope -> scope.hasTable = true);
            }
            case "PARAM" ->
                Objects.requireNonNullElse(keywords, scopes.getFirst().keywords)
                        .put(
                                getText(attributes, "name").toUpperCase(Locale.ROOT),
                                getText(attributes, "value").strip());
            case "COOSYS" -> {
                enclosingSystemId = Objects.toString(attributes.getValue("ID"), "#" + framesById.size());
                framesById.put(
                        enclosingSystemId,
                        FrameName.create(
                                Objects.toString(attributes.getValue("system"), "eq_FK5"),
                                getText(attributes, "equinox"),
                                getText(attributes, "epoch")));
                scopes.getFirst().frames.add(framesById.get(enclosingSystemId));
            }
            case "GROUP" -> enclosingSystemId = getText(attributes, "ref");
            case "FIELDref" -> {
                if (framesById.containsKey(enclosingSystemId)) {
                    systemIdsByFieldId.put(getText(attributes, "ref"), enclosingSystemId);
                }
            }
            default -> {}
        }
    }

    /** A RESOURCE without a TABLE declares its frames for the enclosing one. */
    public void closeElement(String name) {
        if (name.equals("TABLE")) {
            keywords = null;
        } else if (name.equals("RESOURCE") && scopes.size() > 1) {
            Scope scope = scopes.pop();
            if (!scope.hasTable) {
                scopes.getFirst().frames.addAll(scope.frames);
            }
        }
    }

    /** Adds the current TABLE to those that are read. Errors refer to it as {@code location}. */
    public void selectFields(String location, List<Attributes> fields) {
        selectedTables.add(new TableContext(
                location, fields, List.copyOf(scopes), Objects.requireNonNullElse(keywords, Map.of())));
    }

    /** Returns the first table's {@code columns} with their frames, which later tables must have too. Requires the whole document. */
    public List<ColumnSchema> annotateColumns(TableFile file, List<ColumnSchema> columns) {
        List<ColumnSchema> firstColumns = annotateTable(selectedTables.getFirst(), columns);
        for (TableContext table : selectedTables.subList(1, selectedTables.size())) {
            List<ColumnSchema> laterColumns = Streams.zip(
                            columns.stream(),
                            table.fields().stream(),
                            (column, field) -> column.withAnnotations(column.unit(), getText(field, "ucd"), ""))
                    .toList();
            FrameDeclarations.checkSameFrames(file, table.location(), annotateTable(table, laterColumns), firstColumns);
        }
        return firstColumns;
    }

    private List<ColumnSchema> annotateTable(TableContext table, List<ColumnSchema> columns) {
        Map<Integer, FrameName> columnFrames = new HashMap<>();
        List<ColumnSchema> annotated = new ArrayList<>(columns);
        for (int index = 0; index < table.fields().size(); index++) {
            Attributes field = table.fields().get(index);
            FrameName frame =
                    framesById.get(systemIdsByFieldId.getOrDefault(field.getValue("ID"), getText(field, "ref")));
            if (frame != null) {
                columnFrames.put(index, frame);
            } else if (index < columns.size()) {
                annotated.set(index, FrameDeclarations.applyUtype(columns.get(index), getText(field, "utype")));
            }
        }
        FrameName tableFrame = columnFrames.isEmpty() ? findEnclosingFrame(table) : null;
        Map<String, String> tableKeywords = new HashMap<>(table.keywords());
        if (columnFrames.isEmpty() && tableFrame == null) {
            table.scopes().forEach(scope -> scope.keywords.forEach(tableKeywords::putIfAbsent));
        }
        return KeywordFrames.annotateColumns(
                tableKeywords, new FrameDeclarations(columnFrames, tableFrame).annotateColumns(annotated));
    }

    private static @Nullable FrameName findEnclosingFrame(TableContext table) {
        return FrameDeclarations.combineFrames(table.scopes().stream()
                .map(scope -> scope.frames)
                .filter(declared -> !declared.isEmpty())
                .findFirst()
                .orElse(Set.of()));
    }

    private static String getText(Attributes attributes, String name) {
        return Objects.toString(attributes.getValue(name), "");
    }
}

package org.skyshard.ingest.reader.frame;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

/**
 * Finds the frames of a VOTable's FIELDs in its COOSYS elements (VOTable 1.5, section 3.4) and PARAMs. A declaration applies to the FIELDs
 * that a reference links to it or to its GROUP, and otherwise to the enclosing TABLE or RESOURCE.
 */
public final class VoTableFrames {
    private static final Set<String> RETAINED_NAMES =
            Set.of("RESOURCE", "TABLE", "GROUP", "COOSYS", "PARAM", "PARAMref", "FIELDref");

    /** Matches the UCD or name of a PARAM that has a position of its own, such as the center of a search. */
    private static final Pattern POSITION =
            Pattern.compile("(?i)pos([.;_](?!frame|pm).*)?|(input:)?(ra|dec?|pos|g?lon|g?lat)([^a-z].*|j2000|b?1950)?");

    /** Matches the UCD or name of a FIELD that shares the COOSYS of a position. */
    private static final Pattern POSITION_ATTRIBUTE = Pattern.compile("(?i)(pos\\.(pm|parallax)|time|stat|pm|e_).*");

    private final VoTableElement root = new VoTableElement("VOTABLE", new AttributesImpl(), null);
    private final Map<String, VoTableElement> elementsById = new HashMap<>();

    /** The retained elements by their attribute {@code ref}. */
    private final ListMultimap<String, VoTableElement> referrers = ArrayListMultimap.create();

    /** The values of the attribute {@code ref} of all FIELDs. */
    private final Set<String> fieldTargets = new HashSet<>();

    /** The GROUPs and COOSYS elements that contain a FIELDref, and the elements that contain a TABLE. */
    private final Set<VoTableElement> containers = new HashSet<>();

    private final Map<VoTableElement, FrameKeywords> keywordsByScope = new HashMap<>();
    private final List<TableContext> selectedTables = new ArrayList<>();
    private VoTableElement current = root;

    private record TableContext(String location, List<Attributes> fields, VoTableElement element) {}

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

    public void addElement(String name, Attributes attributes) {
        if (name.equals("FIELD")) {
            fieldTargets.add(getText(attributes, "ref"));
        } else if (RETAINED_NAMES.contains(name)) {
            current = new VoTableElement(name, attributes, current);
            if (!current.getText("ID").isEmpty()) {
                elementsById.put(current.getText("ID"), current);
            }
            if (!current.getText("ref").isEmpty()) {
                referrers.put(current.getText("ref"), current);
            }
            if (name.equals("TABLE") || name.equals("FIELDref")) {
                // The ancestors of a container are containers already.
                var _ = current.streamAncestors().allMatch(containers::add);
            }
        }
    }

    public void closeElement(String name) {
        if (RETAINED_NAMES.contains(name)) {
            current = Objects.requireNonNullElse(current.parent, root);
        }
    }

    /** Adds the current TABLE to those that are read. Errors refer to it as {@code location}. */
    public void selectFields(String location, List<Attributes> fields) {
        selectedTables.add(new TableContext(location, fields, current));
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
        FrameKeywords ownKeywords = findKeywords(table.element());
        FrameKeywords allKeywords = table.element()
                .streamAncestors()
                .map(this::findKeywords)
                .reduce(FrameKeywords.NONE, FrameKeywords::inheritFrom);
        Map<Integer, FrameName> columnFrames = new HashMap<>();
        List<ColumnSchema> annotated = new ArrayList<>(columns);
        boolean hasEquatorialPosition = false;
        for (int index = 0; index < Math.min(table.fields().size(), columns.size()); index++) {
            Attributes field = table.fields().get(index);
            FrameName frame = findFieldFrame(table, field, allKeywords);
            if (frame == null) {
                annotated.set(index, FrameDeclarations.applyUtype(columns.get(index), getText(field, "utype")));
            } else {
                columnFrames.put(index, frame);
                hasEquatorialPosition |= frame.isEquatorial()
                        && !POSITION_ATTRIBUTE.matcher(getText(field, "ucd")).matches()
                        && !POSITION_ATTRIBUTE.matcher(getText(field, "name")).matches();
            }
        }
        FrameName tableFrame = hasEquatorialPosition ? null : findEnclosingFrame(table, allKeywords, columnFrames);
        FrameKeywords tableKeywords = hasEquatorialPosition || tableFrame != null ? ownKeywords : allKeywords;
        List<ColumnSchema> declared = new FrameDeclarations(columnFrames, tableFrame).annotateColumns(annotated);
        return new FrameDeclarations(Map.of(), tableKeywords.toFrame()).annotateColumns(declared);
    }

    /** Returns the frame of the first declaration that is linked to {@code field}, by its own reference or else by a FIELDref. */
    private @Nullable FrameName findFieldFrame(TableContext table, Attributes field, FrameKeywords tableKeywords) {
        String id = getText(field, "ID");
        // Astropy identifies a FIELD without an ID by its name, which other tables can have too.
        Stream<VoTableElement> links = id.isEmpty()
                ? referrers.get(getText(field, "name")).stream()
                        .filter(link -> link.streamAncestors().anyMatch(table.element()::equals))
                : referrers.get(id).stream();
        return Stream.concat(Stream.ofNullable(elementsById.get(getText(field, "ref"))), links)
                .map(this::findLinkedKeywords)
                .filter(keywords -> keywords.toFrame() != null)
                .reduce(FrameKeywords::inheritFrom)
                .map(keywords -> keywords.inheritFrom(tableKeywords).toFrame())
                .orElse(null);
    }

    /** Returns what {@code link}, the GROUPs or the COOSYS around it, and their COOSYS elements declare. */
    private FrameKeywords findLinkedKeywords(VoTableElement link) {
        if (link.name.equals("PARAM")) {
            return readParameters(Stream.of(link));
        }
        return link.streamAncestors()
                .dropWhile(element -> element.name.equals("FIELDref"))
                .takeWhile(element -> element.name.equals("GROUP") || element.name.equals("COOSYS"))
                .flatMap(element -> Stream.concat(findSystem(element).stream(), Stream.of(element)))
                .map(this::findKeywords)
                .reduce(FrameKeywords.NONE, FrameKeywords::inheritFrom);
    }

    private Optional<VoTableElement> findSystem(VoTableElement referrer) {
        return Optional.ofNullable(elementsById.get(referrer.getText("ref")))
                .filter(element -> element.name.equals("COOSYS"));
    }

    /** Requires the whole document. */
    private FrameKeywords findKeywords(VoTableElement scope) {
        return keywordsByScope.computeIfAbsent(scope, _ -> switch (scope.name) {
            case "COOSYS" ->
                FrameKeywords.parseKeywords(
                                scope.getText("system").isEmpty() ? "eq_FK5" : scope.getText("system"),
                                scope.getText("equinox"),
                                FrameKeywords.normalizeYear(scope.getText("epoch")))
                        .inheritFrom(readParameters(
                                Stream.concat(streamParameters(scope), referrers.get(scope.getText("ID")).stream())));
            case "GROUP" -> readParameters(streamParameters(scope));
            default ->
                readParameters(listUnlinkedDescendants(scope).stream()
                        .filter(element -> element.name.equals("PARAM") && !isLinked(element)));
        });
    }

    private Stream<VoTableElement> streamParameters(VoTableElement group) {
        return Stream.concat(
                group.streamChildren("PARAM"),
                group.streamChildren("PARAMref")
                        .flatMap(link -> Stream.ofNullable(elementsById.get(link.getText("ref")))));
    }

    /** Returns the children of {@code scope}, and those of its GROUPs that describe neither FIELDs nor a position of their own. */
    private List<VoTableElement> listUnlinkedDescendants(VoTableElement scope) {
        List<VoTableElement> elements = new ArrayList<>(scope.children);
        for (int index = 0; index < elements.size(); index++) {
            VoTableElement element = elements.get(index);
            if (element.name.equals("GROUP") && !describesValues(element)) {
                elements.addAll(element.children);
            }
        }
        return elements;
    }

    private boolean describesValues(VoTableElement group) {
        return containers.contains(group)
                || isFieldTarget(group)
                || streamParameters(group).anyMatch(VoTableFrames::isPosition);
    }

    /** Returns whether a reference limits {@code parameter} to a COOSYS, a FIELD, or a GROUP that describes values. */
    private boolean isLinked(VoTableElement parameter) {
        return !parameter.getText("ref").isEmpty()
                || isFieldTarget(parameter)
                || referrers.get(parameter.getText("ID")).stream()
                        .anyMatch(link -> link.name.equals("PARAMref") && describesValues(requireNonNull(link.parent)));
    }

    private boolean isFieldTarget(VoTableElement element) {
        return !element.getText("ID").isEmpty() && fieldTargets.contains(element.getText("ID"));
    }

    private static boolean isPosition(VoTableElement element) {
        return element.name.equals("PARAM")
                && POSITION.matcher(element.getText(element.getText("ucd").isEmpty() ? "name" : "ucd"))
                        .matches();
    }

    private static FrameKeywords readParameters(Stream<VoTableElement> elements) {
        Map<String, String> values = new HashMap<>();
        elements.filter(element -> element.name.equals("PARAM")).forEach(parameter -> {
            boolean isEquinox = parameter.getText("ucd").matches("(?i)time[._]equinox.*");
            values.put(
                    isEquinox ? "EQUINOX" : parameter.getText("name").toUpperCase(Locale.ROOT),
                    parameter.getText("value"));
        });
        return KeywordFrames.readKeywords(key -> values.getOrDefault(key, ""), false);
    }

    /** Returns the frame of the COOSYS elements in the innermost scope that has any for the FIELDs without a frame in {@code columnFrames}. */
    private @Nullable FrameName findEnclosingFrame(
            TableContext table, FrameKeywords tableKeywords, Map<Integer, FrameName> columnFrames) {
        for (VoTableElement scope : table.element().streamAncestors().toList()) {
            Set<FrameName> frames = new LinkedHashSet<>();
            for (VoTableElement system : listSystems(scope)) {
                FrameName frame = requireNonNull(
                        findKeywords(system).inheritFrom(tableKeywords).toFrame());
                boolean describesFields =
                        isFieldTarget(system) || streamSystemGroups(system).anyMatch(containers::contains);
                boolean applies = describesFields
                        ? columnFrames.isEmpty() || (frame.isEquatorial() && columnFrames.containsValue(frame))
                        : !describesParameters(system) && (columnFrames.isEmpty() || frame.isEquatorial());
                if (applies) {
                    frames.add(frame);
                }
            }
            if (!frames.isEmpty()) {
                return FrameDeclarations.combineFrames(frames);
            }
        }
        return null;
    }

    /** A RESOURCE without a TABLE declares its frames for the enclosing one, unless it has a position of its own. */
    private List<VoTableElement> listSystems(VoTableElement scope) {
        List<VoTableElement> elements = listUnlinkedDescendants(scope);
        for (int index = 0; index < elements.size(); index++) {
            VoTableElement element = elements.get(index);
            if (element.name.equals("RESOURCE") && !containers.contains(element) && !describesValues(element)) {
                elements.addAll(element.children);
            }
        }
        elements.removeIf(element -> !element.name.equals("COOSYS"));
        return elements;
    }

    private Stream<VoTableElement> streamSystemGroups(VoTableElement system) {
        return Stream.concat(Stream.of(system), referrers.get(system.getText("ID")).stream());
    }

    private boolean describesParameters(VoTableElement system) {
        return streamSystemGroups(system)
                .anyMatch(element ->
                        isPosition(element) || streamParameters(element).anyMatch(VoTableFrames::isPosition));
    }

    private static String getText(Attributes attributes, String name) {
        return Objects.toString(attributes.getValue(name), "");
    }
}

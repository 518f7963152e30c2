package org.skyshard.ingest.reader.frame;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.FrameName;
import org.xml.sax.Attributes;

/** Collects the COOSYS elements of a VOTable (VOTable 1.5, section 3.4), and the references between them and its FIELDs. */
public final class VoTableFrames {
    private final Map<String, FrameName> framesById = new HashMap<>();
    private final Map<String, String> systemIdsByFieldId = new HashMap<>();

    private List<Attributes> fields = List.of();

    /** The ID of the latest COOSYS, or the reference of a later GROUP. */
    private String enclosingSystemId = "";

    public void addElement(String name, Attributes attributes) {
        switch (name) {
            case "COOSYS" -> {
                enclosingSystemId = Objects.toString(attributes.getValue("ID"), "#" + framesById.size());
                framesById.put(
                        enclosingSystemId,
                        FrameName.create(
                                Objects.toString(attributes.getValue("system"), "eq_FK5"),
                                getText(attributes, "equinox"),
                                getText(attributes, "epoch")));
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

    /** Sets the FIELDs of the table that is read. */
    public void selectFields(List<Attributes> tableFields) {
        fields = tableFields;
    }

    /** A document's only frame applies to a table none of whose FIELDs refers to it. */
    public List<ColumnSchema> annotateColumns(List<ColumnSchema> columns) {
        Map<Integer, FrameName> columnFrames = new HashMap<>();
        for (int index = 0; index < fields.size(); index++) {
            Attributes field = fields.get(index);
            FrameName frame =
                    framesById.get(systemIdsByFieldId.getOrDefault(field.getValue("ID"), getText(field, "ref")));
            if (frame != null) {
                columnFrames.put(index, frame);
            }
        }
        Set<FrameName> frames = Set.copyOf(framesById.values());
        return new FrameDeclarations(
                        columnFrames,
                        columnFrames.isEmpty() && frames.size() == 1
                                ? frames.iterator().next()
                                : null)
                .annotateColumns(columns);
    }

    private static String getText(Attributes attributes, String name) {
        return Objects.toString(attributes.getValue(name), "");
    }
}

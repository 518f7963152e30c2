package org.skyshard.ingest.reader.frame;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.helpers.AttributesImpl;

/** An element of a VOTable's metadata. Elements are compared by identity. */
final class VoTableElement {
    final String name;
    final @Nullable VoTableElement parent;
    final List<VoTableElement> children = new ArrayList<>();
    private final Attributes attributes;

    /** Adds the element to {@code parent}. */
    VoTableElement(String name, Attributes attributes, @Nullable VoTableElement parent) {
        this.name = name;
        this.attributes = new AttributesImpl(attributes);
        this.parent = parent;
        if (parent != null) {
            parent.children.add(this);
        }
    }

    /** Returns an empty string for an absent attribute. */
    String getText(String attribute) {
        return Objects.toString(attributes.getValue(attribute), "").strip();
    }

    /** Returns this element and those that enclose it, innermost first. */
    Stream<VoTableElement> streamAncestors() {
        return Stream.iterate(this, Objects::nonNull, element -> element.parent);
    }

    Stream<VoTableElement> streamChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName));
    }
}

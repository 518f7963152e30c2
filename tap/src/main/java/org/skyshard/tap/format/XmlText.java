package org.skyshard.tap.format;

import com.google.common.xml.XmlEscapers;

/** Builds an XML document, escaping all text. A character that XML 1.0 forbids becomes U+FFFD. */
public final class XmlText {
    private final StringBuilder text = new StringBuilder(512);

    /** Starts a document with its declaration. */
    public XmlText() {
        text.append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    }

    /** Escapes element content. A parser would turn a literal carriage return into a line feed. */
    static String escapeText(String value) {
        return XmlEscapers.xmlContentEscaper().escape(value).replace("\r", "&#xD;");
    }

    /** Appends a start tag. Attributes alternate names and values; one with an empty value is omitted. */
    public XmlText openElement(String name, String... attributes) {
        appendTag(name, attributes);
        text.append(">\n");
        return this;
    }

    public XmlText closeElement(String name) {
        text.append("</").append(name).append(">\n");
        return this;
    }

    /** Appends a whole element, with attributes as in {@link #openElement}. */
    public XmlText addElement(String name, Object content, String... attributes) {
        appendTag(name, attributes);
        text.append('>').append(escapeText(content.toString()));
        return closeElement(name);
    }

    /** Appends an element unless its content is empty. */
    public XmlText addOptionalElement(String name, String content) {
        return content.isEmpty() ? this : addElement(name, content);
    }

    private void appendTag(String name, String[] attributes) {
        text.append('<').append(name);
        for (int index = 0; index < attributes.length; index += 2) {
            if (!attributes[index + 1].isEmpty()) {
                text.append(' ').append(attributes[index]).append("=\"");
                text.append(XmlEscapers.xmlAttributeEscaper().escape(attributes[index + 1]))
                        .append('"');
            }
        }
    }

    @Override
    public String toString() {
        return text.toString();
    }
}

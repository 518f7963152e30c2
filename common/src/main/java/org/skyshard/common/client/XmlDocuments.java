package org.skyshard.common.client;

import java.io.IOException;
import java.io.StringReader;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** Reads the small XML documents of UWS and of errors. */
final class XmlDocuments {
    private XmlDocuments() {}

    static Element parseDocument(String text) {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
            // Without a DOCTYPE, these limits would count only escapes such as &lt;.
            factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", 0);
            factory.setAttribute("jdk.xml.totalEntitySizeLimit", 0);
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            return factory.newDocumentBuilder()
                    .parse(new InputSource(new StringReader(text)))
                    .getDocumentElement();
        } catch (IOException | ParserConfigurationException | SAXException e) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "the server sent invalid XML: " + e.getMessage(), e);
        }
    }

    /** A proxy's login page may be well-formed too. */
    static Element parseDocument(String text, String rootName) {
        Element root = parseDocument(text);
        if (!rootName.equals(root.getLocalName())) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the server sent an XML document of type " + root.getLocalName() + ", expected " + rootName
                            + "; check the URL");
        }
        return root;
    }

    /** Returns the text of the first descendant with this local name, or an empty string. */
    static String getText(Element parent, String localName) {
        Node node = parent.getElementsByTagNameNS("*", localName).item(0);
        return node == null ? "" : node.getTextContent();
    }
}

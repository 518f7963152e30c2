package org.skyshard.ingest.reader;

import java.io.IOException;
import java.io.InputStream;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.XMLFilterImpl;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.TableSink;
import uk.ac.starlink.votable.TableContentHandler;
import uk.ac.starlink.votable.TableHandler;

/** The first table of a VOTable. Nothing outside the file is read: no DTD, external entity or linked stream. */
final class VoTableFormat extends StilFormat {
    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        TableContentHandler contentHandler = new TableContentHandler(false);
        contentHandler.setReadHrefTables(false);
        contentHandler.setTableHandler(new FirstTableHandler(sink));
        try {
            SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
            XMLFilterImpl filter = new XMLFilterImpl(factory.newSAXParser().getXMLReader()) {
                @Override
                public InputSource resolveEntity(String publicId, String systemId) {
                    throw file.createError("external XML entities are not read");
                }

                @Override
                public void startElement(String uri, String localName, String name, Attributes attributes)
                        throws SAXException {
                    if (localName.equals("STREAM") && attributes.getValue("href") != null) {
                        throw file.createError("a STREAM with an href is not read; put the data in the VOTable");
                    }
                    super.startElement(uri, localName, name, attributes);
                }
            };
            filter.setContentHandler(contentHandler);
            filter.parse(new InputSource(stream));
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException(e);
        }
    }

    private static final class FirstTableHandler implements TableHandler {
        private final TableSink sink;
        private int tableCount;

        FirstTableHandler(TableSink sink) {
            this.sink = sink;
        }

        @Override
        public void startTable(StarTable table) throws SAXException {
            try {
                if (++tableCount == 1) {
                    sink.acceptMetadata(table);
                }
            } catch (IOException e) {
                throw new SAXException(e);
            }
        }

        @Override
        public void rowData(Object[] row) throws SAXException {
            try {
                if (tableCount == 1) {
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

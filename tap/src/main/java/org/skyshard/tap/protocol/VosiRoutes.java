package org.skyshard.tap.protocol;

import java.io.IOException;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.tap.TapBackend;
import org.skyshard.tap.format.XmlText;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** The endpoints that describe the service: capabilities, availability, tables and examples. */
public record VosiRoutes(TapBackend backend, CapabilitiesDocument capabilities) implements Routes {
    @Override
    public void addRoutes(Router router) {
        router.addRoute(
                "GET",
                "/tap/capabilities",
                Access.PUBLIC,
                call -> call.sendXml(capabilities.formatXml(call.getBaseUrl())));
        router.addRoute("GET", "/tap/availability", Access.PUBLIC, this::sendAvailability);
        router.addRoute("GET", "/tap/tables", Access.USER, call -> {
            boolean includeColumns = !"min".equals(call.getParameters().getValue("DETAIL"));
            call.sendXml(TablesDocument.formatTableSet(backend.getReleases().describeSchemas(), includeColumns));
        });
        router.addRoute("GET", "/tap/tables/{name}", Access.USER, this::sendTable);
        router.addRoute("GET", "/tap/examples", Access.USER, this::sendExamples);
    }

    private void sendAvailability(HttpCall call) throws IOException {
        List<String> problems = backend.findReadinessProblems();
        XmlText xml = new XmlText()
                .openElement("availability", "xmlns", "http://www.ivoa.net/xml/VOSIAvailability/v1.0")
                .addElement("available", problems.isEmpty());
        problems.forEach(problem -> xml.addElement("note", problem));
        call.sendXml(xml.closeElement("availability").toString());
    }

    private void sendTable(HttpCall call) throws IOException {
        String name = call.getPathParameter("name");
        // The current release comes first, so an unqualified name finds its table.
        PublishedSchema.Table table = backend.getReleases().describeSchemas().stream()
                .flatMap(schema -> schema.tables().stream()
                        .filter(candidate -> candidate.name().equalsIgnoreCase(name)
                                || candidate.name().equalsIgnoreCase(schema.name() + "." + name)))
                .findFirst()
                .orElseThrow(() -> new SkyshardException(ErrorCode.NOT_FOUND, "unknown table " + name));
        call.sendXml(TablesDocument.formatTable(table));
    }

    private void sendExamples(HttpCall call) throws IOException {
        XmlText xml = new XmlText()
                .openElement("html", "xmlns", "http://www.w3.org/1999/xhtml")
                .openElement("head")
                .addElement("title", "Skyshard query examples")
                .closeElement("head")
                .openElement("body", "vocab", "http://www.ivoa.net/rdf/examples#");
        for (QueryExample example : ExampleGenerator.createExamples(backend)) {
            xml.openElement("div", "id", example.id(), "resource", "#" + example.id(), "typeof", "example")
                    .addElement("h2", example.name(), "property", "name")
                    .addElement("pre", example.query(), "property", "query")
                    .closeElement("div");
        }
        call.sendText(
                "application/xhtml+xml",
                xml.closeElement("body").closeElement("html").toString());
    }
}

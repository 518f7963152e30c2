package org.skyshard.tap.protocol;

import java.io.IOException;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ObsCore;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.format.XmlText;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** The endpoints that describe the service: capabilities, availability, tables and examples. */
public record VosiRoutes(TapBackend backend, CapabilitiesDocument capabilities, boolean allowsAnonymous)
        implements Routes {
    @Override
    public void addRoutes(Router router) {
        router.addRoute(
                "GET",
                "/tap/capabilities",
                Access.PUBLIC,
                call -> call.sendXml(capabilities.formatXml(call.getBaseUrl(), hasObsCore())));
        router.addRoute("GET", "/tap/availability", Access.PUBLIC, this::sendAvailability);
        router.addRoute("GET", "/tap/tables", Access.USER, this::sendTableSet);
        router.addRoute(
                "GET",
                "/tap/tables/{name}",
                Access.USER,
                call -> call.sendXml(createTablesDocument(call)
                        .formatTable(selectTable(call, call.getPathParameter("name"))
                                .tables()
                                .getFirst())));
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

    /** astroquery selects one table with the parameter TABLES, and takes the first table of the response. */
    private void sendTableSet(HttpCall call) throws IOException {
        String name = call.getParameters().getValue("TABLES");
        // pyvo requests missing columns without its credentials.
        boolean includeColumns = !allowsAnonymous
                || call.requiresCredentials()
                || !"min".equals(call.getParameters().getValue("DETAIL"));
        List<PublishedSchema> schemas = name == null ? describeSchemas(call) : List.of(selectTable(call, name));
        call.sendXml(createTablesDocument(call).formatTableSet(schemas, includeColumns));
    }

    /** The other capabilities stay available while the releases are not. */
    private boolean hasObsCore() {
        try {
            return backend.getReleases().releases().stream()
                    .flatMap(release -> release.tables().stream()
                            .map(table -> release.name() + "." + release.getSimpleName(table.name())))
                    .anyMatch(ObsCore::isObsCore);
        } catch (SkyshardException _) {
            return false;
        }
    }

    private List<PublishedSchema> describeSchemas(HttpCall call) {
        return backend.getReleases(call.getUser())
                .describeSchemas(new JobAccess(backend.getJobService()).listPersonalTables(call));
    }

    /** Returns a schema with only the named table. The current release comes first, so it resolves unqualified names. */
    private PublishedSchema selectTable(HttpCall call, String name) {
        for (PublishedSchema schema : describeSchemas(call)) {
            for (PublishedSchema.Table table : schema.tables()) {
                if (table.name().equalsIgnoreCase(name) || table.name().equalsIgnoreCase(schema.name() + "." + name)) {
                    return new PublishedSchema(schema.name(), schema.description(), List.of(table));
                }
            }
        }
        throw new SkyshardException(ErrorCode.NOT_FOUND, "unknown table " + name);
    }

    /** astroquery sends no User-Agent with its GET requests. */
    private static TablesDocument createTablesDocument(HttpCall call) {
        String userAgent = call.getHeader("User-Agent");
        call.setHeader("Vary", "User-Agent");
        return new TablesDocument(userAgent == null || userAgent.startsWith("astroquery"));
    }

    private void sendExamples(HttpCall call) throws IOException {
        XmlText xml = new XmlText()
                .openElement("html", "xmlns", "http://www.w3.org/1999/xhtml")
                .openElement("head")
                .addElement("title", "Skyshard query examples")
                .closeElement("head")
                .openElement("body", "vocab", "http://www.ivoa.net/rdf/examples#");
        for (QueryExample example : ExampleGenerator.createExamples(backend, backend.getReleases(call.getUser()))) {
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

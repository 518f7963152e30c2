package org.skyshard.tap.protocol;

import java.util.List;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.XmlText;

/**
 * The VOSI capabilities, with the TAPRegExt description of the service.
 *
 * @param securityMethods the standard IDs of the ways to authenticate, where an empty one stands for anonymous access
 */
public record CapabilitiesDocument(List<String> securityMethods, long maxUploadBytes) {
    private static final String TAP_EXTENSION = "ivo://ivoa.net/std/TAPRegExt#";

    String formatXml(String baseUrl, boolean hasObsCore) {
        String tapUrl = baseUrl + "/tap";
        XmlText xml = new XmlText()
                .openElement(
                        "vosi:capabilities",
                        "xmlns:vosi",
                        "http://www.ivoa.net/xml/VOSICapabilities/v1.0",
                        "xmlns:xsi",
                        "http://www.w3.org/2001/XMLSchema-instance",
                        "xmlns:vr",
                        "http://www.ivoa.net/xml/VOResource/v1.0",
                        "xmlns:vs",
                        "http://www.ivoa.net/xml/VODataService/v1.1",
                        "xmlns:tr",
                        "http://www.ivoa.net/xml/TAPRegExt/v1.0");
        addTapCapability(xml, tapUrl, hasObsCore);
        addCapability(xml, "VOSI#capabilities", "vs:ParamHTTP", tapUrl + "/capabilities", List.of());
        addCapability(xml, "VOSI#availability", "vs:ParamHTTP", tapUrl + "/availability", List.of());
        addCapability(xml, "VOSI#tables-1.1", "vs:ParamHTTP", tapUrl + "/tables", securityMethods);
        addCapability(xml, "DALI#examples", "vr:WebBrowser", tapUrl + "/examples", securityMethods);
        return xml.closeElement("vosi:capabilities").toString();
    }

    private void addTapCapability(XmlText xml, String tapUrl, boolean hasObsCore) {
        xml.openElement("capability", "standardID", "ivo://ivoa.net/std/TAP", "xsi:type", "tr:TableAccess")
                .openElement("interface", "xsi:type", "vs:ParamHTTP", "role", "std", "version", "1.1")
                .addElement("accessURL", tapUrl, "use", "base");
        securityMethods.forEach(method -> xml.addElement("securityMethod", "", "standardID", method));
        xml.closeElement("interface");
        if (hasObsCore) {
            xml.addElement("dataModel", "ObsCore-1.1", "ivo-id", "ivo://ivoa.net/std/ObsCore#core-1.1");
        }
        addLanguage(xml);
        for (ResultFormat format : ResultFormat.values()) {
            String id = switch (format) {
                case VOTABLE_BINARY2 -> TAP_EXTENSION + "output-votable-binary2";
                case VOTABLE_TABLEDATA -> TAP_EXTENSION + "output-votable-td";
                default -> "";
            };
            xml.openElement("outputFormat", "ivo-id", id).addElement("mime", format.getMediaType());
            format.getAliases().forEach(alias -> xml.addElement("alias", alias));
            xml.closeElement("outputFormat");
        }
        xml.addElement("uploadMethod", "", "ivo-id", TAP_EXTENSION + "upload-inline")
                .addElement("uploadMethod", "", "ivo-id", TAP_EXTENSION + "upload-http")
                .openElement("uploadLimit")
                .addElement("hard", maxUploadBytes, "unit", "byte")
                .closeElement("uploadLimit")
                .closeElement("capability");
    }

    private static void addLanguage(XmlText xml) {
        xml.openElement("language")
                .addElement("name", "ADQL")
                .addElement("version", "2.0", "ivo-id", "ivo://ivoa.net/std/ADQL#v2.0")
                .addElement("version", "2.1", "ivo-id", "ivo://ivoa.net/std/ADQL#v2.1")
                .addElement(
                        "description",
                        "ADQL 2.1 with ordinary SQL: CASE, COALESCE, LIMIT, window functions and grouping sets");
        addFeatures(
                xml,
                "adqlgeo",
                List.of(
                        "POINT",
                        "CIRCLE",
                        "BOX",
                        "POLYGON",
                        "REGION",
                        "CENTROID",
                        "CONTAINS",
                        "INTERSECTS",
                        "DISTANCE",
                        "AREA",
                        "COORD1",
                        "COORD2"));
        addFeatures(
                xml,
                "udf",
                List.of(
                        "ivo_healpix_index(hpxOrder INTEGER, long REAL, lat REAL) -> BIGINT",
                        "ivo_epoch_prop_pos(ra DOUBLE, dec DOUBLE, pm_ra DOUBLE, pm_dec DOUBLE, epoch DOUBLE, target_epoch DOUBLE) -> POINT",
                        "ivo_epoch_prop_pos(ra DOUBLE, dec DOUBLE, parallax DOUBLE, pm_ra DOUBLE, pm_dec DOUBLE, radial_velocity DOUBLE,"
                                + " epoch DOUBLE, target_epoch DOUBLE) -> POINT",
                        "scisql_angSep(lon1 DOUBLE, lat1 DOUBLE, lon2 DOUBLE, lat2 DOUBLE) -> DOUBLE",
                        "scisql_s2PtInCircle(lon DOUBLE, lat DOUBLE, center_lon DOUBLE, center_lat DOUBLE, radius DOUBLE) -> INTEGER",
                        "scisql_s2PtInBox(lon DOUBLE, lat DOUBLE, lon_min DOUBLE, lat_min DOUBLE, lon_max DOUBLE, lat_max DOUBLE) -> INTEGER",
                        "scisql_s2PtInEllipse(lon DOUBLE, lat DOUBLE, center_lon DOUBLE, center_lat DOUBLE, semi_major DOUBLE,"
                                + " semi_minor DOUBLE, position_angle DOUBLE) -> INTEGER",
                        "scisql_nanojanskyToAbMag(flux DOUBLE) -> DOUBLE",
                        "scisql_nanojanskyToAbMagSigma(flux DOUBLE, flux_error DOUBLE) -> DOUBLE",
                        "scisql_abMagToNanojansky(magnitude DOUBLE) -> DOUBLE"));
        addFeatures(xml, "adql-string", List.of("LOWER", "UPPER", "ILIKE"));
        addFeatures(xml, "adql-sets", List.of("UNION", "EXCEPT", "INTERSECT"));
        addFeatures(xml, "adql-common-table", List.of("WITH"));
        addFeatures(xml, "adql-type", List.of("CAST"));
        addFeatures(xml, "adql-unit", List.of("IN_UNIT"));
        addFeatures(xml, "adql-offset", List.of("OFFSET"));
        xml.closeElement("language");
    }

    private static void addFeatures(XmlText xml, String type, List<String> forms) {
        xml.openElement("languageFeatures", "type", TAP_EXTENSION + "features-" + type);
        forms.forEach(
                form -> xml.openElement("feature").addElement("form", form).closeElement("feature"));
        xml.closeElement("languageFeatures");
    }

    private static void addCapability(XmlText xml, String standard, String type, String url, List<String> methods) {
        xml.openElement("capability", "standardID", "ivo://ivoa.net/std/" + standard)
                .openElement("interface", "xsi:type", type, "role", "std")
                .addElement("accessURL", url, "use", "full");
        methods.forEach(method -> xml.addElement("securityMethod", "", "standardID", method));
        xml.closeElement("interface").closeElement("capability");
    }
}

package org.skyshard.planner.typing;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.sky.FrameName;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.typing.ValueOrigin.Element;

/**
 * Keeps the frames and units of a constructed array's elements in the description of a result column, as in
 * {@code Computed from [GALACTIC lon, GALACTIC lat, arcsec]}. The other annotations hold for all elements.
 */
public final class ArrayDescriptions {
    /** A FITS header would truncate a longer description. */
    private static final int MAXIMUM_LENGTH = 68;

    private static final String PREFIX = "Computed from [";
    private static final String NO_UNIT = "-";
    private static final Pattern ELEMENT = Pattern.compile(
            "(?<frame>\\S.*) (?<axis>lon|lat)(?<radians> rad)?|(?<unit>\\S+)(?: x (?<factor>\\d+\\.\\d+(?:E-?\\d+)?))?");

    private ArrayDescriptions() {}

    /** Returns an empty string if no element is a coordinate or an angle, or if a description cannot keep all attributes. */
    public static String formatElements(List<Element> elements) {
        if (elements.stream()
                .noneMatch(element -> element.coordinate().hasFrame()
                        || element.origin().scale().hasOtherUnit())) {
            return "";
        }
        String description =
                elements.stream().map(ArrayDescriptions::formatElement).collect(Collectors.joining(", ", PREFIX, "]"));
        List<Element> parsed = parseElements(description);
        return parsed.size() == elements.size()
                        && IntStream.range(0, parsed.size())
                                .allMatch(index -> keepsAttributes(elements.get(index), parsed.get(index)))
                ? description
                : "";
    }

    /** Returns the elements that {@link #formatElements} wrote; empty for any other {@code description}. */
    public static List<Element> parseElements(String description) {
        if (!description.startsWith(PREFIX) || !description.endsWith("]") || description.length() > MAXIMUM_LENGTH) {
            return List.of();
        }
        List<Element> elements = new ArrayList<>();
        for (String text : Splitter.on(", ").split(description.substring(PREFIX.length(), description.length() - 1))) {
            Matcher matcher = ELEMENT.matcher(text);
            if (!matcher.matches()) {
                return List.of();
            }
            elements.add(matcher.group("frame") != null ? parseCoordinate(matcher) : parseNumber(matcher));
        }
        return elements;
    }

    private static String formatElement(Element element) {
        Coordinate coordinate = element.coordinate();
        if (coordinate.hasFrame()) {
            return coordinate.frame()
                    + (coordinate.axis() == Axis.LONGITUDE ? " lon" : " lat")
                    + (coordinate.unit() == AngleUnit.RADIAN ? " rad" : "");
        }
        if (!element.unit().isEmpty()) {
            return element.unit();
        }
        String product = element.origin().scale().formatProduct("%s x %s");
        return product.isEmpty() ? NO_UNIT : product;
    }

    private static Element parseCoordinate(Matcher matcher) {
        FrameName frame = FrameName.parse(matcher.group("frame"));
        String unit = matcher.group("radians") == null ? "deg" : "rad";
        return new Element(
                ValueOrigin.NONE.withScale(AngleScale.fromUnit(unit)),
                new Coordinate(
                        frame,
                        matcher.group("axis").equals("lon") ? Axis.LONGITUDE : Axis.LATITUDE,
                        AngleUnit.parse(unit),
                        frame.equals(FrameName.ICRS) ? Evidence.NAMED : Evidence.DECLARED),
                unit);
    }

    private static Element parseNumber(Matcher matcher) {
        String factor = matcher.group("factor");
        String symbol = matcher.group("unit");
        AngleScale scale = AngleScale.fromUnit(symbol)
                .multiply(AngleScale.fromConstant(
                        Constant.of(Double.parseDouble(Objects.requireNonNullElse(factor, "1")))));
        String unit = factor != null || symbol.equals(NO_UNIT) ? "" : symbol;
        return new Element(ValueOrigin.NONE.withScale(scale), Coordinate.fromAnnotations("", unit), unit);
    }

    private static boolean keepsAttributes(Element element, Element parsed) {
        Coordinate coordinate = element.coordinate();
        AngleScale scale = element.origin().scale();
        return coordinate
                        .limitEvidence(Evidence.NAMED)
                        .equals(parsed.coordinate().limitEvidence(Evidence.NAMED))
                && (coordinate.hasFrame()
                        ? coordinate.unit() == AngleUnit.RADIAN || !scale.isUnconvertedAngle()
                        : scale.formatDescription()
                                .equals(parsed.origin().scale().formatDescription()));
    }
}

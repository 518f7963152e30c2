package org.skyshard.common.geometry;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.sky.Sphere;

/**
 * Converts the text of a geometry. A POINT, CIRCLE or POLYGON value is its numbers, separated by spaces. A REGION value is STC-S or
 * a MOC in ASCII form.
 */
public final class ShapeText {
    private static final int MAXIMUM_QUOTED_LENGTH = 200;

    private ShapeText() {}

    /** Coordinates without a frame are in ICRS. Throws INVALID_QUERY for invalid text. */
    public static Shape parseShape(String text) {
        return reportInvalid(
                text,
                "geometry",
                () -> new Shape(
                        MocText.isMoc(text)
                                ? List.of(MocText.parseMoc(text))
                                : StcText.parseParts(text).stream()
                                        .map(ShapeText::createRegion)
                                        .toList()));
    }

    /**
     * Returns the value of {@code type} for any text form of it, or null for one without numbers. Throws INVALID_QUERY if it is invalid.
     *
     * @param frame the frame of coordinates that name none, in {@code text} and in the result
     */
    public static @Nullable String normalizeText(String text, GeometryType type, SkyFrame frame) {
        if (StcText.isNull(text)) {
            return null;
        }
        return reportInvalid(text, type.name(), () -> {
            if (type == GeometryType.MOC || (type == GeometryType.REGION && MocText.isMoc(text))) {
                Preconditions.checkArgument(frame.equals(SkyFrame.ICRS), "a MOC must be in ICRS, not %s", frame);
                var _ = MocText.parseMoc(text);
                return text;
            }
            List<StcText.Part> parts = StcText.parseParts(text);
            parts.forEach(ShapeText::checkRanges);
            StcText.Part part = parts.getFirst();
            if (type == GeometryType.REGION) {
                return parts.size() > 1 || Character.isLetter(text.strip().charAt(0))
                        ? text
                        : part.name().replace("POINT", "POSITION") + " " + frame + " " + formatNumbers(part, frame);
            }
            Preconditions.checkArgument(
                    parts.size() == 1 && part.name().replace("BOX", "POLYGON").equals(type.name()),
                    "it is a %s",
                    parts.size() == 1 ? part.name() : "union");
            return formatNumbers(part, frame);
        });
    }

    /** Returns true if the text is blank, or a valid REGION that names its shape. */
    public static boolean isStcRegion(String text) {
        try {
            return text.isBlank()
                    || (!MocText.isMoc(text) && text.equals(normalizeText(text, GeometryType.REGION, SkyFrame.ICRS)));
        } catch (SkyshardException _) {
            return false;
        }
    }

    /** Formats a number of a loaded or computed geometry. Geometries are compared by their text, and releases store this format. */
    public static String formatNumber(double number) {
        // Adding zero turns -0.0 into 0.0.
        return Double.toString(number + 0.0);
    }

    private static <T> T reportInvalid(String text, String typeName, Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException | SkyshardException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    "invalid " + typeName + " '" + Ascii.truncate(text, MAXIMUM_QUOTED_LENGTH, "...") + "': "
                            + Ascii.truncate(String.valueOf(e.getMessage()), MAXIMUM_QUOTED_LENGTH, "..."),
                    e);
        }
    }

    private static void checkRanges(StcText.Part part) {
        double[] numbers = part.numbers();
        int coordinateCount = part.name().equals("POLYGON") ? numbers.length : 2;
        for (int index = 0; index < coordinateCount; index += 2) {
            int next = (index + 2) % coordinateCount;
            if (Math.abs(numbers[index]) > 720 || Math.abs(numbers[index + 1]) > 90) {
                throw new IllegalArgumentException(
                        "(" + numbers[index] + ", " + numbers[index + 1] + ") is no position in degrees");
            }
            Preconditions.checkArgument(
                    Sphere.getDistance(numbers[index], numbers[index + 1], numbers[next], numbers[next + 1])
                            < 180 - Sphere.TOLERANCE,
                    "vertex %s and the next one are antipodal",
                    index / 2 + 1);
        }
        for (int index = coordinateCount; index < numbers.length; index++) {
            if (numbers[index] < 0 || (part.name().equals("BOX") ? numbers[index] >= 180 : numbers[index] > 180)) {
                throw new IllegalArgumentException("the size " + numbers[index] + " is not between 0 and 180 degrees");
            }
        }
    }

    private static String formatNumbers(StcText.Part part, SkyFrame frame) {
        double[] numbers = convertNumbers(part, frame);
        for (int index = 0; index + 1 < numbers.length; index += 2) {
            numbers[index] = DegreeMath.normalizeLongitude(numbers[index]);
        }
        return Arrays.stream(numbers).mapToObj(ShapeText::formatNumber).collect(Collectors.joining(" "));
    }

    private static SkyRegion createRegion(StcText.Part part) {
        double[] numbers = convertNumbers(part, SkyFrame.ICRS);
        return numbers.length > 3
                ? new SkyPolygon(numbers)
                : new Cone(numbers[0], numbers[1], numbers.length == 3 ? numbers[2] : 0);
    }

    /** Returns the numbers in the frame {@code target}; for a box, those of its polygon. */
    private static double[] convertNumbers(StcText.Part part, SkyFrame target) {
        double[] numbers = part.name().equals("BOX")
                ? computeBoxCorners(part.numbers())
                : part.numbers().clone();
        SkyFrame source = Objects.requireNonNullElse(part.frame(), target);
        for (int index = 0; index + 1 < numbers.length && !source.equals(target); index += 2) {
            double longitude = numbers[index];
            numbers[index] = target.getLongitude(source, longitude, numbers[index + 1]);
            numbers[index + 1] = target.getLatitude(source, longitude, numbers[index + 1]);
        }
        return numbers;
    }

    /** {@code box} has the center, the width and the height. The corners are those of the SQL function BOX. */
    private static double[] computeBoxCorners(double[] box) {
        double[] corners = new double[8];
        for (int corner = 0; corner < 4; corner++) {
            double east = StrictMath.tan(Math.toRadians(box[2] * (corner < 2 ? -0.5 : 0.5)));
            double north = StrictMath.tan(Math.toRadians(box[3] * (corner % 3 == 0 ? -0.5 : 0.5)));
            double x = DegreeMath.cos(box[1]) - north * DegreeMath.sin(box[1]);
            double z = DegreeMath.sin(box[1]) + north * DegreeMath.cos(box[1]);
            corners[2 * corner] = box[0] + Math.toDegrees(StrictMath.atan2(east, x));
            corners[2 * corner + 1] = Math.toDegrees(StrictMath.atan2(z, StrictMath.hypot(x, east)));
        }
        return corners;
    }
}

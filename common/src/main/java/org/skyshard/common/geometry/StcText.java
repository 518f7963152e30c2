package org.skyshard.common.geometry;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.sky.SkyFrame;

/** Reads the shapes and frames of STC-S, and DALI's lists of numbers. Invalid text gives IllegalArgumentException. */
public final class StcText {
    /** The STC-S words that do not change a direction: reference positions and the flavor. */
    private static final Pattern NEUTRAL_WORD =
            Pattern.compile("(GEO|BARY|HELIO|TOPO)CENTER|LSR[KD]?|RELOCATABLE|UNKNOWNREFPOS|SPHER(ICAL)?2");

    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.anyOf(" \t\r\n,()[]").precomputed()).omitEmptyStrings();
    private static final Set<String> SHAPE_NAMES = Set.of("POSITION", "POINT", "CIRCLE", "BOX", "POLYGON");
    private static final Set<String> UNSUPPORTED_NAMES =
            Set.of("INTERSECTION", "NOT", "DIFFERENCE", "ELLIPSE", "CONVEX", "ALLSKY", "UNIT");

    private static final Cache<String, Optional<SkyFrame>> FRAMES =
            Caffeine.newBuilder().maximumSize(64).build();

    /**
     * One shape as it is written.
     *
     * @param name POINT, CIRCLE, BOX or POLYGON
     * @param frame null if the text has none
     */
    public record Part(String name, @Nullable SkyFrame frame, double[] numbers) {}

    private StcText() {}

    /** Returns the parts of a union, or the only shape. A frame before a shape's name applies if none follows it. */
    public static List<Part> parseParts(String text) {
        List<Part> parts = new ArrayList<>();
        SkyFrame outerFrame = null;
        String name = "";
        List<String> frameWords = new ArrayList<>();
        Deque<String> words = new ArrayDeque<>();
        WORD_SPLITTER.split(text).forEach(words::add);
        while (!words.isEmpty()) {
            if (isNumber(words.getFirst())) {
                DoubleStream.Builder numbers = DoubleStream.builder();
                while (!words.isEmpty() && isNumber(words.getFirst())) {
                    numbers.add(parseNumber(words.removeFirst()));
                }
                parts.add(createPart(
                        name, takeFrame(frameWords, outerFrame), numbers.build().toArray()));
                name = "";
                continue;
            }
            String word = words.removeFirst().toUpperCase(Locale.ROOT);
            Preconditions.checkArgument(!UNSUPPORTED_NAMES.contains(word), "%s is not supported", word);
            if (SHAPE_NAMES.contains(word) || word.equals("UNION")) {
                Preconditions.checkArgument(name.isEmpty(), "%s has no numbers", name);
                outerFrame = takeFrame(frameWords, outerFrame);
                name = word.equals("UNION") ? "" : word.replace("POSITION", "POINT");
            } else {
                Preconditions.checkArgument(parts.isEmpty() || !name.isEmpty(), "%s is no number", word);
                frameWords.add(word);
            }
        }
        Preconditions.checkArgument(
                !parts.isEmpty() && name.isEmpty(),
                "expected POSITION, CIRCLE, BOX or POLYGON and its numbers, such as 'CIRCLE ICRS 10 20 0.5'");
        return parts;
    }

    /** Reads a frame, then optionally an equinox, a reference position and a flavor. Returns null if the frame is absent or UNKNOWN. */
    public static @Nullable SkyFrame parseFrame(String text) {
        List<String> words = Stream.of(text.strip().toUpperCase(Locale.ROOT).split("\\s+"))
                .filter(NEUTRAL_WORD.asMatchPredicate().negate())
                .toList();
        String name = String.join(" ", words);
        if (name.matches("|UNKNOWN(FRAME)?( J2000(\\.0*)?)?")) {
            return null;
        }
        SkyFrame frame = SkyFrame.findFrame(FrameName.parse(name));
        if (frame == null
                || words.size() > (frame.getName().epoch() == 0 ? 2 : 3)
                || (frame.getName().equinox() == 0 && !name.matches("\\S+( J2000(\\.0*)?)?"))) {
            throw new IllegalArgumentException("unsupported coordinate system '" + text.strip() + "'; use "
                    + SkyFrame.SYSTEM_NAMES + ", with spherical coordinates");
        }
        return frame;
    }

    /** Clears {@code words}, and returns their frame or else {@code defaultFrame}. */
    private static @Nullable SkyFrame takeFrame(List<String> words, @Nullable SkyFrame defaultFrame) {
        if (words.isEmpty()) {
            return defaultFrame;
        }
        String text = String.join(" ", words);
        words.clear();
        Optional<SkyFrame> frame = text.equals("ICRS")
                ? Optional.of(SkyFrame.ICRS)
                : FRAMES.asMap().computeIfAbsent(text, _ -> Optional.ofNullable(parseFrame(text)));
        return frame.orElse(defaultFrame);
    }

    private static boolean isNumber(String word) {
        return !Character.isLetter(word.charAt(0)) || word.equalsIgnoreCase("NaN") || word.equals("null");
    }

    private static double parseNumber(String word) {
        double number;
        try {
            // The library would also accept Java's type suffixes, as in 10d.
            number = Character.isLetter(word.charAt(word.length() - 1))
                    ? Double.NaN
                    : JavaDoubleParser.parseDouble(word);
        } catch (NumberFormatException _) {
            number = Double.NaN;
        }
        Preconditions.checkArgument(Double.isFinite(number), "%s is no finite number", word);
        return number;
    }

    private static Part createPart(String writtenName, @Nullable SkyFrame frame, double[] numbers) {
        String name = !writtenName.isEmpty()
                ? writtenName
                : numbers.length <= 2 ? "POINT" : numbers.length == 3 ? "CIRCLE" : "POLYGON";
        checkNumberCount(name, numbers.length);
        return new Part(name, frame, numbers);
    }

    /** {@code name} is that of a {@link Part}. */
    public static void checkNumberCount(String name, int count) {
        String expected = switch (name) {
            case "POINT" -> count == 2 ? "" : "ra and dec";
            case "CIRCLE" -> count == 3 ? "" : "a center and a radius";
            case "BOX" -> count == 4 ? "" : "a center, a width and a height";
            default -> count >= 6 && count % 2 == 0 ? "" : "three or more vertices";
        };
        Preconditions.checkArgument(expected.isEmpty(), "%s takes %s, not %s number(s)", name, expected, count);
    }

    /** Returns true if the text has nothing but NaN and NULL elements, which is how a VOTable stores a NULL array. */
    static boolean isNull(String text) {
        return Iterables.all(
                WORD_SPLITTER.split(text), word -> word.equalsIgnoreCase("NaN") || word.equalsIgnoreCase("null"));
    }
}

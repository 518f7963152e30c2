package org.skyshard.common.geometry;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.Preemption;
import org.skyshard.common.sky.Moc;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;

/** Gives the shapes of a column of geometry texts. A join repeats each text, so the process caches recent shapes. For one thread. */
public final class ShapeReader {
    private static final int MAXIMUM_SHORT_TEXT_BYTES = 256;
    private static final long LONG_TEXT_CACHE_BYTES = 32 << 20;

    private static final long MAXIMUM_RETAINED_TEXT_BYTES = 16 << 20;

    private record Entry(byte[] text, Shape shape) {}

    /** A direct-mapped cache, by the hash of the text. */
    private static final AtomicReferenceArray<@Nullable Entry> SHORT_TEXTS = new AtomicReferenceArray<>(8192);

    private static final Cache<String, Shape> LONG_TEXTS = Caffeine.newBuilder()
            .maximumWeight(LONG_TEXT_CACHE_BYTES)
            .<String, Shape>weigher((text, shape) ->
                    Ints.saturatedCast(text.length() * (shape.parts().getFirst() instanceof Moc ? 4L : 16L)))
            .build();

    /** The long texts of {@link #dictionary} so far, so that a join which alternates between them reads each only once. */
    private final Map<Integer, Shape> shapesByCode = new HashMap<>();

    private long retainedTextBytes;
    private @Nullable BytesDictionary dictionary;
    private int previousCode = BytesColumn.NULL_CODE;
    private @Nullable Shape previousShape;

    /** Returns null for NULL. Throws INVALID_QUERY for invalid text. */
    public @Nullable Shape getShape(BytesColumn texts, int row) {
        int code = texts.codes()[row];
        if (code == BytesColumn.NULL_CODE) {
            return null;
        }
        if (texts.dictionary() != dictionary) {
            clearShapes();
            dictionary = texts.dictionary();
        }
        if (code != previousCode) {
            previousShape = texts.dictionary().getLength(code) > MAXIMUM_SHORT_TEXT_BYTES
                    ? loadLongShape(texts.dictionary(), code)
                    : loadShape(texts.dictionary(), code);
            previousCode = code;
        }
        return previousShape;
    }

    private Shape loadLongShape(BytesDictionary texts, int code) {
        Shape shape = shapesByCode.get(code);
        if (shape == null) {
            Preemption.countSteps(texts.getLength(code));
            if (retainedTextBytes > MAXIMUM_RETAINED_TEXT_BYTES) {
                clearShapes();
            }
            shape = loadShape(texts.getString(code));
            shapesByCode.put(code, shape);
            retainedTextBytes += texts.getLength(code) * (shape.parts().getFirst() instanceof Moc ? 1L : 4L);
        }
        return shape;
    }

    private void clearShapes() {
        shapesByCode.clear();
        retainedTextBytes = 0;
        previousCode = BytesColumn.NULL_CODE;
    }

    /** As {@link ShapeText#parseShape}, but caches the shape of a long text. */
    public static Shape loadShape(String text) {
        if (text.length() <= MAXIMUM_SHORT_TEXT_BYTES) {
            return ShapeText.parseShape(text);
        }
        Shape shape = LONG_TEXTS.getIfPresent(text);
        if (shape == null) {
            shape = ShapeText.parseShape(text);
            LONG_TEXTS.put(text, shape);
        }
        return shape;
    }

    private static Shape loadShape(BytesDictionary dictionary, int code) {
        int start = dictionary.offsets()[code];
        int length = dictionary.getLength(code);

        int slot = Hashing.farmHashFingerprint64()
                        .hashBytes(dictionary.data(), start, length)
                        .asInt()
                & (SHORT_TEXTS.length() - 1);
        Entry entry = SHORT_TEXTS.get(slot);
        if (entry == null
                || !Arrays.equals(entry.text, 0, entry.text.length, dictionary.data(), start, start + length)) {
            entry = new Entry(
                    Arrays.copyOfRange(dictionary.data(), start, start + length),
                    ShapeText.parseShape(dictionary.getString(code)));
            SHORT_TEXTS.set(slot, entry);
        }
        return entry.shape;
    }
}

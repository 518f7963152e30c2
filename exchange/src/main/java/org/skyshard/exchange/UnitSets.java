package org.skyshard.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** Sets of chunk or partition IDs in messages, in the portable Roaring format. */
public final class UnitSets {
    private UnitSets() {}

    public static ByteString encode(RoaringBitmap units) {
        ByteBuffer buffer = ByteBuffer.allocate(units.serializedSizeInBytes());
        units.serialize(buffer);
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    /** As {@code target.or(units)}, which would merge all of a sparse {@code target} for the few units of one task. */
    public static void addUnits(RoaringBitmap target, RoaringBitmap units) {
        units.forEach((int unit) -> target.add(unit));
    }

    /** An absent field is the empty set. */
    public static RoaringBitmap decode(ByteString bytes) {
        RoaringBitmap units = new RoaringBitmap();
        try {
            if (!bytes.isEmpty()) {
                units.deserialize(bytes.asReadOnlyByteBuffer());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return units;
    }
}

package org.skyshard.ingest.generator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;

/** Objects in ordinal order. */
final class ObjectList {
    private final LongArrayList ordinals = new LongArrayList();
    private final LongArrayList indexes = new LongArrayList();

    void add(long ordinal, long index) {
        ordinals.add(ordinal);
        indexes.add(index);
    }

    int getCount() {
        return ordinals.size();
    }

    long getOrdinal(int object) {
        return ordinals.getLong(object);
    }

    /** Returns the order-29 HEALPix index. */
    long getIndex(int object) {
        return indexes.getLong(object);
    }

    SkyPosition getPosition(int object) {
        return Healpix.getCenter(Healpix.MAX_ORDER, indexes.getLong(object));
    }
}

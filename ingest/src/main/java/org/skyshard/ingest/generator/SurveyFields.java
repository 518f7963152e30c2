package org.skyshard.ingest.generator;

import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.ingest.proto.GeneratorOptions;

/**
 * The fields of the deep profile, whose objects share visits. The first are the deep fields, each a range of ordinals
 * with 0.2% of the objects. The others divide the sky into equal ranges of HEALPix indexes.
 *
 * @param epochCount the visit count of a field that is not deep, which is also the catalog's mean detection count
 */
record SurveyFields(long objectCount, int visitCount, int epochCount) {
    static final int DEEP_FIELD_COUNT = 5;
    static final int DEEP_EPOCH_FACTOR = 16;

    private static final int OBJECTS_PER_DEEP_FIELD_OBJECT = 100 * DEEP_FIELD_COUNT;
    private static final long INDEX_COUNT = 12L << 2 * Healpix.MAX_ORDER;

    SurveyFields(GeneratorOptions options) {
        this(options.getObjectCount(), options.getVisitCount(), (int) Math.round(options.getMeanDetectionCount()));
    }

    /** Returns the visit count of the deep fields and one other field. */
    int getMinimumVisitCount() {
        return (DEEP_FIELD_COUNT * DEEP_EPOCH_FACTOR + 1) * epochCount;
    }

    int getFieldCount() {
        return DEEP_FIELD_COUNT + 1 + (visitCount - getMinimumVisitCount()) / epochCount;
    }

    int getEpochCount(int field) {
        return field < DEEP_FIELD_COUNT ? DEEP_EPOCH_FACTOR * epochCount : epochCount;
    }

    boolean isInDeepField(long ordinal) {
        return countDeepObjects(ordinal, ordinal + 1) > 0;
    }

    double estimateDetectionCount(long firstOrdinal, long endOrdinal) {
        double deepCount = (double) countDeepObjects(firstOrdinal, endOrdinal);
        double otherCount = (double) (endOrdinal - firstOrdinal) - deepCount;
        return epochCount * (DEEP_EPOCH_FACTOR * deepCount + (100 - DEEP_EPOCH_FACTOR) / 99.0 * otherCount);
    }

    private long countDeepObjects(long firstOrdinal, long endOrdinal) {
        long count = 0;
        for (int field = 0; field < DEEP_FIELD_COUNT; field++) {
            count += Math.max(
                    0, Math.min(endOrdinal, getEndOrdinal(field)) - Math.max(firstOrdinal, getFirstOrdinal(field)));
        }
        return count;
    }

    /** {@code index} is the object's order-29 HEALPix index. */
    int findField(long ordinal, long index) {
        for (int field = 0; field < DEEP_FIELD_COUNT; field++) {
            if (ordinal >= getFirstOrdinal(field) && ordinal < getEndOrdinal(field)) {
                return field;
            }
        }
        return DEEP_FIELD_COUNT + (int) (index / getIndexesPerField());
    }

    SkyPosition findCenter(int field, ObjectPositions positions) {
        if (field >= DEEP_FIELD_COUNT) {
            return Healpix.getCenter(
                    Healpix.MAX_ORDER, (field - DEEP_FIELD_COUNT) * getIndexesPerField() + getIndexesPerField() / 2);
        }
        long middleOrdinal = (getFirstOrdinal(field) + getEndOrdinal(field)) / 2;
        long index = 0;
        for (long step = Long.highestOneBit(INDEX_COUNT); step > 0; step /= 2) {
            if (index + step < INDEX_COUNT && positions.countBefore(index + step) <= middleOrdinal) {
                index += step;
            }
        }
        return Healpix.getCenter(Healpix.MAX_ORDER, index);
    }

    private long getIndexesPerField() {
        return Math.ceilDiv(INDEX_COUNT, getFieldCount() - DEEP_FIELD_COUNT);
    }

    private long getFirstOrdinal(int deepField) {
        return objectCount * (2L * deepField + 1) / (2L * DEEP_FIELD_COUNT);
    }

    private long getEndOrdinal(int deepField) {
        return getFirstOrdinal(deepField) + (objectCount + 100L * deepField) / OBJECTS_PER_DEEP_FIELD_OBJECT;
    }
}

package org.skyshard.ingest.generator;

import org.skyshard.ingest.proto.GeneratorOptions;

/** The properties that an object's row and its detections share, as functions of its ordinal. For one thread. */
final class ObjectModel {
    static final int MAXIMUM_DETECTION_COUNT = 8000;

    private static final double UNDETECTED_FRACTION = 0.02;
    private static final double COUNT_LOG_DEVIATION = 0.9;
    private static final int MAXIMUM_ORPHAN_COUNT = 8;

    private final GeneratorOptions options;
    private final double countLogMean;
    private final KeyedRandom countRandom;
    private final KeyedRandom sourceRandom;
    private final KeyedRandom orphanRandom;

    ObjectModel(GeneratorOptions options) {
        this.options = options;
        countLogMean = StrictMath.log(options.getMeanDetectionCount() / (1 - UNDETECTED_FRACTION))
                - COUNT_LOG_DEVIATION * COUNT_LOG_DEVIATION / 2;
        countRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.DETECTION_COUNTS);
        sourceRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.SOURCES);
        orphanRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.ORPHANS);
    }

    int getDetectionCount(long ordinal) {
        if (countRandom.seek(ordinal).nextBoolean(UNDETECTED_FRACTION)) {
            return 0;
        }
        return (int) Math.min(
                MAXIMUM_DETECTION_COUNT,
                countRandom.nextLogNormal(countLogMean, COUNT_LOG_DEVIATION) + countRandom.nextUniform());
    }

    /** Returns the true r-band flux in nanojansky, for magnitudes from 14 to 27. */
    double getFlux(long ordinal) {
        double magnitude = Math.max(14, 27 - sourceRandom.seek(ordinal).nextExponential(1.8));
        return StrictMath.pow(10, (31.4 - magnitude) / 2.5);
    }

    /** Returns the number of detections near the object that have an unknown parent, all the same one. */
    int getUnknownParentCount(long ordinal) {
        return getOrphanCount(2 * ordinal);
    }

    /** Returns the number of detections near the object whose parent ID is NULL. */
    int getNullParentCount(long ordinal) {
        return getOrphanCount(2 * ordinal + 1);
    }

    private int getOrphanCount(long key) {
        return orphanRandom.seek(key).nextBoolean(options.getOrphanFraction())
                ? 1 + orphanRandom.nextInt(MAXIMUM_ORPHAN_COUNT)
                : 0;
    }
}

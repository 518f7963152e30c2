package org.skyshard.ingest.generator;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.ingest.proto.GeneratorOptions;

/** The properties that an object's row and its detections share, as functions of its ordinal. For one thread. */
final class ObjectModel {
    /** A sinusoidal light curve. {@code amplitude} is relative to the mean flux, and {@code phase} is in cycles. */
    record Variability(double periodDays, double amplitude, double phase) {
        double getRelativeFlux(double mjd) {
            return 1 + amplitude * DegreeMath.sin(360 * ((mjd / periodDays + phase) % 1));
        }
    }

    static final int MAXIMUM_DETECTION_COUNT = 8000;

    /** Fits {@code detection_count}, which is a SMALLINT. */
    static final int MAXIMUM_DEEP_DETECTION_COUNT = 32_000;

    /** The least fraction of its field's visits that detect an object; it makes {@link SurveyFields#epochCount} the mean. */
    private static final double MINIMUM_COVERAGE = 0.7316;

    private static final double VARIABLE_FRACTION = 0.02;
    private static final double MINIMUM_PERIOD_DAYS = 0.2;
    private static final double MAXIMUM_PERIOD_DAYS = 100;
    private static final double UNDETECTED_FRACTION = 0.02;
    private static final double COUNT_LOG_DEVIATION = 0.9;
    private static final int MAXIMUM_ORPHAN_COUNT = 8;

    private final GeneratorOptions options;
    private final double countLogMean;
    private final KeyedRandom countRandom;
    private final KeyedRandom sourceRandom;
    private final KeyedRandom orphanRandom;
    private final KeyedRandom variabilityRandom;
    private final SurveyFields fields;

    ObjectModel(GeneratorOptions options) {
        this.options = options;
        countLogMean = StrictMath.log(options.getMeanDetectionCount() / (1 - UNDETECTED_FRACTION))
                - COUNT_LOG_DEVIATION * COUNT_LOG_DEVIATION / 2;
        countRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.DETECTION_COUNTS);
        sourceRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.SOURCES);
        orphanRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.ORPHANS);
        variabilityRandom = new KeyedRandom(options.getSeed(), KeyedRandom.Purpose.VARIABILITY);
        fields = new SurveyFields(options);
    }

    int getDetectionCount(long ordinal) {
        if (options.getDeep() && fields.isInDeepField(ordinal)) {
            return SurveyFields.DEEP_EPOCH_FACTOR * fields.epochCount();
        }
        if (countRandom.seek(ordinal).nextBoolean(UNDETECTED_FRACTION)) {
            return 0;
        }
        if (options.getDeep()) {
            double coverage = MINIMUM_COVERAGE + (1 - MINIMUM_COVERAGE) * countRandom.nextUniform();
            return (int) Math.round(coverage * fields.epochCount());
        }
        return (int) Math.min(
                MAXIMUM_DETECTION_COUNT,
                countRandom.nextLogNormal(countLogMean, COUNT_LOG_DEVIATION) + countRandom.nextUniform());
    }

    /** Returns null unless the object is a variable star of a deep catalog. */
    @Nullable
    Variability findVariability(long ordinal) {
        if (!options.getDeep() || !variabilityRandom.seek(ordinal).nextBoolean(VARIABLE_FRACTION)) {
            return null;
        }
        return new Variability(
                MINIMUM_PERIOD_DAYS
                        * StrictMath.pow(MAXIMUM_PERIOD_DAYS / MINIMUM_PERIOD_DAYS, variabilityRandom.nextUniform()),
                0.1 + 0.7 * variabilityRandom.nextUniform(),
                variabilityRandom.nextUniform());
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

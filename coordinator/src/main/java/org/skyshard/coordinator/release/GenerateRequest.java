package org.skyshard.coordinator.release;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.proto.GeneratorOptions;

/**
 * A request to generate the synthetic catalog. A null component selects the default.
 *
 * @param detections the mean number of detections for each object
 * @param orphanFraction the fraction of objects beside which there are detections with an unknown parent, and
 *     independently with a NULL parent
 * @param denseRegion ra, dec and radius in degrees, and optionally objects per square degree
 * @param wide whether the rows have production widths
 * @param deep whether the light curves have ten seasons of shared visits
 */
public record GenerateRequest(
        @Nullable String release,
        long objects,
        @Nullable Long seed,
        @Nullable Double detections,
        @Nullable Integer visits,
        @Nullable Double orphanFraction,
        @Nullable List<Double> denseRegion,
        @Nullable Boolean wide,
        @Nullable Boolean deep,
        @Nullable LoadOptions options) {
    private static final double DEFAULT_DETECTION_COUNT = 50;
    private static final int MINIMUM_VISIT_COUNT = 20_000;
    private static final int PRODUCTION_VISIT_COUNT = 2_000_000;
    private static final int OBJECTS_PER_VISIT = 20_000;

    private static final double DEFAULT_DEEP_DETECTION_COUNT = 1250;

    /** Gives 48 fields besides the deep ones. */
    private static final int DEEP_VISITS_PER_MEAN_DETECTION = 128;

    /** Creates a request without {@code deep}. */
    public GenerateRequest(
            @Nullable String release,
            long objects,
            @Nullable Long seed,
            @Nullable Double detections,
            @Nullable Integer visits,
            @Nullable Double orphanFraction,
            @Nullable List<Double> denseRegion,
            @Nullable Boolean wide,
            @Nullable LoadOptions options) {
        this(release, objects, seed, detections, visits, orphanFraction, denseRegion, wide, null, options);
    }

    public static GenerateRequest createDefault(String release, long objects, LoadOptions options) {
        return new GenerateRequest(release, objects, null, null, null, null, null, null, options);
    }

    GeneratorOptions toGeneratorOptions() {
        boolean isDeep = Objects.requireNonNullElse(deep, false);
        double detectionCount =
                Objects.requireNonNullElse(detections, isDeep ? DEFAULT_DEEP_DETECTION_COUNT : DEFAULT_DETECTION_COUNT);
        int minimumVisitCount = isDeep
                ? (int) Math.min(PRODUCTION_VISIT_COUNT, DEEP_VISITS_PER_MEAN_DETECTION * Math.ceil(detectionCount))
                : MINIMUM_VISIT_COUNT;
        GeneratorOptions.Builder generator = GeneratorOptions.newBuilder()
                .setObjectCount(objects)
                .setSeed(Objects.requireNonNullElse(seed, 1L))
                .setMeanDetectionCount(detectionCount)
                .setDeep(isDeep)
                .setVisitCount(Objects.requireNonNullElse(
                        visits, Math.clamp(objects / OBJECTS_PER_VISIT, minimumVisitCount, PRODUCTION_VISIT_COUNT)))
                .setOrphanFraction(Objects.requireNonNullElse(orphanFraction, 0.0))
                .setWide(Objects.requireNonNullElse(wide, false));
        if (denseRegion != null) {
            if (denseRegion.size() < 3
                    || denseRegion.size() > 4
                    || denseRegion.stream().anyMatch(Objects::isNull)) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "the dense region must be RA,DEC,RADIUS[,DENSITY], but is " + denseRegion);
            }
            generator
                    .getDenseRegionBuilder()
                    .setRa(denseRegion.get(0))
                    .setDec(denseRegion.get(1))
                    .setRadius(denseRegion.get(2))
                    .setObjectsPerSquareDegree(denseRegion.size() == 4 ? denseRegion.get(3) : 0);
        }
        return generator.build();
    }
}

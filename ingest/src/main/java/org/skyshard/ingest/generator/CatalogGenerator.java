package org.skyshard.ingest.generator;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.partition.IndexSink;
import org.skyshard.ingest.partition.SortedLongs;
import org.skyshard.ingest.proto.DenseRegion;
import org.skyshard.ingest.proto.GeneratorOptions;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.RowLocation;

/** Produces any chunk, overlap or ID index shard of the synthetic catalog directly. Thread-safe. */
public final class CatalogGenerator {
    /** The rows of one chunk, in stored order; each source can be read once. */
    public record ChunkRows(BatchSource objects, BatchSource overlap, int[] detectionOffsets, BatchSource detections) {}

    private static final double OBJECT_ROW_BYTES = 165;
    private static final double DETECTION_ROW_BYTES = 62;

    private static final long MAXIMUM_OBJECT_COUNT = 1L << 40;
    private static final int MAXIMUM_VISIT_COUNT = 20_000_000;
    private static final int MAXIMUM_MEAN_DETECTION_COUNT = 1000;

    private final GeneratorOptions options;
    private final ObjectPositions positions;
    private final ObjectIds ids;
    private final Visits visits;
    private final TableSchema objectTable;
    private final TableSchema detectionTable;
    private final MeasurementVariants objectVariants;
    private final MeasurementVariants detectionVariants;

    public CatalogGenerator(GeneratorOptions options) {
        checkOptions(options);
        this.options = options;
        positions = new ObjectPositions(options);
        ids = new ObjectIds(options.getObjectCount(), options.getSeed());
        visits = new Visits(options, positions);
        objectTable = options.getDeep() ? HollisSchema.DEEP_OBJECT : HollisSchema.OBJECT;
        detectionTable = options.getDeep() ? HollisSchema.DEEP_DETECTION : HollisSchema.DETECTION;
        objectVariants = MeasurementVariants.createForObjects(objectTable);
        detectionVariants = MeasurementVariants.createForDetections(detectionTable);
    }

    public List<TableSchema> getTables() {
        return options.getWide()
                ? List.of(objectVariants.widenSchema(), detectionVariants.widenSchema(), HollisSchema.VISIT)
                : List.of(objectTable, detectionTable, HollisSchema.VISIT);
    }

    /** See {@link ByteDistribution#estimateBytes}. */
    public double estimateBytes(long startIndex, long endIndex) {
        double objectBytes = OBJECT_ROW_BYTES + (options.getWide() ? objectVariants.getAddedRowBytes() : 0);
        double detectionBytes = DETECTION_ROW_BYTES + (options.getWide() ? detectionVariants.getAddedRowBytes() : 0);
        long firstOrdinal = positions.countBefore(startIndex);
        long endOrdinal = positions.countBefore(endIndex);
        if (options.getDeep()) {
            return objectBytes * (endOrdinal - firstOrdinal)
                    + detectionBytes * new SurveyFields(options).estimateDetectionCount(firstOrdinal, endOrdinal);
        }
        return (objectBytes + options.getMeanDetectionCount() * detectionBytes) * (endOrdinal - firstOrdinal);
    }

    public ChunkRows generateChunk(ChunkMap chunks, int chunk, double overlapDegrees) {
        long start = chunks.getStart(chunk);
        long end = chunks.getEnd(chunk);
        ObjectList objects = new ObjectList();
        ObjectList overlap = new ObjectList();
        positions.visitObjects(
                (order, cell) -> {
                    if (Healpix.getFirstIndex(order, cell) < end && Healpix.getFirstIndex(order, cell + 1) > start) {
                        return true;
                    }
                    SkyPosition center = Healpix.getCenter(order, cell);
                    // Twice the margin covers the slack with which single objects are accepted.
                    return chunks.mayIntersect(
                            new Cone(center.ra(), center.dec(), Healpix.getCellRadius(order) + 2 * overlapDegrees),
                            chunk);
                },
                (ordinal, index) -> {
                    if (index >= start && index < end) {
                        objects.add(ordinal, index);
                        return;
                    }
                    SkyPosition position = Healpix.getCenter(Healpix.MAX_ORDER, index);
                    if (chunks.mayIntersect(new Cone(position.ra(), position.dec(), overlapDegrees), chunk)) {
                        overlap.add(ordinal, index);
                    }
                });
        DetectionSource detections = new DetectionSource(options, ids, visits, objects);
        return new ChunkRows(
                widenRows(new ObjectSource(options, ids, objects), objectVariants),
                widenRows(new ObjectSource(options, ids, overlap), objectVariants),
                detections.getOffsets(),
                widenRows(detections, detectionVariants));
    }

    public BatchSource generateVisits() {
        return visits.openRows();
    }

    /**
     * Lists one shard of the ID index, and returns its share of the catalog's totals. These come from the model alone,
     * not from generated rows, so they check the path from generation through storage to a query.
     *
     * @return each total, named by the SQL that computes it
     */
    public Map<String, BigInteger> generateIndexShard(ChunkMap chunks, int shard, int shardCount, IndexSink sink) {
        long[] firstOrdinals = new long[chunks.getChunkCount()];
        Arrays.setAll(firstOrdinals, chunk -> positions.countBefore(chunks.getStart(chunk)));
        ObjectModel model = new ObjectModel(options);
        long firstRank = ids.findFirstRank(shard, shardCount);
        long endRank = ids.findFirstRank(shard + 1, shardCount);
        BigInteger idSum = BigInteger.ZERO;
        long childCount = 0;
        long unknownParentCount = 0;
        long nullParentCount = 0;
        // The preceding object's unknown parent ID may fall into this shard.
        for (long rank = Math.max(0, firstRank - 1); rank < endRank; rank++) {
            long ordinal = ids.getOrdinal(rank);
            int chunk = SortedLongs.countBefore(firstOrdinals, ordinal + 1) - 1;
            if (rank >= firstRank) {
                long key = ids.getKey(rank);
                sink.addEntry(key, chunk, (int) (ordinal - firstOrdinals[chunk]));
                idSum = idSum.add(BigInteger.valueOf(ObjectIds.toId(key)));
                childCount += model.getDetectionCount(ordinal);
                unknownParentCount += model.getUnknownParentCount(ordinal);
                nullParentCount += model.getNullParentCount(ordinal);
            }
            if (model.getUnknownParentCount(ordinal) > 0
                    && IdKeys.getShard(ids.getUnusedKey(rank), shardCount) == shard) {
                sink.addEntry(ids.getUnusedKey(rank), chunk, RowLocation.ORPHANS);
            }
        }
        return Map.of(
                "SELECT COUNT(*) FROM object", BigInteger.valueOf(endRank - firstRank),
                "SELECT SUM(object_id) FROM object", idSum,
                "SELECT SUM(detection_count) FROM object", BigInteger.valueOf(childCount),
                "SELECT COUNT(*) FROM detection", BigInteger.valueOf(childCount + unknownParentCount + nullParentCount),
                "SELECT COUNT(object_id) FROM detection", BigInteger.valueOf(childCount + unknownParentCount));
    }

    private BatchSource widenRows(BatchSource rows, MeasurementVariants variants) {
        return options.getWide() ? variants.widenRows(rows, options.getSeed()) : rows;
    }

    private static void checkOptions(GeneratorOptions options) {
        checkRange("the object count", (double) options.getObjectCount(), 1, MAXIMUM_OBJECT_COUNT);
        if (options.getDeep()) {
            checkRange(
                    "the mean detection count of a deep catalog",
                    options.getMeanDetectionCount(),
                    1,
                    ObjectModel.MAXIMUM_DEEP_DETECTION_COUNT / SurveyFields.DEEP_EPOCH_FACTOR);
            checkRange(
                    "the visit count of a deep catalog",
                    options.getVisitCount(),
                    new SurveyFields(options).getMinimumVisitCount(),
                    MAXIMUM_VISIT_COUNT);
        } else {
            checkRange("the visit count", options.getVisitCount(), 1, MAXIMUM_VISIT_COUNT);
            checkRange("the mean detection count", options.getMeanDetectionCount(), 0, MAXIMUM_MEAN_DETECTION_COUNT);
        }
        checkRange("the orphan fraction", options.getOrphanFraction(), 0, 1);
        DenseRegion region = options.getDenseRegion();
        checkRange("the dense region's ra", region.getRa(), 0, 360);
        checkRange("the dense region's dec", region.getDec(), -90, 90);
        checkRange("the dense region's radius", region.getRadius(), 0, 90);
        checkRange("the dense region's density", region.getObjectsPerSquareDegree(), 0, 1_000_000_000);
    }

    private static void checkRange(String name, double value, long minimum, long maximum) {
        if (!(value >= (double) minimum && value <= (double) maximum)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    name + " must be from " + minimum + " to " + maximum + ", but is "
                            + String.valueOf(value).replaceFirst("\\.0$", ""));
        }
    }
}

package org.skyshard.coordinator.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.task.RowConstraints;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.Region;
import org.skyshard.plan.Regions;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.pruning.ChunkPruner;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.release.ReleaseManifest;

/** Finds the chunks that each scan stage needs, and estimates what it reads in them. Thread-safe. */
final class ChunkSelector {
    private static final double SKY_SQUARE_DEGREES = 41_253;
    /** The density of the densest sky regions relative to the mean. */
    private static final double SKY_SKEW = 20;

    /** A lookup reads at most this many parent rows, on average, for each of its IDs or positions. */
    private static final int MAXIMUM_ROWS_PER_TARGET = 1000;

    /** Above this many chunks, the estimate assumes that the chunks are of average size. */
    private static final int MAXIMUM_INSPECTED_CHUNK_COUNT = 256;

    private final IdLocator locator;

    ChunkSelector(IdLocator locator) {
        this.locator = locator;
    }

    Map<Integer, StageChunks> selectChunks(PreparedQuery query) throws InterruptedException {
        Map<Integer, StageChunks> chunksByStage = new HashMap<>();
        for (int id = 0; id < query.plan().getStagesCount(); id++) {
            if (query.plan().getStages(id).getKind() == Stage.Kind.CHUNKS) {
                chunksByStage.put(id, selectChunks(query, query.plan().getStages(id)));
            }
        }
        return chunksByStage;
    }

    private StageChunks selectChunks(PreparedQuery query, Stage stage) throws InterruptedException {
        QuerySources sources = query.sources();
        PinnedRelease release = sources.getRelease(stage.getSliceTable());
        ReleaseManifest manifest = release.getManifest();
        List<ScanConstraint> constraints = new ArrayList<>();
        for (ScanConstraint constraint : stage.getConstraintsList()) {
            if (!constraint.hasRouted() && !constraint.hasKeys()) {
                constraints.add(constraint);
            }
        }
        LocatedRows located = LocatedRows.locateRows(locator, sources, stage);
        if (located == null) {
            RoaringBitmap chunks = findChunks(manifest, stage, constraints);
            double parentRowCount = estimateParentRows(manifest, stage, chunks);
            boolean isLookup = isLookup(stage, chunks, parentRowCount) || isSmallRegion(manifest, stage, chunks);
            // Routed IDs are read like a list of constants, once the index has located their rows.
            for (RoutedInput input : Stages.getRoutedInputs(stage)) {
                long idCount = input.getEstimatedRowCount();
                if (RoutingLocator.locatesIds(query.plan(), input)
                        && idCount <= LocatedRows.MAXIMUM_LOOKUP_LOCATION_COUNT) {
                    parentRowCount = Math.min(parentRowCount, (double) idCount);
                    isLookup |= chunks.getCardinality() <= StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT;
                }
            }
            return estimateCost(manifest, stage, chunks, Map.of(), parentRowCount, isLookup);
        }

        RoaringBitmap chunks = new RoaringBitmap();
        located.rowsByChunk().keySet().forEach(chunks::add);
        if (constraints.size() > 1 || Iterables.any(constraints, ScanConstraint::hasRegions)) {
            chunks.and(findChunks(manifest, stage, constraints));
        }
        return estimateCost(
                manifest,
                stage,
                chunks,
                located.rowsByChunk(),
                located.isLookup()
                        ? located.parentRowCount()
                        : Math.min(located.parentRowCount(), estimateParentRows(manifest, stage, chunks)),
                located.isLookup() && chunks.getCardinality() <= StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT);
    }

    private static RoaringBitmap findChunks(ReleaseManifest manifest, Stage stage, List<ScanConstraint> constraints) {
        return ChunkPruner.getInstance(manifest)
                .findChunks(stage.getSliceTable(), List.copyOf(Lists.transform(constraints, RowConstraints::convert)));
    }

    private static double estimateParentRows(ReleaseManifest manifest, Stage stage, RoaringBitmap chunks) {
        double tableRowCount =
                (double) manifest.getSchema().getTable(stage.getSliceTable()).rowCount();
        double area = stage.getConstraintsList().stream()
                .mapToDouble(constraint -> estimateArea(constraint, tableRowCount))
                .min()
                .orElse(SKY_SQUARE_DEGREES);
        if (chunks.getCardinality() > MAXIMUM_INSPECTED_CHUNK_COUNT
                || !Stages.getRoutedInputs(stage).isEmpty()) {
            return tableRowCount
                    * Math.min(
                            (double) chunks.getCardinality() / manifest.getChunkCount(),
                            SKY_SKEW * area / SKY_SQUARE_DEGREES);
        }
        return chunks.stream()
                .mapToDouble(chunk -> manifest.getRowCount(chunk, stage.getSliceTable())
                        * Math.min(
                                1,
                                area
                                        * Math.scalb(
                                                12.0,
                                                2 * manifest.getChunk(chunk).getOrder())
                                        / SKY_SQUARE_DEGREES))
                .sum();
    }

    /** Returns the square degrees that a constraint selects. A routed ID counts as the mean area of one row. */
    private static double estimateArea(ScanConstraint constraint, double tableRowCount) {
        ChunkRouting routing = constraint.getRouted().getRouting();
        return switch (constraint.getKindCase()) {
            case REGIONS ->
                constraint.getRegions().getRegionsList().stream()
                        .mapToDouble(ChunkSelector::estimateArea)
                        .sum();
            case ROUTED ->
                constraint.getRouted().getEstimatedRowCount()
                        * (routing.hasCircle()
                                ? Math.PI * Math.pow(routing.getCircle().getRadius(), 2)
                                : SKY_SQUARE_DEGREES / Math.max(1, tableRowCount));
            case IDS, KEYS, RANGE, SAMPLE, KIND_NOT_SET -> SKY_SQUARE_DEGREES;
        };
    }

    /** Returns true if a constraint is a short list of routed rows or positions that select few rows each. */
    private static boolean isLookup(Stage stage, RoaringBitmap chunks, double parentRowCount) {
        return Iterables.any(stage.getConstraintsList(), constraint -> {
            long targetCount = switch (constraint.getKindCase()) {
                case REGIONS ->
                    constraint.getRegions().getRegionsList().stream()
                            .mapToLong(region -> Math.clamp(
                                    region.getCells().getRunLengthsCount() / 2,
                                    1,
                                    StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT))
                            .sum();
                case ROUTED -> constraint.getRouted().getEstimatedRowCount();
                case IDS, KEYS, RANGE, SAMPLE, KIND_NOT_SET -> 0;
            };
            // The chunks of a routed input are not known yet.
            long chunkCount = constraint.hasRouted() ? targetCount : chunks.getCardinality();
            return chunkCount <= StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT
                    && parentRowCount <= targetCount * MAXIMUM_ROWS_PER_TARGET;
        });
    }

    /** Returns true if a region exceeds the chunk limit of an interactive query only because child rows lie outside their chunks' cells. */
    private static boolean isSmallRegion(ReleaseManifest manifest, Stage stage, RoaringBitmap chunks) {
        if (chunks.getCardinality() <= QueryClassifier.MAXIMUM_CHUNK_COUNT
                || chunks.getCardinality() > StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT) {
            return false;
        }
        return stage.getConstraintsList().stream()
                .filter(ScanConstraint::hasRegions)
                .map(RowConstraints::convert)
                .anyMatch(constraint -> constraint instanceof RowConstraint.Regions regions
                        && ChunkPruner.getInstance(manifest)
                                        .findRegionChunks(
                                                new RowConstraint.Regions(stage.getSliceTable(), regions.regions()))
                                        .getCardinality()
                                <= QueryClassifier.MAXIMUM_CHUNK_COUNT);
    }

    /** Returns square degrees, within a factor of a few. */
    private static double estimateArea(Region region) {
        Region.CoordinateRange range = region.getRange();
        return switch (region.getKindCase()) {
            case CONE -> Math.PI * Math.pow(region.getCone().getRadius(), 2);
            case POLYGON -> new SkyPolygon(Doubles.toArray(region.getPolygon().getCoordinatesList())).getArea();
            case CELLS ->
                Regions.decodeCells(region.getCells()).getArea()
                        + Math.PI * Math.pow(region.getCells().getMargin(), 2);
            case RANGE ->
                Math.clamp(range.getMaximumRa() - range.getMinimumRa(), 0, 360)
                        * Math.clamp(range.getMaximumDec() - range.getMinimumDec(), 0, 180);
            case KIND_NOT_SET -> SKY_SQUARE_DEGREES;
        };
    }

    private static StageChunks estimateCost(
            ReleaseManifest manifest,
            Stage stage,
            RoaringBitmap chunks,
            Map<Integer, ChunkRows> rowsByChunk,
            double parentRowCount,
            boolean isLookup) {
        double fraction = Math.min(
                1,
                parentRowCount
                        / Math.max(
                                1,
                                manifest.getSchema()
                                        .getTable(stage.getSliceTable())
                                        .rowCount()));
        double rowCount = 0;
        double byteCount = 0;
        for (Scan scan : Stages.listScans(stage)) {
            if (scan.getSource() == Scan.Source.REPLICATED) {
                continue;
            }
            TableSchema table = manifest.getSchema().getTable(scan.getTable());
            // The second side of a neighbor join is read for the whole chunk.
            double scanFraction = scan.getSource() == Scan.Source.SLICE
                    ? fraction
                    : (double) chunks.getCardinality() / manifest.getChunkCount();
            rowCount += table.rowCount() * scanFraction;
            for (int column : scan.getColumnsList()) {
                byteCount += table.statistics().get(column).byteCount() * scanFraction;
            }
        }
        return new StageChunks(chunks, rowsByChunk, Math.round(rowCount), Math.round(byteCount), isLookup);
    }
}

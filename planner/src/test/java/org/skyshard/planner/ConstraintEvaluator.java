package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.executor.fragment.ScanKeys;
import org.skyshard.plan.BlockSample;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.Region;
import org.skyshard.plan.Regions;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;

/** Applies a stage's constraints row by row, which skips the most that any storage pruning may. */
final class ConstraintEvaluator {
    private ConstraintEvaluator() {}

    /** Returns true if the parent row, or the chunk's orphans for an index equal to the row count, must be scanned. */
    static boolean isNeeded(InMemoryRelease release, int chunkId, Stage stage, int parentIndex) {
        InMemoryRelease.Chunk chunk = release.getChunks().get(chunkId);
        return stage.getConstraintsList().stream()
                .filter(constraint -> !constraint.hasRouted())
                .allMatch(constraint -> {
                    InMemoryRelease.Table table = release.getTable(constraint.getTable());
                    assertThat(table.schema().getSliceTable()).isEqualTo(stage.getSliceTable());
                    List<List<Object>> rows = chunk.rows().get(constraint.getTable());
                    int[] offsets = chunk.childOffsets().get(constraint.getTable());
                    IntStream candidates = offsets == null
                            ? IntStream.range(parentIndex, Math.min(rows.size(), parentIndex + 1))
                            : IntStream.range(
                                    offsets[parentIndex],
                                    parentIndex + 1 < offsets.length ? offsets[parentIndex + 1] : rows.size());
                    if (constraint.hasSample()) {
                        BlockSample message = constraint.getSample();
                        RowSample sample =
                                new RowSample(message.getSeed(), message.getFraction(), message.getBlockRowCount());
                        return candidates.anyMatch(row -> sample.containsBlock(chunkId, row / sample.blockRowCount()));
                    }
                    return candidates.anyMatch(row -> satisfies(table, rows.get(row), constraint));
                });
    }

    /** Routes each row only to the chunks in which it has a match, which is the least that any router may do. */
    static void routeRows(InMemoryRelease release, ChunkRouting routing, Batch rows, ChunkRouter.RouteConsumer routes) {
        if (routing.hasKey()) {
            routeKeys(release, routing, rows, routes);
            return;
        }
        InMemoryRelease.Table table = release.getTable(routing.getTable());
        for (int row = 0; row < rows.rowCount(); row++) {
            ScanConstraint.Builder builder = ScanConstraint.newBuilder();
            Cone cone = routing.hasCircle() ? ChunkRouter.createCone(routing.getCircle(), rows, row) : null;
            if (cone != null) {
                builder.getRegionsBuilder()
                        .addRegionsBuilder()
                        .getConeBuilder()
                        .setRa(cone.ra())
                        .setDec(cone.dec())
                        .setRadius(cone.radius());
            }
            switch (routing.hasCircle()
                    ? null
                    : rows.getColumn(routing.getIdColumn()).getObject(row)) {
                case Number id -> builder.getIdsBuilder().addValuesBuilder().setLongValue(id.longValue());
                case String id -> builder.getIdsBuilder().addValuesBuilder().setStringValue(id);
                case null, default -> {}
            }
            ScanConstraint constraint = builder.build();
            for (int chunk = 0;
                    (constraint.hasIds() || cone != null)
                            && chunk < release.getChunks().size();
                    chunk++) {
                if (release.getChunks().get(chunk).rows().get(routing.getTable()).stream()
                        .anyMatch(stored -> satisfies(table, stored, constraint))) {
                    routes.addRoute(row, chunk);
                }
            }
        }
    }

    static RowRanges findRows(List<List<Object>> rows, List<Integer> keyColumns, Batch keys) {
        RowRanges ranges = new RowRanges();
        IntStream.range(0, rows.size())
                .filter(row -> hasKey(rows.get(row), keyColumns, keys))
                .forEach(row -> ranges.addRange(row, row + 1));
        return ranges;
    }

    private static void routeKeys(
            InMemoryRelease release, ChunkRouting routing, Batch rows, ChunkRouter.RouteConsumer routes) {
        List<Integer> keyColumns = release.getTable(routing.getTable())
                .schema()
                .listIndexes()
                .get(routing.getKey().getIndex());
        SetMultimap<List<String>, Integer> chunksByKey = HashMultimap.create();
        for (int chunk = 0; chunk < release.getChunks().size(); chunk++) {
            for (List<Object> stored : release.getChunks().get(chunk).rows().get(routing.getTable())) {
                chunksByKey.put(formatKey(Lists.transform(keyColumns, stored::get)), chunk);
            }
        }
        List<List<Object>> values = Batches.toRows(rows);
        for (int row = 0; row < values.size(); row++) {
            List<String> key = formatKey(Lists.transform(routing.getKey().getColumnsList(), values.get(row)::get));
            for (int chunk : key.contains(null) ? Set.<Integer>of() : chunksByKey.get(key)) {
                routes.addRoute(row, chunk);
            }
        }
    }

    private static boolean hasKey(List<Object> row, List<Integer> keyColumns, Batch keys) {
        List<String> key = formatKey(Lists.transform(keyColumns, row::get));
        return !key.contains(null)
                && Batches.toRows(keys).stream()
                        .map(ConstraintEvaluator::formatKey)
                        .anyMatch(key::equals);
    }

    /** Makes integers of different types equal. */
    private static List<String> formatKey(List<Object> values) {
        return values.stream().map(value -> Objects.toString(value, null)).toList();
    }

    private static boolean satisfies(InMemoryRelease.Table table, List<Object> row, ScanConstraint constraint) {
        TableSchema schema = table.schema();
        if (constraint.hasKeys()) {
            return hasKey(row, constraint.getKeys().getColumnsList(), ScanKeys.decodeKeys(constraint.getKeys()));
        }
        if (constraint.hasIds()) {
            Object id = row.get(schema.idColumn());
            return constraint.getIds().getValuesList().stream()
                    .anyMatch(literal -> id instanceof Number number
                            ? literal.getLongValue() == number.longValue()
                            : literal.getStringValue().equals(id));
        }
        if (constraint.hasRange()) {
            double value = table.getNumber(row, constraint.getRange().getColumn());
            return value >= constraint.getRange().getMinimum()
                    && value <= constraint.getRange().getMaximum();
        }
        double ra = table.getNumber(row, schema.raColumn());
        double dec = table.getNumber(row, schema.decColumn());
        return constraint.getRegions().getRegionsList().stream().anyMatch(region -> contains(region, ra, dec));
    }

    private static boolean contains(Region region, double ra, double dec) {
        if (region.hasCone()) {
            Region.Cone cone = region.getCone();
            return Sphere.getDistance(ra, dec, cone.getRa(), cone.getDec()) <= cone.getRadius() + Sphere.TOLERANCE;
        }
        if (region.hasCells()) {
            return !Double.isNaN(ra + dec)
                    && Regions.decodeCells(region.getCells())
                            .mayIntersect(ra, dec, region.getCells().getMargin());
        }
        if (region.hasPolygon()) {
            return new SkyPolygon(region.getPolygon().getCoordinatesList().stream()
                            .mapToDouble(Double::doubleValue)
                            .toArray())
                    .contains(ra, dec);
        }
        Region.CoordinateRange range = region.getRange();
        return ra >= range.getMinimumRa()
                && ra <= range.getMaximumRa()
                && dec >= range.getMinimumDec()
                && dec <= range.getMaximumDec();
    }
}

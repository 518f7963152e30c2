package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.Shape;
import org.skyshard.common.geometry.ShapeReader;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Moc;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.plan.Function;
import org.skyshard.plan.Region;
import org.skyshard.plan.RegionUnion;
import org.skyshard.plan.Regions;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.KnownRows;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Comparisons;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Derives the regions that contain a stored position, from conditions that are TRUE. */
final class RegionConstraints {
    /** The HEALPix index of a stored position. */
    private record CellIndex(Distribution.StoredColumn position, int order) {}

    private final Distribution.Chunked chunked;

    RegionConstraints(Distribution.Chunked chunked) {
        this.chunked = chunked;
    }

    /** Returns false if {@code call} is neither a bound on a distance nor a test of a region. */
    boolean addRegions(Call call, List<ScanConstraint> constraints) {
        DistanceCondition distance =
                call.function() == Function.OR ? null : DistanceCondition.match(Relations.SINGLE_ROW, call);
        if (distance != null) {
            for (DistanceCondition oriented : List.of(distance, distance.reverse())) {
                Distribution.StoredColumn position = findSlicePosition(oriented.first());
                if (position != null) {
                    createCone(oriented.second().ra(), oriented.second().dec(), findMaximum(oriented.radius()))
                            .ifPresent(cone -> constraints.add(createConstraint(position, List.of(cone))));
                }
            }
            return true;
        }
        if (call.function() != Function.POLYGON_CONTAINS
                && call.function() != Function.REGION_CONTAINS
                && call.function() != Function.REGIONS_INTERSECT) {
            return false;
        }
        Distribution.StoredColumn position =
                findSlicePosition(new DistanceCondition.Position(call.getArgument(0), call.getArgument(1)));
        if (position != null) {
            findRegions(call).ifPresent(regions -> constraints.add(createConstraint(position, regions)));
        }
        return true;
    }

    /** Adds one constraint for each position whose HEALPix index the conjuncts compare with constants. */
    void addCells(List<Scalar> conjuncts, List<ScanConstraint> constraints) {
        Map<Distribution.StoredColumn, Moc> cells = new LinkedHashMap<>();
        for (Scalar conjunct : conjuncts) {
            if (conjunct instanceof Call call
                    && findCellIndex(call.getArgument(0)) instanceof CellIndex(var position, int order)) {
                findCells(
                                order,
                                call.function(),
                                call.arguments().subList(1, call.arguments().size()))
                        .ifPresent(moc -> cells.merge(position, moc, Moc::createIntersection));
            }
        }
        cells.forEach(
                (position, moc) -> constraints.add(createConstraint(position, List.of(Regions.encodeCells(moc, 0)))));
    }

    /** Adds a constraint if a join's key equates a HEALPix index with at most {@code maximumRows} known values of {@code right}. */
    void addJoinedCells(JoinCondition.Key key, Relation right, long maximumRows, List<ScanConstraint> constraints) {
        if (findCellIndex(key.left()) instanceof CellIndex(var position, int order)) {
            KnownRows.find(right, List.of(key.right()), maximumRows)
                    .flatMap(rows -> findCells(
                            order,
                            Function.IN,
                            rows.stream().map(List::getFirst).toList()))
                    .ifPresent(
                            moc -> constraints.add(createConstraint(position, List.of(Regions.encodeCells(moc, 0)))));
        }
    }

    /** Replaces the sets of cells in a union of regions by one. */
    static ScanConstraint mergeCells(ScanConstraint constraint) {
        Map<Boolean, List<Region>> regions = constraint.getRegions().getRegionsList().stream()
                .collect(Collectors.partitioningBy(
                        region -> region.hasCells() && region.getCells().getMargin() == 0));
        List<Moc> maps = Objects.requireNonNull(regions.get(true)).stream()
                .map(region -> Regions.decodeCells(region.getCells()))
                .toList();
        return maps.size() < 2
                ? constraint
                : constraint.toBuilder()
                        .setRegions(RegionUnion.newBuilder()
                                .addAllRegions(Objects.requireNonNull(regions.get(false)))
                                .addRegions(Regions.encodeCells(Moc.createUnion(maps), 0)))
                        .build();
    }

    private @Nullable CellIndex findCellIndex(Scalar value) {
        Call call = Scalars.matchCall(value, Function.HEALPIX_INDEX);
        if (call == null
                || !(call.getArgument(0) instanceof Constant(var _, Long order))
                || order < 0
                || order > Healpix.MAX_ORDER) {
            return null;
        }
        Distribution.StoredColumn position =
                findSlicePosition(new DistanceCondition.Position(call.getArgument(1), call.getArgument(2)));
        return position == null ? null : new CellIndex(position, order.intValue());
    }

    /** Returns the cells whose index satisfies the comparison with {@code operands}, if those are integer constants. */
    private static Optional<Moc> findCells(int order, Function comparison, List<? extends Scalar> operands) {
        if (comparison == Function.NOT_EQUAL || (comparison != Function.IN && !Comparisons.isComparison(comparison))) {
            return Optional.empty();
        }
        long cellCount = Healpix.getCellCount(order);
        LongStream.Builder bounds = LongStream.builder();
        for (Scalar operand : operands) {
            if (operand instanceof Constant(var _, Long value)) {
                long cell = Math.clamp(value, -1L, cellCount);
                switch (comparison) {
                    case LESS -> bounds.add(0).add(cell);
                    case LESS_OR_EQUAL -> bounds.add(0).add(cell + 1);
                    case GREATER -> bounds.add(cell + 1).add(cellCount);
                    case GREATER_OR_EQUAL -> bounds.add(cell).add(cellCount);
                    default -> bounds.add(cell).add(cell + 1);
                }
            } else if (!(operand instanceof Constant constant && constant.isNull())) {
                return Optional.empty();
            }
        }
        return Optional.of(Moc.fromRanges(order, bounds.build().toArray()));
    }

    /** The first two arguments of {@code call} are the position. */
    private Optional<List<Region>> findRegions(Call call) {
        if (call.function() == Function.POLYGON_CONTAINS) {
            List<Double> coordinates =
                    call.arguments().stream().skip(2).map(Constant::getNumber).toList();
            return coordinates.stream().allMatch(Double::isFinite)
                    ? Optional.of(List.of(Region.newBuilder()
                            .setPolygon(Region.Polygon.newBuilder().addAllCoordinates(coordinates))
                            .build()))
                    : Optional.empty();
        }
        double margin = call.function() == Function.REGION_CONTAINS
                ? 0
                : Math.max(0, findMaximum(call.getArgument(2))) + Shape.COMPARISON_TOLERANCE;
        if (!(call.arguments().getLast() instanceof Constant(var _, String text) && margin < 180)) {
            return Optional.empty();
        }
        List<Region> regions = new ArrayList<>();
        for (SkyRegion part : ShapeReader.loadShape(text).parts()) {
            Cone cone = new Shape(List.of(part)).getBoundingCone();
            regions.add(
                    part instanceof Moc moc
                            ? Regions.encodeCells(moc, margin)
                            : createCone(Constant.of(cone.ra()), Constant.of(cone.dec()), cone.radius() + margin)
                                    .orElseThrow());
        }
        return Optional.of(regions);
    }

    /** Returns an upper bound of a sum of constants and stored columns, and NaN for any other value. */
    private double findMaximum(Scalar value) {
        Distribution.StoredColumn source = chunked.findSource(value);
        if (source != null && source.index() != Relation.Scan.ROW_ID) {
            double maximum = source.table().statistics().get(source.index()).maximum();
            return maximum < 180 ? maximum : Double.NaN;
        }
        Call sum = Scalars.matchCall(value, Function.ADD);
        return sum == null
                ? Constant.getNumber(value)
                : findMaximum(sum.getArgument(0)) + findMaximum(sum.getArgument(1));
    }

    Distribution.@Nullable StoredColumn findSlicePosition(DistanceCondition.Position position) {
        Distribution.StoredColumn source = chunked.findPosition(position);
        return source != null && source.inSlice() ? source : null;
    }

    /** Returns nothing unless the center is a valid constant position and the radius is a number. */
    static Optional<Region> createCone(Scalar ra, Scalar dec, double radius) {
        Region.Cone.Builder cone = Region.Cone.newBuilder()
                .setRa(Constant.getNumber(ra))
                .setDec(Constant.getNumber(dec))
                .setRadius(Math.clamp(radius, 0, 180));
        return Double.isFinite(cone.getRa()) && Math.abs(cone.getDec()) <= 90 && !Double.isNaN(radius)
                ? Optional.of(Region.newBuilder().setCone(cone).build())
                : Optional.empty();
    }

    static ScanConstraint createConstraint(Distribution.StoredColumn source, List<Region> regions) {
        return ScanConstraint.newBuilder()
                .setTable(source.table().name())
                .setRegions(RegionUnion.newBuilder().addAllRegions(regions))
                .build();
    }
}

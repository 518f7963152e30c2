package org.skyshard.planner.physical;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.sky.Sphere;
import org.skyshard.plan.BlockSample;
import org.skyshard.plan.ColumnRange;
import org.skyshard.plan.Function;
import org.skyshard.plan.IdList;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.Region;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.KnownRows;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Comparisons;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/**
 * Derives pruning constraints from the conditions that every output row of a chunked fragment satisfies. Only
 * conditions that reject NULL are used, so a row that an outer or anti join invents never causes pruning.
 */
final class ConstraintExtractor {
    /** As many as an IN list can have. */
    private static final int MAXIMUM_JOINED_CELLS = 100_000;

    private final Distribution.Chunked chunked;
    private final RegionConstraints regions;

    ConstraintExtractor(Distribution.Chunked chunked) {
        this.chunked = chunked;
        regions = new RegionConstraints(chunked);
    }

    List<ScanConstraint> extract(Scalar condition) {
        return deriveConstraints(
                condition,
                term -> Relations.concatenate(
                        extractConstraints(term), new IndexKeys(chunked::findSource).extractConstraints(term)));
    }

    /** Applies {@code extraction} so that a cached plan gets the constraints of other numbers. */
    static List<ScanConstraint> deriveConstraints(
            Scalar condition, java.util.function.Function<Scalar, List<ScanConstraint>> extraction) {
        return ParameterTrace.deriveReplaceable(
                condition, extraction, constraint -> List.of(constraint.getTable(), constraint.getKindCase()));
    }

    private List<ScanConstraint> extractConstraints(Scalar condition) {
        List<ScanConstraint> constraints = new ArrayList<>();
        Map<Distribution.StoredColumn, ColumnRange> ranges = new LinkedHashMap<>();
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            if (conjunct instanceof Call call) {
                addRegionOrIds(call, constraints);
                addRange(call, ranges);
                addSample(call, constraints);
            }
        }
        regions.addCells(Scalars.getConjuncts(condition), constraints);
        ranges.forEach((source, range) -> {
            if (source.isRa() || source.isDec()) {
                constraints.add(
                        RegionConstraints.createConstraint(source, List.of(createCoordinateRange(source, ranges))));
            } else if (!source.isParentId() || constraints.stream().noneMatch(ScanConstraint::hasIds)) {
                constraints.add(createConstraint(source).setRange(range).build());
            }
        });
        return constraints;
    }

    /** Derives constraints on the left input from a right input of at most {@code maximumRows} known rows, or in cones. */
    List<ScanConstraint> extractFromJoin(JoinInputs inputs, long maximumRows) {
        Relation.Join join = inputs.join();
        List<ScanConstraint> constraints = new ArrayList<>();
        if (join.type() != JoinType.INNER && join.type() != JoinType.SEMI) {
            return constraints;
        }
        for (JoinCondition.Key key : inputs.condition().keys()) {
            Distribution.StoredColumn source = chunked.findSource(key.left());
            if (source != null && chunked.isIndexedId(key.left()) && !inputs.matchesNulls(key)) {
                KnownRows.find(join.right(), List.of(key.right()), maximumRows)
                        .ifPresent(rows -> constraints.add(createIds(
                                source, rows.stream().map(List::getFirst).toList())));
            } else if (!inputs.matchesNulls(key)) {
                regions.addJoinedCells(key, join.right(), MAXIMUM_JOINED_CELLS, constraints);
            }
        }
        new IndexKeys(chunked::findSource)
                .findJoinedIndexes(inputs)
                .forEach((index, values) -> KnownRows.find(join.right(), values, maximumRows)
                        .ifPresent(keys -> constraints.add(index.createConstraint(keys))));
        DistanceCondition distance = inputs.condition().distance();
        Distribution.StoredColumn position = distance == null ? null : regions.findSlicePosition(distance.first());
        if (distance != null && position != null) {
            double radius = inputs.condition().getMaximumRadius(join);
            for (List<Region> cones : findEnclosingCones(inputs.right(), distance.second(), radius)) {
                constraints.add(RegionConstraints.createConstraint(position, cones));
            }
            KnownRows.find(
                            join.right(),
                            List.of(distance.second().ra(), distance.second().dec()),
                            maximumRows)
                    .map(rows -> rows.stream()
                            .filter(row -> !row.get(0).isNull() && !row.get(1).isNull())
                            .map(row -> RegionConstraints.createCone(row.get(0), row.get(1), radius))
                            .toList())
                    .filter(cones -> cones.stream().allMatch(Optional::isPresent))
                    .ifPresent(cones -> constraints.add(RegionConstraints.createConstraint(
                            position, cones.stream().map(Optional::orElseThrow).toList())));
        }
        if (!constraints.isEmpty()) {
            ParameterTrace.fixAllParameters();
        }
        return constraints;
    }

    /** Returns the unions of cones that contain the circle of {@code radius} around the position in every row. A child's cones hold only for some row. */
    static List<List<Region>> findEnclosingCones(
            List<Fragment> branches, DistanceCondition.Position position, double radius) {
        Distribution.Chunked input = JoinInputs.findChunked(branches);
        Distribution.StoredColumn source = input == null ? null : input.findPosition(position);
        if (input == null
                || source == null
                || !source.inSlice()
                || source.table().kind() != TableKind.PARTITIONED) {
            return List.of();
        }
        return input.constraints().stream()
                .filter(constraint -> constraint.hasRegions()
                        && constraint.getTable().equals(source.table().name()))
                .map(constraint -> constraint.getRegions().getRegionsList())
                .filter(regions -> regions.stream().allMatch(Region::hasCone))
                .map(cones ->
                        cones.stream().map(cone -> widenCone(cone, radius)).toList())
                .toList();
    }

    private static Region widenCone(Region region, double degrees) {
        Region.Cone cone = region.getCone();
        return Region.newBuilder()
                .setCone(cone.toBuilder().setRadius(Math.min(180, cone.getRadius() + degrees + Sphere.TOLERANCE)))
                .build();
    }

    private void addRegionOrIds(Call call, List<ScanConstraint> constraints) {
        if (regions.addRegions(call, constraints)) {
            return;
        }
        if (call.function() == Function.OR) {
            addUnions(call.arguments(), constraints);
        } else if (isEqualityWithConstants(call) && chunked.isIndexedId(call.getArgument(0))) {
            constraints.add(createIds(
                    Objects.requireNonNull(chunked.findSource(call.getArgument(0))),
                    Lists.transform(call.arguments().subList(1, call.arguments().size()), id -> (Constant) id)));
        }
    }

    private void addSample(Call call, List<ScanConstraint> constraints) {
        Distribution.StoredColumn source =
                call.function() == Function.IN_SAMPLE ? chunked.findSource(call.getArgument(0)) : null;
        if (source != null && source.inSlice() && call.getArgument(1) instanceof Constant(var _, Long seed)) {
            constraints.add(createConstraint(source)
                    .setSample(BlockSample.newBuilder()
                            .setSeed(seed)
                            .setFraction(Constant.getNumber(call.getArgument(2)))
                            .setBlockRowCount((int) Constant.getNumber(call.getArgument(3))))
                    .build());
        }
    }

    /** A disjunction has a constraint only if each disjunct has one of the same kind on the same table. */
    private void addUnions(List<Scalar> disjuncts, List<ScanConstraint> constraints) {
        List<ScanConstraint.Builder> unions = new ArrayList<>();
        extractConstraints(disjuncts.getFirst()).stream()
                .filter(constraint -> constraint.hasIds() || constraint.hasRegions())
                .forEach(constraint -> unions.add(constraint.toBuilder()));
        for (int index = 1; index < disjuncts.size() && !unions.isEmpty(); index++) {
            List<ScanConstraint> alternatives = extractConstraints(disjuncts.get(index));
            unions.removeIf(union -> {
                Optional<ScanConstraint> match = alternatives.stream()
                        .filter(other ->
                                other.getTable().equals(union.getTable()) && other.getKindCase() == union.getKindCase())
                        .findFirst();
                match.ifPresent(union::mergeFrom);
                return match.isEmpty();
            });
        }
        unions.forEach(union -> constraints.add(RegionConstraints.mergeCells(union.build())));
    }

    /** Bounds are closed, because converting to DOUBLE can make a strictly smaller value equal. */
    private void addRange(Call call, Map<Distribution.StoredColumn, ColumnRange> ranges) {
        boolean isBound = Comparisons.isComparison(call.function()) && call.function() != Function.NOT_EQUAL;
        Distribution.StoredColumn source = isBound ? findBoundedColumn(call.getArgument(0)) : null;
        if (source == null
                || !source.inSlice()
                || !Types.isNumeric(call.getArgument(0).type())) {
            return;
        }
        double bound = Constant.getNumber(call.getArgument(1));
        if (Double.isNaN(bound)) {
            return;
        }
        ColumnRange.Builder range = ranges.getOrDefault(source, createFullRange(source)).toBuilder();
        if (call.function() != Function.LESS && call.function() != Function.LESS_OR_EQUAL) {
            range.setMinimum(Math.max(range.getMinimum(), bound));
        }
        if (call.function() != Function.GREATER && call.function() != Function.GREATER_OR_EQUAL) {
            range.setMaximum(Math.min(range.getMaximum(), bound));
        }
        ranges.put(source, range.build());
    }

    /** A stored right ascension is in [0, 360), so WRAP_LONGITUDE does not change it. */
    private Distribution.@Nullable StoredColumn findBoundedColumn(Scalar value) {
        Call wrapping = Scalars.matchCall(value, Function.WRAP_LONGITUDE);
        Distribution.StoredColumn source = chunked.findSource(wrapping == null ? value : wrapping.getArgument(0));
        return wrapping == null || (source != null && source.isRa()) ? source : null;
    }

    private static ColumnRange createFullRange(Distribution.StoredColumn source) {
        return ColumnRange.newBuilder()
                .setColumn(source.index())
                .setMinimum(Double.NEGATIVE_INFINITY)
                .setMaximum(Double.POSITIVE_INFINITY)
                .build();
    }

    /** Combines the ra and dec ranges of one scan. An empty range becomes one value, which still encloses all matches. */
    private static Region createCoordinateRange(
            Distribution.StoredColumn source, Map<Distribution.StoredColumn, ColumnRange> ranges) {
        Region.CoordinateRange.Builder region = Region.CoordinateRange.newBuilder()
                .setMaximumRa(360)
                .setMinimumDec(-90)
                .setMaximumDec(90);
        ranges.forEach((other, range) -> {
            if (other.scan() == source.scan() && other.isRa()) {
                region.setMinimumRa(Math.clamp(range.getMinimum(), 0, 360));
                region.setMaximumRa(Math.clamp(range.getMaximum(), region.getMinimumRa(), 360));
            } else if (other.scan() == source.scan() && other.isDec()) {
                region.setMinimumDec(Math.clamp(range.getMinimum(), -90, 90));
                region.setMaximumDec(Math.clamp(range.getMaximum(), region.getMinimumDec(), 90));
            }
        });
        return Region.newBuilder().setRange(region).build();
    }

    static boolean isEqualityWithConstants(Call call) {
        return (call.function() == Function.EQUAL || call.function() == Function.IN)
                && call.getArgument(1) instanceof Constant;
    }

    private static ScanConstraint createIds(Distribution.StoredColumn source, List<Constant> ids) {
        IdList.Builder list = IdList.newBuilder();
        for (Constant id : new LinkedHashSet<>(ids)) {
            if (!id.isNull()) {
                list.addValues(ExpressionCodec.encodeLiteral(id));
            }
        }
        return createConstraint(source).setIds(list).build();
    }

    private static ScanConstraint.Builder createConstraint(Distribution.StoredColumn source) {
        return ScanConstraint.newBuilder().setTable(source.table().name());
    }
}

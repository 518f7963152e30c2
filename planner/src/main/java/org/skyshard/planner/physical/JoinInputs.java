package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.NearestRows;
import org.skyshard.plan.NeighborJoin;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stages;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.IntervalCondition;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.NearestPairs;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** A join and the branches of its inputs. The left input probes, and the right input is the build side. */
record JoinInputs(Relation.Join join, JoinCondition condition, List<Fragment> left, List<Fragment> right) {
    /** With fewer rows for each key in either input, testing all pairs costs less than sorting. */
    private static final int MINIMUM_INDEXED_GROUP_ROWS = 8;

    /** A search with a smaller radius finds few rows anyway. */
    private static final double MINIMUM_SPLIT_RADIUS_DEGREES = 0.01;

    JoinInputs(Relation.Join join, List<Fragment> left, List<Fragment> right) {
        this(join, JoinCondition.analyze(join), left, right);
    }

    /** Valid for INNER and FULL joins. */
    JoinInputs swap() {
        return new JoinInputs(new Relation.Join(join.type(), join.right(), join.left(), join.condition()), right, left);
    }

    boolean isInner() {
        return join.type() == JoinType.INNER;
    }

    /** Returns the distribution of an input that is one chunked branch, else null. */
    static Distribution.@Nullable Chunked findChunked(List<Fragment> branches) {
        return branches.size() == 1 && branches.getFirst().distribution() instanceof Distribution.Chunked chunked
                ? chunked
                : null;
    }

    /** Joins on the keys, in their order, or with nested loops if there is none. */
    Fragment createHashJoin(
            Fragment probe,
            Fragment build,
            List<JoinCondition.Key> keys,
            boolean parentKey,
            Distribution distribution) {
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment leftInput =
                probe.compute(keys.stream().map(JoinCondition.Key::left).toList(), computed);
        Fragment rightInput =
                build.compute(keys.stream().map(JoinCondition.Key::right).toList(), computed);
        Join.Builder message = Join.newBuilder().setType(join.type()).setParentKey(parentKey);
        IntervalCondition interval = IntervalCondition.match(join);
        if (interval != null
                && hasLargeGroups(
                        join.left(), keys.stream().map(JoinCondition.Key::left).toList())
                && hasLargeGroups(
                        join.right(),
                        keys.stream().map(JoinCondition.Key::right).toList())) {
            leftInput = leftInput.compute(List.of(interval.leftMinimum(), interval.leftMaximum()), computed);
            rightInput = rightInput.compute(List.of(interval.rightMinimum(), interval.rightMaximum()), computed);
            message.getOverlapBuilder()
                    .setLeftMinimum(leftInput.getIndex(interval.leftMinimum(), computed))
                    .setLeftMaximum(leftInput.getIndex(interval.leftMaximum(), computed))
                    .setRightMinimum(rightInput.getIndex(interval.rightMinimum(), computed))
                    .setRightMaximum(rightInput.getIndex(interval.rightMaximum(), computed));
        }
        List<Scalar> residual = new ArrayList<>(condition.conjuncts());
        for (JoinCondition.Key key : keys) {
            message.addLeftKeys(leftInput.getIndex(key.left(), computed))
                    .addRightKeys(rightInput.getIndex(key.right(), computed))
                    .addNullsEqual(matchesNulls(key));
            residual.remove(key.conjunct());
        }
        if (!residual.isEmpty()) {
            message.setCondition(encodeCondition(residual, leftInput, rightInput));
        }
        return createFragment(leftInput.createParent().setJoin(message), leftInput, rightInput, distribution);
    }

    /** The keys have few values, so they are only tested for the candidates. */
    Fragment createNearestJoin(Fragment probe, Fragment build, NearestPairs pairs) {
        DistanceCondition.Position first = pairs.unit().first();
        DistanceCondition.Position second = pairs.unit().second();
        Map<Scalar, Column> leftComputed = new HashMap<>();
        Map<Scalar, Column> rightComputed = new HashMap<>();
        Fragment leftInput = probe.compute(List.of(first.ra(), first.dec()), leftComputed);
        Fragment rightInput = build.compute(List.of(second.ra(), second.dec()), rightComputed);
        Join.Builder message = Join.newBuilder()
                .setNearest(NearestRows.newBuilder()
                        .setLeftRa(leftInput.getIndex(first.ra(), leftComputed))
                        .setLeftDec(leftInput.getIndex(first.dec(), leftComputed))
                        .setRightRa(rightInput.getIndex(second.ra(), rightComputed))
                        .setRightDec(rightInput.getIndex(second.dec(), rightComputed))
                        .setCount((int) pairs.matchCount()));
        if (!condition.conjuncts().isEmpty()) {
            message.setCondition(encodeCondition(condition.conjuncts(), leftInput, rightInput));
        }
        return createFragment(leftInput.createParent().setJoin(message), leftInput, rightInput, probe.distribution());
    }

    /** Joins on the distance condition; {@code extraConjuncts} may reference columns that the fragments added. */
    Fragment createNeighborJoin(
            Fragment probe, Fragment build, List<Scalar> extraConjuncts, Distribution distribution) {
        DistanceCondition distance = Objects.requireNonNull(condition.distance());
        Map<Scalar, Column> leftComputed = new HashMap<>();
        Map<Scalar, Column> rightComputed = new HashMap<>();
        Fragment leftInput =
                probe.compute(List.of(distance.first().ra(), distance.first().dec()), leftComputed);
        Fragment rightInput =
                build.compute(List.of(distance.second().ra(), distance.second().dec()), rightComputed);
        boolean usesRadius = hasLeftRadius();
        List<Scalar> terms = usesRadius ? List.of() : splitRadius(distance.radius(), build);
        Scalar radius = usesRadius ? distance.radius() : Constant.of(condition.getMaximumRadius(join));
        NeighborJoin.Builder message = NeighborJoin.newBuilder()
                .setType(join.type())
                .setLeftRa(leftInput.getIndex(distance.first().ra(), leftComputed))
                .setLeftDec(leftInput.getIndex(distance.first().dec(), leftComputed))
                .setRightRa(rightInput.getIndex(distance.second().ra(), rightComputed))
                .setRightDec(rightInput.getIndex(distance.second().dec(), rightComputed))
                .setRadius(ExpressionCodec.encode(radius, leftInput.columns()))
                .setInclusive(distance.inclusive() || !usesRadius);
        if (!terms.isEmpty()) {
            rightInput = rightInput.compute(List.of(terms.getLast()), rightComputed);
            message.setLeftRadius(ExpressionCodec.encode(terms.getFirst(), leftInput.columns()))
                    .setRightRadius(rightInput.getIndex(terms.getLast(), rightComputed));
        }
        List<Scalar> residual = Relations.concatenate(extraConjuncts, condition.conjuncts());
        if (usesRadius && distance.exact()) {
            residual.remove(condition.distanceConjunct());
        }
        leftInput = computeGeometry(leftInput, distance.first(), leftComputed, residual);
        rightInput = computeGeometry(rightInput, distance.second(), rightComputed, residual);
        if (!residual.isEmpty()) {
            message.setCondition(encodeCondition(residual, leftInput, rightInput));
        }
        return createFragment(leftInput.createParent().setNeighborJoin(message), leftInput, rightInput, distribution);
    }

    /** If the position is the center of a geometry's text, makes {@code conjuncts} use columns with that text and its circle. */
    private static Fragment computeGeometry(
            Fragment input, DistanceCondition.Position position, Map<Scalar, Column> computed, List<Scalar> conjuncts) {
        Call center = Scalars.matchCall(position.ra(), Function.BOUNDING_RA);
        if (center == null) {
            return input;
        }
        Scalar text = center.getArgument(0);
        List<Scalar> values = Stream.of(text, Call.of(Function.BOUNDING_RADIUS, ValueType.DOUBLE, text))
                .filter(value -> !computed.containsKey(value))
                .toList();
        Fragment extended = input.compute(values, computed);
        conjuncts.replaceAll(conjunct -> Scalars.substitute(conjunct, computed));
        return extended;
    }

    /** Returns a term over each input, whose sum is {@code radius}; nothing if the search must or should use the radius's maximum. */
    private List<Scalar> splitRadius(Scalar radius, Fragment build) {
        if (condition.getMaximumRadius(join) < MINIMUM_SPLIT_RADIUS_DEGREES
                || Stages.streamNodes(build.node())
                        .anyMatch(node -> node.getScan().getSource() == Scan.Source.CHUNK_WITH_OVERLAP)) {
            return List.of();
        }
        if (Scalars.referencesOnly(radius, join.right().getColumns())) {
            return List.of(Constant.of(0.0), radius);
        }
        return Stream.ofNullable(Scalars.matchCall(radius, Function.ADD))
                .flatMap(sum -> Stream.of(sum.arguments(), sum.arguments().reversed()))
                .filter(terms -> Scalars.referencesOnly(
                                terms.getFirst(), join.left().getColumns())
                        && Scalars.referencesOnly(terms.getLast(), join.right().getColumns()))
                .findFirst()
                .orElse(List.of());
    }

    /** Returns true if the distance condition's radius is a constant or depends only on the left input. */
    boolean hasLeftRadius() {
        DistanceCondition distance = condition.distance();
        return distance != null
                && Scalars.referencesOnly(distance.radius(), join.left().getColumns());
    }

    /** Returns true if the key can pair two NULLs. */
    boolean matchesNulls(JoinCondition.Key key) {
        return key.nullsEqual()
                && !Nullability.isNeverNull(join.left(), key.left())
                && !Nullability.isNeverNull(join.right(), key.right());
    }

    private static boolean hasLargeGroups(Relation input, List<Scalar> keys) {
        Estimator estimator = new Estimator();
        return estimator.estimateRows(input) >= MINIMUM_INDEXED_GROUP_ROWS * estimator.estimateGroups(input, keys);
    }

    private static Expression encodeCondition(List<Scalar> conjuncts, Fragment leftInput, Fragment rightInput) {
        return ExpressionCodec.encodeReplaceable(
                Scalars.conjoin(conjuncts), Relations.concatenate(leftInput.columns(), rightInput.columns()));
    }

    private Fragment createFragment(
            PlanNode.Builder node, Fragment leftInput, Fragment rightInput, Distribution distribution) {
        List<Column> rightColumns = Relation.Join.outputsRight(join.type()) ? rightInput.columns() : List.of();
        return Fragment.create(
                node.addInputs(rightInput.node()),
                Relations.concatenate(leftInput.columns(), rightColumns),
                distribution);
    }
}

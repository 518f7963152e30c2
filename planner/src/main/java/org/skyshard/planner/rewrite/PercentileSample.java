package org.skyshard.planner.rewrite;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.BlockSamples;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * A sample whose percentiles probably bracket those of all rows.
 *
 * @param margin how far a bracket extends on each side of a percentile's fraction
 */
record PercentileSample(Relation rows, double margin) {
    /** A scan of this share leaves the shared pass. */
    private static final double FRACTION = 1.0 / 64;
    /** Three standard errors of the median's fraction, times the root of the block count, if all rows of a block are alike. */
    private static final double MARGIN_FACTOR = 1.5;
    /** A bracket must include a whole bucket of the histogram of all rows. */
    private static final double MINIMUM_MARGIN = 0.002;
    /** Storing the values of a wider bracket would cost more than the pass that it saves. */
    private static final double MAXIMUM_MARGIN = 0.01;
    /** Lowered thresholds permit samples of a few rows. Their brackets get this margin, and often miss. */
    private static final double MAXIMUM_SCALED_MARGIN = 0.25;

    /** Returns null unless {@code source} derives row by row from one table that is large enough for {@code groupCount} brackets. */
    static @Nullable PercentileSample create(Relation source, double groupCount, PlannerOptions options) {
        Relation.Scan scan = findScan(source);
        if (scan == null) {
            return null;
        }
        long blockRowCount =
                Math.max(1, Math.round(BlockSamples.getEfficientBlockRowCount(scan.table()) * options.getScale()));
        double blocksPerGroup = FRACTION * (double) scan.table().rowCount() / (double) blockRowCount / groupCount;
        double margin = Math.max(MINIMUM_MARGIN, MARGIN_FACTOR / Math.sqrt(blocksPerGroup));
        return margin > Math.min(1, MAXIMUM_MARGIN / options.getScale())
                ? null
                : new PercentileSample(sampleRows(source, blockRowCount), Math.min(margin, MAXIMUM_SCALED_MARGIN));
    }

    /**
     * Returns the lower and the upper end of the bracket of {@code percentile}, and adds the calls on {@link #rows} whose columns
     * they use to {@code calls}. An end is infinite if such a column is NULL.
     */
    List<Scalar> createBracket(Aggregation percentile, Map<Column, Aggregation> calls) {
        double offset = percentile.descending() ? -margin : margin;
        return List.of(
                createEnd(
                        percentile, AggregateFunction.PERCENTILE_LOWER_BOUND, -offset, Double.NEGATIVE_INFINITY, calls),
                createEnd(
                        percentile, AggregateFunction.PERCENTILE_UPPER_BOUND, offset, Double.POSITIVE_INFINITY, calls));
    }

    private static Scalar createEnd(
            Aggregation percentile,
            AggregateFunction bound,
            double offset,
            double infinity,
            Map<Column, Aggregation> calls) {
        double fraction = percentile.fraction() + offset;
        if (fraction <= 0 || fraction >= 1) {
            return Constant.of(infinity);
        }
        Column column = new Column(ValueType.DOUBLE);
        calls.put(
                column,
                new Aggregation(
                        bound,
                        ValueType.DOUBLE,
                        percentile.arguments(),
                        false,
                        percentile.filter(),
                        fraction,
                        percentile.descending()));
        return Scalars.apply(Function.COALESCE, column, Constant.of(infinity));
    }

    private static Relation.@Nullable Scan findScan(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan ->
                ChunkLocality.isChunked(scan.table()) && !scan.indexes().containsValue(Relation.Scan.ROW_ID)
                        ? scan
                        : null;
            case Relation.Filter filter -> findScan(filter.input());
            case Relation.Project project -> findScan(project.input());
            case Relation.Join join
            when !ChunkLocality.scansChunks(join.right()) && join.type() != JoinType.FULL -> findScan(join.left());
            default -> null;
        };
    }

    /** {@link #findScan} must succeed. */
    private static Relation sampleRows(Relation relation, long blockRowCount) {
        return switch (relation) {
            case Relation.Scan scan ->
                Relations.select(BlockSamples.sampleScan(scan, 0, FRACTION, blockRowCount), scan.getColumns());
            case Relation.Join join ->
                new Relation.Join(join.type(), sampleRows(join.left(), blockRowCount), join.right(), join.condition());
            default -> Relations.mapInputs(relation, input -> sampleRows(input, blockRowCount));
        };
    }
}

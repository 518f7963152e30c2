package org.skyshard.planner.physical;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.JoinKeys;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stages;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/** Makes the scan of a large replicated table read only the rows with the keys of a condition, or of a join's small input. */
final class ReplicatedLookups {
    /** Hashing a smaller table takes less time than the additional stage of a lookup join. */
    private static final int MINIMUM_JOINED_ROW_COUNT = 50_000;

    /** Up to this size, workers keep the scanned columns of a table with a unique integer key in memory, and a join only probes them. */
    private static final int MAXIMUM_CACHED_BYTES = 32 << 20;

    private static final int ASSUMED_TEXT_BYTES = 32;
    private static final int ASSUMED_ARRAY_BYTES = 256;

    private static final int MAXIMUM_KEY_COUNT = 100_000;
    private static final int MINIMUM_ROWS_PER_KEY = 16;

    private final Estimator estimator;
    private final StageGraph stages;

    ReplicatedLookups(Estimator estimator, StageGraph stages) {
        this.estimator = estimator;
        this.stages = stages;
    }

    /** Returns {@code input}, which is a branch of the filter's input, restricted to the keys of an index if there are any. */
    static Fragment restrictScan(Relation.Filter filter, Fragment input) {
        if (!(filter.input() instanceof Relation.Scan scan)
                || scan.table().kind() != TableKind.REPLICATED
                || scan.table().secondaryIndexes().isEmpty()) {
            return input;
        }
        IndexKeys keys = new IndexKeys(value -> {
            ColumnOrigin origin = ColumnOrigin.find(scan, value);
            return origin == null
                    ? null
                    : new Distribution.StoredColumn(scan.table(), scan.table(), origin.index(), true, 0);
        });
        List<ScanConstraint> constraints =
                ConstraintExtractor.deriveConstraints(filter.condition(), keys::extractConstraints);
        return constraints.isEmpty()
                ? input
                : updateScan(input, message -> message.setKeyConstraint(constraints.getFirst()));
    }

    /** Gathers the small input, and joins it on one worker with the replicated rows that have its keys. Returns null if that does not apply. */
    @Nullable
    Fragment planJoin(JoinInputs inputs) {
        JoinType type = inputs.join().type();
        Fragment joined = type == JoinType.FULL || inputs.condition().keys().isEmpty() ? null : planJoin(inputs, true);
        return joined == null && (type == JoinType.INNER || type == JoinType.SEMI) ? planJoin(inputs, false) : joined;
    }

    private @Nullable Fragment planJoin(JoinInputs inputs, boolean isRightReplicated) {
        Relation.Join join = inputs.join();
        List<Fragment> branches = isRightReplicated ? inputs.right() : inputs.left();
        if (branches.size() != 1 || !isReplicatedScanChain(branches.getFirst())) {
            return null;
        }
        TableSchema table = null;
        Map<Integer, Scalar> valuesByColumn = new LinkedHashMap<>();
        for (JoinCondition.Key key : inputs.condition().keys()) {
            ColumnOrigin origin = isRightReplicated
                    ? ColumnOrigin.find(join.right(), key.right())
                    : ColumnOrigin.find(join.left(), key.left());
            if (origin != null && IndexKeys.isKeyType(key.left().type()) && !inputs.matchesNulls(key)) {
                table = origin.getTable();
                valuesByColumn.putIfAbsent(origin.index(), isRightReplicated ? key.left() : key.right());
            }
        }
        if (table == null
                || !prefersLookup(
                        table, branches.getFirst(), valuesByColumn, isRightReplicated ? join.left() : join.right())) {
            return null;
        }
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment keyRows = stages.materialize(stages.gather(StagePlanner.mapBranches(
                isRightReplicated ? inputs.left() : inputs.right(),
                branch -> branch.compute(valuesByColumn.values(), computed))));
        JoinKeys.Builder keys =
                JoinKeys.newBuilder().setStage(keyRows.node().getStageInput().getStage());
        valuesByColumn.forEach((column, value) -> keys.addColumns(column)
                .addInputColumns(keyRows.getIndex(value, computed))
                .addTypes(value.type()));
        Fragment lookup = updateScan(branches.getFirst(), scan -> scan.setJoinKeys(keys));
        return inputs.createHashJoin(
                isRightReplicated ? keyRows : lookup,
                isRightReplicated ? lookup : keyRows,
                inputs.condition().keys(),
                false,
                lookup.distribution());
    }

    /** A scan that constant keys already restrict is the small side, and may prune the other input. */
    static boolean isReplicatedScanChain(Fragment fragment) {
        return fragment.isScanChain()
                && fragment.distribution() instanceof Distribution.Single single
                && single.scansReplicated()
                && Stages.streamNodes(fragment.node())
                        .noneMatch(node -> node.getScan().hasKeyConstraint());
    }

    private boolean prefersLookup(
            TableSchema table, Fragment scanChain, Map<Integer, Scalar> valuesByColumn, Relation keyInput) {
        double scale = stages.getOptions().getScale();
        double rowCount = (double) table.rowCount();
        boolean hasUniqueIntegerKey = valuesByColumn.entrySet().stream()
                .anyMatch(entry -> entry.getValue().type() != ValueType.VARCHAR
                        && table.estimateRowsPerKey(List.of(entry.getKey())) == 1);
        boolean isCached =
                hasUniqueIntegerKey && rowCount * estimateRowBytes(scanChain) <= scale * MAXIMUM_CACHED_BYTES;
        return !isCached
                && rowCount > scale * MINIMUM_JOINED_ROW_COUNT
                && estimator.estimateRows(keyInput)
                        <= Math.min(MAXIMUM_KEY_COUNT, rowCount / Math.max(1, scale * MINIMUM_ROWS_PER_KEY));
    }

    private static int estimateRowBytes(Fragment scanChain) {
        return Stages.streamNodes(scanChain.node())
                .filter(PlanNode::hasScan)
                .flatMap(scan -> PlanTypes.getOutputTypes(scan).stream())
                .mapToInt(
                        type -> type.isArray() ? ASSUMED_ARRAY_BYTES : type.isBytes() ? ASSUMED_TEXT_BYTES : Long.BYTES)
                .sum();
    }

    static Fragment updateScan(Fragment scanChain, Consumer<Scan.Builder> update) {
        PlanNode.Builder root = scanChain.node().toBuilder();
        PlanNode.Builder leaf = root;
        while (!leaf.hasScan()) {
            leaf = leaf.getInputsBuilder(0);
        }
        update.accept(leaf.getScanBuilder());
        return new Fragment(root.build(), scanChain.columns(), scanChain.distribution());
    }
}

package org.skyshard.planner.physical;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.plan.Limit;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Sort;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.RowHash;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/** Plans ORDER BY, LIMIT and OFFSET. Units keep LIMIT + OFFSET rows each, and the offset is applied once. */
final class SortPlanner {
    private static final int SAMPLE_ROWS_PER_PARTITION = 100;

    /** A worker with more rows probably reads them from disk, where a second pass costs more than exchanging half of them. */
    private static final double CACHED_ROWS_PER_WORKER = 5e7;

    private final Estimator estimator;
    private final StageGraph stages;

    SortPlanner(Estimator estimator, StageGraph stages) {
        this.estimator = estimator;
        this.stages = stages;
    }

    static Fragment limitPartially(Fragment input, long limit) {
        Limit.Builder message = Limit.newBuilder().setLimit(limit).setPartial(true);
        return Fragment.create(input.createParent().setLimit(message), input.columns(), input.distribution());
    }

    Fragment planSort(Relation.Sort sort, List<Fragment> branches) {
        double inputRows = estimator.estimateRows(sort.input());
        double rowBytes = Estimator.estimateRowBytes(sort.getColumns());
        double sortedRows = Math.min(inputRows, (double) sort.getEndRow());
        // A filter or GROUP BY often keeps far fewer rows than estimated, and ranges would then only add stages.
        boolean isSmall = sortedRows * rowBytes <= stages.getOptions().gatherBytes()
                && (sortedRows <= 2 * stages.getOptions().getSingleThreadRows()
                        || Relations.contains(
                                sort.input(),
                                node -> !(node instanceof Relation.Scan || node instanceof Relation.Project)));
        if (isSmall || sort.order().isEmpty() || branches.stream().allMatch(Fragment::isSingle)) {
            return sortInOneUnit(branches, sort.order(), sort.limit(), sort.offset());
        }
        int partitionCount = stages.choosePartitionCount(inputRows * rowBytes);
        Fragment ranges = partitionByRange(sort.input(), sort.order(), branches, partitionCount);
        Fragment sorted = sortInPlace(ranges, sort.order(), sort.getEndRow(), 0);
        // A gather reads the ranges in order.
        return sort.removesRows()
                ? sortInPlace(stages.materialize(sorted), List.of(), sort.limit(), sort.offset())
                : sorted;
    }

    Fragment partitionByRange(Relation input, List<Ordering> keys, List<Fragment> branches, int partitionCount) {
        Set<Column> columns = new HashSet<>();
        List<Ordering> order =
                keys.stream().filter(key -> columns.add(key.column())).toList();
        List<Fragment> sources = prefersOnePass(input, branches)
                ? List.of(stages.partitionByHash(
                        branches, order.stream().map(Ordering::column).toList(), partitionCount))
                : branches;
        return stages.partitionByRange(
                sources, order, sampleKeys(input, order, sources, partitionCount), partitionCount);
    }

    /** Returns true if the input should be stored by one more exchange, instead of being scanned again after the sample. */
    private boolean prefersOnePass(Relation input, List<Fragment> branches) {
        double minimumScannedRows = Math.max(
                2 * estimator.estimateRows(input),
                CACHED_ROWS_PER_WORKER
                        * stages.getWorkerCount()
                        * stages.getOptions().getScale());
        return branches.stream().anyMatch(branch -> branch.distribution() instanceof Distribution.Chunked)
                && Relations.contains(
                        input,
                        node -> node instanceof Relation.Scan && estimator.estimateRows(node) >= minimumScannedRows);
    }

    private Fragment sortInOneUnit(List<Fragment> branches, List<Ordering> order, long limit, long offset) {
        long endRow = Relation.Sort.getEndRow(limit, offset);
        List<Fragment> reduced = StagePlanner.mapBranches(branches, branch -> {
            if (branch.isSingle() || endRow == Relation.Sort.NO_LIMIT) {
                return branch;
            }
            if (order.isEmpty()) {
                return limitPartially(branch, endRow);
            }
            Sort.Builder topRows = Sort.newBuilder()
                    .addAllKeys(branch.encodeOrder(order))
                    .setLimit(endRow)
                    .setPartial(true);
            return Fragment.create(branch.createParent().setSort(topRows), branch.columns(), branch.distribution());
        });
        return sortInPlace(stages.gather(reduced), order, limit, offset);
    }

    /** Samples the rows with the least hashes, which bounds the sample's size whatever the estimates are. */
    private Fragment sampleKeys(Relation input, List<Ordering> order, List<Fragment> branches, int partitionCount) {
        List<Column> keys = order.stream().map(Ordering::column).toList();
        Column hash = new Column(ValueType.DOUBLE);
        Map<Column, Scalar> assignments = Relations.createIdentity(keys);
        assignments.put(hash, RowHash.createSampleKey(input));
        List<Fragment> hashed = StagePlanner.mapBranches(branches, branch -> branch.project(assignments));
        return sortInOneUnit(
                        hashed,
                        List.of(Ordering.createAscending(hash)),
                        (long) SAMPLE_ROWS_PER_PARTITION * partitionCount,
                        0)
                .select(keys);
    }

    static Fragment sortInPlace(Fragment input, List<Ordering> order, long limit, long offset) {
        PlanNode.Builder node = input.createParent();
        if (order.isEmpty()) {
            Limit.Builder message = Limit.newBuilder().setOffset(offset);
            node.setLimit(limit == Relation.Sort.NO_LIMIT ? message : message.setLimit(limit));
        } else {
            Sort.Builder message =
                    Sort.newBuilder().addAllKeys(input.encodeOrder(order)).setOffset(offset);
            node.setSort(limit == Relation.Sort.NO_LIMIT ? message : message.setLimit(limit));
        }
        return Fragment.create(node, input.columns(), input.distribution());
    }
}

package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.Expand;
import org.skyshard.plan.Filter;
import org.skyshard.plan.Join;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;
import org.skyshard.plan.Scan;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stages;
import org.skyshard.plan.Unnest;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/** The operator tree of a stage that is still open: more operators can be added on top. */
record Fragment(PlanNode node, List<Column> columns, Distribution distribution) {
    static Fragment create(PlanNode.Builder node, List<Column> columns, Distribution distribution) {
        for (Column column : columns) {
            node.addOutputTypes(Types.toPlanType(column.type()));
        }
        return new Fragment(node.build(), columns, distribution);
    }

    /** Returns a node that has this fragment as its first input. */
    PlanNode.Builder createParent() {
        return PlanNode.newBuilder().addInputs(node);
    }

    Fragment withDistribution(Distribution newDistribution) {
        return new Fragment(node, columns, newDistribution);
    }

    /** Returns this stage input with the columns that its exchange delivers. */
    Fragment withColumns(List<Column> newColumns) {
        return create(node.toBuilder().clearOutputTypes(), newColumns, distribution);
    }

    boolean isSingle() {
        return distribution instanceof Distribution.Single;
    }

    int getIndex(Column column) {
        return ExpressionCodec.getIndex(column, columns);
    }

    List<Integer> getIndexes(List<Column> selected) {
        return selected.stream().map(this::getIndex).toList();
    }

    /** Returns the index of the column that {@link #compute} returned for the value. */
    int getIndex(Scalar value, Map<Scalar, Column> computed) {
        return getIndex(value instanceof Column column ? column : Objects.requireNonNull(computed.get(value)));
    }

    List<SortKey> encodeOrder(List<Ordering> order) {
        return order.stream()
                .map(key -> SortKey.newBuilder()
                        .setColumn(getIndex(key.column()))
                        .setDescending(key.descending())
                        .setNullsFirst(key.nullsFirst())
                        .build())
                .toList();
    }

    Fragment filter(Scalar condition) {
        Filter.Builder filter = Filter.newBuilder().setCondition(ExpressionCodec.encodeReplaceable(condition, columns));
        return create(
                createParent().setFilter(filter),
                columns,
                distribution instanceof Distribution.Chunked chunked
                        ? chunked.addConstraints(new ConstraintExtractor(chunked).extract(condition))
                        : distribution);
    }

    Fragment project(Map<Column, Scalar> assignments) {
        List<Column> outputs = List.copyOf(assignments.keySet());
        List<Scalar> values = List.copyOf(assignments.values());
        if (values.equals(columns)) {
            return new Fragment(node, outputs, distribution.project(assignments));
        }
        // A selection of a projection's columns is one projection.
        boolean merges = node.hasProject() && values.stream().allMatch(Column.class::isInstance);
        Project.Builder project = Project.newBuilder();
        for (Scalar value : values) {
            project.addExpressions(
                    merges
                            ? node.getProject().getExpressions(getIndex((Column) value))
                            : ExpressionCodec.encodeReplaceable(value, columns));
        }
        PlanNode.Builder parent = PlanNode.newBuilder().addInputs(merges ? node.getInputs(0) : node);
        return create(parent.setProject(project), outputs, distribution.project(assignments));
    }

    /** Returns an inner join in which NULL matches NULL. The right keys become unnamed columns. */
    Fragment joinOnColumns(Fragment right, List<Column> keys) {
        Join.Builder join = Join.newBuilder()
                .addAllLeftKeys(getIndexes(keys))
                .addAllRightKeys(right.getIndexes(keys))
                .addAllNullsEqual(Collections.nCopies(keys.size(), true));
        List<Column> outputs = new ArrayList<>(columns);
        right.columns().forEach(column -> outputs.add(keys.contains(column) ? new Column(column.type()) : column));
        return Fragment.create(createParent().addInputs(right.node()).setJoin(join), outputs, distribution);
    }

    /** Repeats each row for each of the projections, which have the same output columns. */
    Fragment expandRows(List<Map<Column, Scalar>> projections) {
        Expand.Builder message = Expand.newBuilder();
        for (Map<Column, Scalar> projection : projections) {
            message.addProjections(Project.newBuilder()
                    .addAllExpressions(projection.values().stream()
                            .map(value -> ExpressionCodec.encode(value, columns))
                            .toList()));
        }
        return create(
                createParent().setExpand(message),
                List.copyOf(projections.getFirst().keySet()),
                distribution.project(Map.of()));
    }

    Fragment unnestArrays(Relation.Unnest unnest) {
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment input = compute(unnest.getScalars(), computed);
        Unnest.Builder message = Unnest.newBuilder();
        unnest.getScalars().forEach(array -> message.addArrayColumns(input.getIndex(array, computed)));
        List<Column> outputs =
                Relations.concatenate(input.columns, unnest.arrays().keySet());
        outputs.add(unnest.position());
        return create(input.createParent().setUnnest(message), outputs, input.distribution);
    }

    /** Removes the duplicates among the rows of a single unit. */
    Fragment removeDuplicates() {
        Aggregate.Builder message = Aggregate.newBuilder().addAllKeyColumns(getIndexes(columns));
        return create(createParent().setAggregate(message), columns, distribution);
    }

    Fragment select(List<Column> selected) {
        return selected.equals(columns) ? this : project(Relations.createIdentity(selected));
    }

    /** Appends a column for each value that is not one. {@code computed} records them, and is shared by branches. */
    Fragment compute(Collection<Scalar> values, Map<Scalar, Column> computed) {
        Map<Column, Scalar> assignments = Relations.createIdentity(columns);
        for (Scalar value : values) {
            if (!(value instanceof Column)) {
                assignments.put(computed.computeIfAbsent(value, _ -> new Column(value.type())), value);
            }
        }
        return assignments.size() == columns.size() ? this : project(assignments);
    }

    /** As {@link #isScanChain}, but a replicated table's rows may also get dense ranks, which are equal on all workers. */
    boolean isRankedScanChain() {
        return isScanChain()
                || Stages.streamNodes(node)
                        .allMatch(current -> current.hasFilter()
                                || current.hasProject()
                                || current.getScan().getSource() == Scan.Source.REPLICATED
                                || (current.hasWindow()
                                        && current.getWindow().getCallsList().stream()
                                                .allMatch(call -> call.getKind() == WindowCall.Kind.DENSE_RANK)));
    }

    /** Returns true if the tree is only filters and projections over a leaf. */
    boolean isScanChain() {
        PlanNode current = node;
        while (current.hasFilter() || current.hasProject()) {
            current = current.getInputs(0);
        }
        return current.getInputsCount() == 0;
    }
}

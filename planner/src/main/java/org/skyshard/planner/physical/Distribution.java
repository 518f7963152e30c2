package org.skyshard.planner.physical;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/** How the rows of a fragment are divided among the units of its stage. */
sealed interface Distribution {
    Single UNPLACED = new Single(false, false);

    /** Returns the distribution after a projection, given the output columns that repeat each input column. */
    Distribution project(Map<Column, Scalar> assignments);

    /** One unit. Replicated tables exist only on workers and attached ones only on the coordinator. */
    record Single(boolean scansReplicated, boolean scansAttached) implements Distribution {
        @Override
        public Distribution project(Map<Column, Scalar> assignments) {
            return this;
        }

        /** Returns the distribution of one stage with both fragments, or null if no node can run it. */
        @Nullable
        Single merge(Single other) {
            Single merged = new Single(scansReplicated || other.scansReplicated, scansAttached || other.scansAttached);
            return merged.scansReplicated && merged.scansAttached ? null : merged;
        }
    }

    /** Hash or range partitions. Rows with equal {@code hashKeys} are in one partition; it is empty if unknown. */
    record Partitioned(int count, List<Column> hashKeys) implements Distribution {
        @Override
        public Distribution project(Map<Column, Scalar> assignments) {
            Map<Scalar, Column> copies = new HashMap<>();
            assignments.forEach((column, value) -> copies.putIfAbsent(value, column));
            return new Partitioned(
                    count,
                    copies.keySet().containsAll(hashKeys)
                            ? hashKeys.stream().map(copies::get).toList()
                            : List.of());
        }
    }

    /**
     * Slices of a partitioned table. Each row derives from one parent row, or one orphan parent ID, and its children.
     *
     * @param sources the columns that repeat stored columns
     * @param clustered true if rows with the same non-NULL parent ID are adjacent
     * @param constraints conditions that a parent row must meet to yield any row of the fragment
     */
    record Chunked(
            String sliceTable, Map<Column, StoredColumn> sources, boolean clustered, List<ScanConstraint> constraints)
            implements Distribution {
        @Override
        public Distribution project(Map<Column, Scalar> assignments) {
            Map<Column, StoredColumn> projected = new HashMap<>();
            assignments.forEach((column, value) -> {
                StoredColumn source = findSource(value);
                // A conversion to DOUBLE can make different IDs equal.
                if (source != null
                        && (value instanceof Column || !source.isParentId() || Types.isInteger(value.type()))) {
                    projected.put(column, source);
                }
            });
            return new Chunked(sliceTable, projected, clustered, constraints);
        }

        /** Returns the stored column that the value is, or is a widening cast of. */
        @Nullable
        StoredColumn findSource(Scalar value) {
            return Scalars.removeWideningCasts(value) instanceof Column column ? sources.get(column) : null;
        }

        /** Returns true if the value is the parent ID of the row's slice, wherever it is not NULL. */
        boolean isParentId(Scalar value) {
            StoredColumn source = findSource(value);
            return source != null && source.isParentId() && (value instanceof Column || Types.isInteger(value.type()));
        }

        /** Returns the table of a value for which {@link #findSource} finds a column. */
        TableSchema getTable(Scalar value) {
            return Objects.requireNonNull(findSource(value)).table();
        }

        /** Returns true if the value is the parent ID, in a type that the ID index accepts. */
        boolean isIndexedId(Scalar value) {
            return isParentId(value) && value.type() != ValueType.DECIMAL;
        }

        /** Returns the ra column if the position is the stored position of one row of a table. */
        @Nullable
        StoredColumn findPosition(DistanceCondition.Position position) {
            StoredColumn ra = findSource(position.ra());
            StoredColumn dec = findSource(position.dec());
            return ra != null && dec != null && ra.scan() == dec.scan() && ra.isRa() && dec.isDec() ? ra : null;
        }

        Chunked addConstraints(List<ScanConstraint> added) {
            return added.isEmpty()
                    ? this
                    : new Chunked(sliceTable, sources, clustered, Relations.concatenate(constraints, added));
        }
    }

    /**
     * A column of a chunked table.
     *
     * @param scan identifies the scan, because a self-join has two rows of one table
     * @param index the index in the table, or {@code Relation.Scan.ROW_ID}
     * @param inSlice false on the right of an overlap join
     * @param displacementDegrees a bound on the row's distance from its slice's parent row, if the table is partitioned
     */
    record StoredColumn(Object scan, TableSchema table, int index, boolean inSlice, double displacementDegrees) {
        boolean isParentId() {
            return inSlice && index == table.idColumn();
        }

        StoredColumn withIndex(int otherIndex) {
            return new StoredColumn(scan, table, otherIndex, inSlice, displacementDegrees);
        }

        boolean isRa() {
            return index == table.raColumn();
        }

        boolean isDec() {
            return index == table.decColumn();
        }
    }
}

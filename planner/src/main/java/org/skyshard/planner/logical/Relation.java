package org.skyshard.planner.logical;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;

/**
 * An immutable relational operator. Columns are identified by identity, and their order matters only at the root. The
 * two inputs of a join have no output column in common, although their subtrees may be the same object. Maps keep
 * insertion order.
 */
public sealed interface Relation {
    List<Column> getColumns();

    List<Relation> getInputs();

    /** Returns the expressions that this operator evaluates, key columns included. */
    List<Scalar> getScalars();

    /** An operator without inputs. */
    sealed interface Leaf extends Relation {
        @Override
        default List<Relation> getInputs() {
            return List.of();
        }

        @Override
        default List<Scalar> getScalars() {
            return List.of();
        }
    }

    /** An operator with one input, whose columns it outputs by default. */
    sealed interface Unary extends Relation {
        Relation input();

        @Override
        default List<Column> getColumns() {
            return input().getColumns();
        }

        @Override
        default List<Relation> getInputs() {
            return List.of(input());
        }
    }

    /** Reads the table's columns with the given indexes. {@code batches} holds the rows of an attached table. */
    record Scan(TableSchema table, Map<Column, Integer> indexes, List<Batch> batches) implements Leaf {
        /** The index of a virtual BIGINT column that identifies the row. It is the scan's last column. */
        public static final int ROW_ID = Integer.MAX_VALUE;

        /** The scan must not have a row ID column yet. */
        public Scan addRowId(Column rowId) {
            Map<Column, Integer> extended = new LinkedHashMap<>(indexes);
            extended.put(rowId, ROW_ID);
            return new Scan(table, extended, batches);
        }

        @Override
        public List<Column> getColumns() {
            return List.copyOf(indexes.keySet());
        }
    }

    record Values(List<Column> columns, List<List<Constant>> rows) implements Leaf {
        @Override
        public List<Column> getColumns() {
            return columns;
        }
    }

    /** The rows {@code start + position * step} for each position from 0 to {@code rowCount - 1}. It is not empty. */
    record Series(Column value, Column position, BigDecimal start, BigDecimal step, int rowCount) implements Leaf {
        @Override
        public List<Column> getColumns() {
            return List.of(value, position);
        }

        public BigDecimal computeLastValue() {
            return start.add(step.multiply(BigDecimal.valueOf(rowCount - 1)));
        }
    }

    record Filter(Relation input, Scalar condition) implements Unary {
        @Override
        public List<Scalar> getScalars() {
            return List.of(condition);
        }
    }

    record Project(Relation input, Map<Column, Scalar> assignments) implements Unary {
        @Override
        public List<Column> getColumns() {
            return List.copyOf(assignments.keySet());
        }

        @Override
        public List<Scalar> getScalars() {
            return List.copyOf(assignments.values());
        }
    }

    record Aggregate(Relation input, List<Column> keys, Map<Column, Aggregation> calls) implements Unary {
        @Override
        public List<Column> getColumns() {
            return Relations.concatenate(keys, calls.keySet());
        }

        @Override
        public List<Scalar> getScalars() {
            List<Scalar> scalars = new ArrayList<>(keys);
            calls.values().forEach(call -> scalars.addAll(call.getScalars()));
            return scalars;
        }
    }

    record Window(Relation input, List<Column> partition, List<Ordering> order, Map<Column, WindowFunction> calls)
            implements Unary {
        @Override
        public List<Column> getColumns() {
            return Relations.concatenate(input.getColumns(), calls.keySet());
        }

        @Override
        public List<Scalar> getScalars() {
            List<Scalar> scalars = new ArrayList<>(partition);
            order.forEach(ordering -> scalars.add(ordering.column()));
            calls.values().forEach(call -> scalars.addAll(call.getScalars()));
            return scalars;
        }
    }

    /** ORDER BY, LIMIT and OFFSET, each of which may be absent. */
    record Sort(Relation input, List<Ordering> order, long limit, long offset) implements Unary {
        public static final long NO_LIMIT = Long.MAX_VALUE;

        @Override
        public List<Scalar> getScalars() {
            return order.stream().<Scalar>map(Ordering::column).toList();
        }

        /** Returns the number of leading input rows that determine the output. */
        public long getEndRow() {
            return getEndRow(limit, offset);
        }

        public static long getEndRow(long limit, long offset) {
            return limit > NO_LIMIT - offset ? NO_LIMIT : limit + offset;
        }

        public boolean removesRows() {
            return limit != NO_LIMIT || offset > 0;
        }
    }

    /** Emits each input row once for each projection. All projections assign the same columns in the same order. */
    record Expand(Relation input, List<Map<Column, Scalar>> projections) implements Unary {
        @Override
        public List<Column> getColumns() {
            return List.copyOf(projections.getFirst().keySet());
        }

        @Override
        public List<Scalar> getScalars() {
            return projections.stream()
                    .flatMap(projection -> projection.values().stream())
                    .toList();
        }
    }

    /** Emits each input row once for each position, from 1, of its longest array. {@code arrays} has the array of each element column. */
    record Unnest(Relation input, Map<Column, Scalar> arrays, Column position) implements Unary {
        @Override
        public List<Column> getColumns() {
            List<Column> columns = Relations.concatenate(input.getColumns(), arrays.keySet());
            columns.add(position);
            return columns;
        }

        @Override
        public List<Scalar> getScalars() {
            return List.copyOf(arrays.values());
        }
    }

    /** A relation whose rows SQL does not determine. It is evaluated once for all nodes with the same key. */
    record Shared(Relation input, SharedKey key) implements Unary {
        @Override
        public List<Scalar> getScalars() {
            return List.of();
        }
    }

    /**
     * Evaluates {@code source} once, for the references with {@code key} in {@code input}, and outputs the rows of {@code input}.
     * Each of those repeats the columns of one source row and does not depend on the others, so the source can be filtered.
     * Unlike a shared relation, the source occurs only once in the tree.
     */
    record Let(Relation source, Relation input, SharedKey key) implements Unary {
        @Override
        public List<Relation> getInputs() {
            return List.of(source, input);
        }

        @Override
        public List<Scalar> getScalars() {
            return List.of();
        }
    }

    /**
     * Reads the source of the enclosing {@link Let} with {@code key}, or the rows that the query keeps under that key.
     *
     * @param input a version of that source, from which sizes and other properties are derived; traversals do not visit it
     * @param outerColumns the columns of enclosing queries that the source references
     */
    record Reference(
            SharedKey key, List<Column> columns, Relation input, List<Scalar> outerColumns, boolean scansChunks)
            implements Unary {
        public static Reference create(SharedKey key, Relation source) {
            return new Reference(
                    key,
                    source.getColumns(),
                    source,
                    List.copyOf(Relations.getFreeColumns(source)),
                    ChunkLocality.scansChunks(source));
        }

        public Reference withColumns(List<Column> newColumns) {
            return new Reference(key, newColumns, input, outerColumns, scansChunks);
        }

        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public List<Relation> getInputs() {
            return List.of();
        }

        @Override
        public List<Scalar> getScalars() {
            return outerColumns;
        }
    }

    /** The identity of a shared relation, or of the source of a {@link Let}. */
    final class SharedKey {
        /** Corrects the estimated row count of the input, where the rewrite that shares it knows better. */
        final double rowFraction;

        public SharedKey() {
            this(1);
        }

        public SharedKey(double rowFraction) {
            this.rowFraction = rowFraction;
        }
    }

    /** A join of any type but RIGHT, which is a LEFT join with swapped inputs. */
    record Join(JoinType type, Relation left, Relation right, Scalar condition) implements Relation {
        @Override
        public List<Column> getColumns() {
            return outputsRight(type)
                    ? Relations.concatenate(left.getColumns(), right.getColumns())
                    : left.getColumns();
        }

        @Override
        public List<Relation> getInputs() {
            return List.of(left, right);
        }

        @Override
        public List<Scalar> getScalars() {
            return List.of(condition);
        }

        public static boolean outputsRight(JoinType type) {
            return type != JoinType.SEMI && type != JoinType.ANTI;
        }
    }

    /** UNION ALL. Every input outputs the given columns. */
    record Union(List<Relation> inputs, List<Column> columns) implements Relation {
        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public List<Relation> getInputs() {
            return inputs;
        }

        @Override
        public List<Scalar> getScalars() {
            return List.of();
        }
    }
}

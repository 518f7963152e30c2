package org.skyshard.executor.join;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.neighbor.NeighborIndex;
import org.skyshard.plan.NeighborJoin;

/** The right rows of a neighbor join. */
public final class NeighborTable implements JoinTable {
    private final NeighborJoin join;
    private final IntFunction<ColumnVector> columns;
    private final NeighborIndex index;
    private final JoinRegistry registry;
    private final long @Nullable [] selectedRows;

    /** Only the rows in the bitmap {@code selectedRows} match; all of them if it is null. */
    NeighborTable(
            NeighborJoin join,
            IntFunction<ColumnVector> columns,
            NeighborIndex index,
            long @Nullable [] selectedRows,
            JoinRegistry registry) {
        this.registry = registry;
        this.join = join;
        this.columns = columns;
        this.index = index;
        this.selectedRows = selectedRows;
    }

    public static JoinTable create(NeighborJoin join, Batch rows) {
        if (join.hasRightRadius()) {
            return new CircleTable(join, rows);
        }
        double[] ra = ((DoubleColumn) rows.getColumn(join.getRightRa())).values();
        double[] dec = ((DoubleColumn) rows.getColumn(join.getRightDec())).values();
        return new NeighborTable(
                join, rows::getColumn, new NeighborIndex(ra, dec, rows.rowCount(), null), null, new JoinRegistry());
    }

    @Override
    public ColumnVector getColumn(int columnIndex) {
        return columns.apply(columnIndex);
    }

    @Override
    public PairFinder createFinder() {
        return new NeighborFinder(join, index, selectedRows, registry);
    }
}

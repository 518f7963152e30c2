package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.ingest.partition.ChunkMap;

/** The coordinates of a batch, in degrees; NaN is NULL. */
record Positions(@Nullable ColumnVector ras, @Nullable ColumnVector decs) {
    /** Greater than every HEALPix index. */
    static final long NO_INDEX = Long.MAX_VALUE;

    static Positions getPositions(TableSchema table, Batch rows) {
        return table.raColumn() == TableSchema.NO_COLUMN
                ? new Positions(null, null)
                : new Positions(rows.getColumn(table.raColumn()), rows.getColumn(table.decColumn()));
    }

    /** Returns the order-29 index of a row without a position: any index that depends only on the key. */
    static long getArbitraryIndex(long key) {
        return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), ChunkMap.INDEX_COUNT);
    }

    double getRa(int row) {
        return getValue(ras, row);
    }

    double getDec(int row) {
        return getValue(decs, row);
    }

    /** Returns the order-29 HEALPix index, or {@link #NO_INDEX} if a coordinate is NULL. */
    long getIndex(int row) {
        double ra = getRa(row);
        double dec = getDec(row);
        return Double.isNaN(ra) || Double.isNaN(dec) ? NO_INDEX : Healpix.getIndex(Healpix.MAX_ORDER, ra, dec);
    }

    /** Returns where a child row with a NULL or sentinel parent ID is stored. */
    long getUnattachedIndex(long firstSource, int row) {
        long index = getIndex(row);
        return index == NO_INDEX ? getArbitraryIndex(firstSource + row) : index;
    }

    /** Moves a row's ra into [0, 360), in place. */
    void normalizeRa(int row) {
        double ra = DegreeMath.normalizeLongitude(getRa(row));
        switch (ras) {
            case DoubleColumn(double[] values) -> values[row] = ra;
            case FloatColumn(float[] values) -> values[row] = (float) ra % 360;
            case null, default -> {}
        }
    }

    static double getValue(@Nullable ColumnVector column, int row) {
        return column instanceof DoubleColumn(double[] values)
                ? values[row]
                : column instanceof FloatColumn(float[] values) ? values[row] : Double.NaN;
    }
}

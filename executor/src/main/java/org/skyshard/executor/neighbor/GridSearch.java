package org.skyshard.executor.neighbor;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The candidates of searches in a {@link PositionGrid}, and the parameters of the current one. For one thread.
 *
 * <p>The estimate of a squared distance is {@code decOffset^2 + raOffset^2 * (weight - weightSlope * decOffset)}, whose
 * last factor is cos(dec) * cos(dec + decOffset) to first order.
 */
public final class GridSearch {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);
    /** The entry arrays have this many more elements, so that the last vector needs no masked load. */
    static final int PADDING = DOUBLES.length();
    /** Processors with narrower vectors have no fast compress operation. */
    private static final boolean VECTORIZED = DOUBLES.length() >= 4;

    private static final LongVector LANE_INDEXES = LongVector.zero(LONGS).addIndex(1);

    public final Candidates candidates = new Candidates();
    double ra;
    double dec;
    double minimumRa;
    double maximumRa;
    double weight;
    double weightSlope;
    long rejectionLimit;

    /** Appends those of the entries that are in the zone and the ra range, and whose estimate is below the limit. */
    void testEntries(double[] entryRa, double[] entryDec, long[] entryKeys, int start, int end, int zone) {
        candidates.reserve(end - start + PADDING);
        if (VECTORIZED) {
            testVectors(entryRa, entryDec, entryKeys, start, end, zone);
        } else {
            testScalars(entryRa, entryDec, entryKeys, start, end, zone);
        }
    }

    void testVectors(double[] entryRa, double[] entryDec, long[] entryKeys, int start, int end, int zone) {
        int count = candidates.count;
        int entry = start;
        do {
            DoubleVector otherRa = DoubleVector.fromArray(DOUBLES, entryRa, entry);
            DoubleVector raOffset = otherRa.sub(ra);
            DoubleVector decOffset =
                    DoubleVector.fromArray(DOUBLES, entryDec, entry).sub(dec);
            LongVector keys = LongVector.fromArray(LONGS, entryKeys, entry);
            LongVector values = raOffset.mul(raOffset)
                    .mul(decOffset.mul(-weightSlope).add(weight))
                    .add(decOffset.mul(decOffset))
                    .reinterpretAsLongs()
                    .and(~Candidates.ROW_MASK)
                    .or(keys.and(Candidates.ROW_MASK));
            // The sign bit of any term rejects the entry.
            VectorMask<Long> accepted = otherRa.sub(minimumRa)
                    .reinterpretAsLongs()
                    .or(DoubleVector.broadcast(DOUBLES, maximumRa).sub(otherRa).reinterpretAsLongs())
                    .or(LongVector.broadcast(LONGS, rejectionLimit - 1).sub(values))
                    .or(keys.lanewise(VectorOperators.LSHR, 32)
                            .lanewise(VectorOperators.XOR, zone)
                            .neg())
                    .or(LongVector.broadcast(LONGS, end - entry - 1L).sub(LANE_INDEXES))
                    .compare(VectorOperators.GE, 0);
            values.compress(accepted).intoArray(candidates.values, count);
            count += accepted.trueCount();
            entry += DOUBLES.length();
        } while (entry < end);
        candidates.count = count;
    }

    void testScalars(double[] entryRa, double[] entryDec, long[] entryKeys, int start, int end, int zone) {
        for (int entry = start; entry < end; entry++) {
            double raOffset = entryRa[entry] - ra;
            double decOffset = entryDec[entry] - dec;
            long value = Candidates.pack(
                    raOffset * raOffset * (weight - weightSlope * decOffset) + decOffset * decOffset,
                    (int) entryKeys[entry]);
            if (entryKeys[entry] >>> 32 == zone
                    && entryRa[entry] >= minimumRa
                    && entryRa[entry] <= maximumRa
                    && value < rejectionLimit) {
                candidates.values[candidates.count++] = value;
            }
        }
    }
}

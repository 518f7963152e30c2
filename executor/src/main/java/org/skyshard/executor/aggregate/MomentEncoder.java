package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.ExactSums.LIMB_BITS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.operator.ArrayLease;

/**
 * The arguments of a {@link MomentAccumulator} and their products, as fixed-point digits. A row with a value outside its
 * {@link FixedPointScale} is <em>irregular</em>, and is added separately.
 */
final class MomentEncoder implements StateEncoder {
    /** An irregular row costs as much as a second digit does for this many rows. */
    private static final int ROWS_PER_IRREGULAR_ROW = 256;

    /** The irregular rows that cost as much as choosing a scale. */
    private static final int RESCALING_ROW_COUNT = 64;

    private static final int MAXIMUM_SPARE_BIT_COUNT = 16;

    private final int neededProducts;
    private final FixedPointScale[] scales;
    /** The current batch by position: a FloatColumn or DoubleColumn for each argument. */
    private final ColumnVector[] values;

    private final long[] regular = new long[BLOCK_LENGTH / Long.SIZE];
    private List<Term> terms = List.of();
    private int wordCount;
    private int spareBitCount;
    /** The irregular rows beyond those that the rows so far allow. */
    private long excessIrregularCount = Long.MAX_VALUE / 2;

    private int positionCount;
    private long[] valid = {};
    private double[] widened = {};
    private int[] irregularPositions = {};
    private int irregularCount;

    /** An argument, or the product of two, and its range of words. {@code right} is negative for an argument. */
    record Term(int left, int right, int firstWord, int digitCount, int unitExponent) {
        ExactSums getSums(MomentAccumulator moments) {
            return right < 0 ? moments.getSums(left) : moments.getProductSums(left, right);
        }
    }

    /** The parameters are those of the accumulator. */
    MomentEncoder(int argumentCount, int neededProducts) {
        this.neededProducts = neededProducts;
        scales = new FixedPointScale[argumentCount];
        values = new ColumnVector[argumentCount];
    }

    @Override
    public int getWordCount() {
        return wordCount;
    }

    List<Term> getTerms() {
        return terms;
    }

    @Override
    public boolean beginBatch(List<ColumnVector> arguments, InputRows rows, long[] validPositions, ArrayLease lease) {
        positionCount = rows.getCount();
        valid = validPositions;
        widened = lease.takeDoubles(BLOCK_LENGTH);
        irregularPositions = lease.takeInts(positionCount);
        irregularCount = 0;
        for (int argument = 0; argument < values.length; argument++) {
            if (arguments.get(argument) instanceof FloatColumn(float[] floats)) {
                values[argument] = new FloatColumn(rows.gatherValues(floats, lease.takeFloats(positionCount)));
            } else if (arguments.get(argument) instanceof DoubleColumn(double[] doubles)) {
                values[argument] = new DoubleColumn(rows.gatherValues(doubles, lease.takeDoubles(positionCount)));
            } else {
                List<Addends> components = Addends.gatherComponents(arguments.get(argument), rows, valid, lease);
                if (components.size() > 1) {
                    return false;
                }
                float[] floats = components.getFirst().floats();
                values[argument] = floats != null
                        ? new FloatColumn(floats)
                        : new DoubleColumn(components.getFirst().doubles());
            }
        }
        return true;
    }

    /** Returns true if irregular rows have cost more than new scales would, given the groups that hold words. */
    boolean needsNewScales(int groupCount) {
        return excessIrregularCount > RESCALING_ROW_COUNT + groupCount / 4;
    }

    /** Fits the scales to the current batch, which changes the meaning and the number of the words. */
    void chooseScales() {
        terms = new ArrayList<>();
        wordCount = 0;
        for (int argument = 0; argument < scales.length; argument++) {
            ColumnVector column = values[argument];
            scales[argument] = FixedPointScale.chooseScale(
                    position -> getValue(column, position), positionCount, valid, spareBitCount);
            addTerm(argument, -1, scales[argument].digitCount(), scales[argument].unitExponent());
        }
        for (int product = 0; neededProducts >> product != 0; product++) {
            if ((neededProducts >> product & 1) != 0) {
                FixedPointScale left = scales[product / 2];
                FixedPointScale right = scales[(product + 1) / 2];
                addTerm(
                        product / 2,
                        (product + 1) / 2,
                        left.digitCount() + right.digitCount(),
                        left.unitExponent() + right.unitExponent());
            }
        }
        spareBitCount = Math.min(spareBitCount + 2, MAXIMUM_SPARE_BIT_COUNT);
        excessIrregularCount = 0;
    }

    
    @Override
    public void encodeBlock(int start, int length, long[] selected, long[] words, int offset) {
        boolean needsClearing = false;
        for (int argument = 0; argument < values.length; argument++) {
            needsClearing |= encodeArgument(
                    argument,
                    start,
                    length,
                    selected,
                    words,
                    offset + terms.get(argument).firstWord() * WORD_STRIDE);
        }
        Term lastArgument = terms.get(values.length - 1);
        for (int word = 0; needsClearing && word < lastArgument.firstWord() + lastArgument.digitCount(); word++) {
            FixedPointKernels.clearInvalidWords(valid, start, length, words, offset + word * WORD_STRIDE);
        }
        
for (int index = values.length; index < terms.size(); index++) {
            multiplyArguments(terms.get(index), length, words, offset);
        }
    }

    @Override
    public void addState(Accumulator accumulator, int group, int rowCount, long[] state, int offset) {
        MomentAccumulator moments = (MomentAccumulator) accumulator;
        moments.getCounts().addCount(group, rowCount);
        for (Term term : terms) {
            for (int digit = 0; digit < term.digitCount(); digit++) {
                term.getSums(moments)
                        .addInteger(
                                group,
                                state[offset + term.firstWord() + digit],
                                term.unitExponent() + digit * LIMB_BITS);
            }
        }
    }

    /** Ends the batch, and returns its number of irregular rows. {@code groupFinder} maps positions to their groups. */
    int addIrregularRows(MomentAccumulator moments, IntUnaryOperator groupFinder) {
        excessIrregularCount =
                Math.max(-BLOCK_LENGTH, excessIrregularCount + irregularCount - positionCount / ROWS_PER_IRREGULAR_ROW);
        for (int index = 0; index < irregularCount; index++) {
            int position = irregularPositions[index];
            moments.addRow(
                    groupFinder.applyAsInt(position),
                    getValue(values[0], position),
                    getValue(values[values.length - 1], position));
        }
        return irregularCount;
    }

    private void addTerm(int left, int right, int digitCount, int unitExponent) {
        terms.add(new Term(left, right, wordCount, digitCount, unitExponent));
        wordCount += digitCount;
    }

    /** Returns true if this or an earlier argument has digits at a position that is selected and not valid. */
    private boolean encodeArgument(int argument, int start, int length, long[] selected, long[] words, int offset) {
        double[] doubles = widened;
        int first = 0;
        if (values[argument] instanceof FloatColumn(float[] floats)) {
            ValueKernels.widenFloats(floats, start, length, widened);
        } else {
            doubles = ((DoubleColumn) values[argument]).values();
            first = start;
        }
        if (scales[argument].digitCount() == 1) {
            FixedPointKernels.encodeOneDigit(doubles, first, length, scales[argument], words, offset, regular);
        } else {
            FixedPointKernels.encodeTwoDigits(doubles, first, length, scales[argument], words, offset, regular);
        }
        long unclearedBits = 0;
        for (int i = 0; i < length; i += Long.SIZE) {
            int word = start + i >>> 6;
            long excluded = valid[word] & ~regular[i >>> 6];
            unclearedBits |= selected[word] & ~valid[word] & regular[i >>> 6] | (argument > 0 ? excluded : 0);
            if (excluded != 0) {
                valid[word] ^= excluded;
                for (excluded &= FixedPointKernels.findNumbers(doubles, first + i);
                        excluded != 0;
                        excluded &= excluded - 1) {
                    irregularPositions[irregularCount++] = start + i + Long.numberOfTrailingZeros(excluded);
                }
            }
        }
        return unclearedBits != 0;
    }

    /** Long multiplication. A square computes the product of two different digits once, and doubles it. */
    private void multiplyArguments(Term product, int length, long[] words, int offset) {
        Term left = terms.get(product.left());
        Term right = terms.get(product.right());
        boolean isSquare = product.left() == product.right();
        int writtenCount = 0;
        for (int leftDigit = 0; leftDigit < left.digitCount(); leftDigit++) {
            for (int rightDigit = isSquare ? leftDigit : 0; rightDigit < right.digitCount(); rightDigit++) {
                int digit = leftDigit + rightDigit;
                int output = offset + (product.firstWord() + digit) * WORD_STRIDE;
                FixedPointKernels.multiplyAddDigits(
                        words,
                        offset + (left.firstWord() + leftDigit) * WORD_STRIDE,
                        offset + (right.firstWord() + rightDigit) * WORD_STRIDE,
                        isSquare && leftDigit != rightDigit ? 1 : 0,
                        writtenCount - digit,
                        output,
                        length);
                writtenCount = digit + 2;
            }
        }
    }

    private static double getValue(ColumnVector column, int position) {
        return column instanceof FloatColumn(float[] floats)
                ? floats[position]
                : ((DoubleColumn) column).values()[position];
    }
}

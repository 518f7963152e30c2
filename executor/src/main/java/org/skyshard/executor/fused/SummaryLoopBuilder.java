package org.skyshard.executor.fused;

import static org.skyshard.executor.loop.Opcode.ABS;
import static org.skyshard.executor.loop.Opcode.ADD;
import static org.skyshard.executor.loop.Opcode.BLEND;
import static org.skyshard.executor.loop.Opcode.EQ;
import static org.skyshard.executor.loop.Opcode.FMA;
import static org.skyshard.executor.loop.Opcode.LANE_INDEX;
import static org.skyshard.executor.loop.Opcode.LE;
import static org.skyshard.executor.loop.Opcode.LT;
import static org.skyshard.executor.loop.Opcode.MULTIPLY;
import static org.skyshard.executor.loop.Opcode.NEG;
import static org.skyshard.executor.loop.Opcode.SELECTED;
import static org.skyshard.executor.loop.Opcode.SUBTRACT;
import static org.skyshard.executor.loop.Opcode.UPDATE;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.LogarithmicFunction;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.fused.Calibration.KeyRange;
import org.skyshard.executor.loop.LoopCache;
import org.skyshard.plan.Function;

/**
 * Builds one loop of a {@link SummaryLayout}. Its first accumulator is nonzero if a row has violated the {@link Calibration}. Without
 * cells, each word has an accumulator, and otherwise a buffer. The identifier of either is the word's index.
 */
final class SummaryLoopBuilder {
    /** The identifier of the buffer with each row's index in the table. */
    static final int INDEX_BUFFER = -1;

    /** The parameter of the first loop to which the cell's index is added. It is {@link #INTEGER_OFFSET} plus the start of the table. */
    static final int TABLE_PARAMETER = 1;

    /** {@link Word#getOffset} for the exponent 0. */
    static final double INTEGER_OFFSET = 0x1.8p52;

    private final LoopBuilder loop = new LoopBuilder();
    private final boolean hasCells;
    private final int zero = loop.getConstant(0);
    private final int violationAccumulator = loop.addAccumulator(-1, zero);
    private final int selected = loop.applyOpcode(SELECTED);
    private int violations = violationAccumulator;

    SummaryLoopBuilder(boolean hasCells) {
        this.hasCells = hasCells;
    }

    int countOperations() {
        return loop.countOperations();
    }

    BoundLoop buildLoop(LoopCache cache) {
        // The compiler boxes an accumulator that is assigned to itself.
        loop.applyOpcode(UPDATE, violationAccumulator, violations == violationAccumulator ? zero : violations);
        return new BoundLoop(loop, cache);
    }

    /** Must be the first step. The replicas of a cell are adjacent, and the last key varies next. */
    void addCells(KeyPlan keys, List<KeyRange> ranges, int replicaCount) {
        int cell = loop.addParameter(INTEGER_OFFSET);
        if (keys.codedInput() != null) {
            cell = loop.applyOpcode(ADD, loop.loadCodes(keys.codedInput()), cell);
        } else {
            cell = loop.applyOpcode(
                    FMA, loop.applyOpcode(LANE_INDEX), loop.addParameter(replicaCount > 1 ? 1 : 0), cell);
        }
        double stride = replicaCount;
        for (int key = ranges.size() - 1; key >= 0; key--) {
            int index = computeKeyIndex(keys.cellKeys().get(key), ranges.get(key));
            cell = loop.applyOpcode(FMA, index, loop.addParameter(stride), cell);
            stride *= (double) ranges.get(key).getIndexCount();
        }
        loop.addBuffer(INDEX_BUFFER, cell, loop.getConstant(INTEGER_OFFSET));
    }

    /** Returns the mask of the selected rows, without those that have a NULL argument if {@code isNullable}. */
    int selectRows(List<Node> arguments, boolean isNullable) {
        int mask = selected;
        for (int index = 0; isNullable && index < arguments.size(); index++) {
            mask = loop.excludeNulls(loop.compileValue(arguments.get(index)), mask);
        }
        return mask;
    }

    /** Returns an argument, with zero outside {@link #selectRows}. */
    int getAddend(List<Node> arguments, int index, boolean isNullable) {
        return loop.applyOpcode(
                BLEND, zero, loop.compileValue(arguments.get(index)), selectRows(arguments, isNullable));
    }

    /** Reports a value that is NULL, or is not zero and has a magnitude outside {@code [2^lowExponent, 2^highExponent)}. */
    void checkMagnitude(int value, int lowExponent, int highExponent) {
        int magnitude = loop.applyOpcode(ABS, value);
        int isBelow = loop.applyOpcode(LT, magnitude, loop.addParameter(Math.scalb(1.0, highExponent)));
        int isInRange = loop.applyOpcode(LE, loop.addParameter(Math.scalb(1.0, lowExponent)), magnitude, isBelow);
        violations = loop.applyOpcode(ADD, loop.applyOpcode(BLEND, magnitude, zero, isInRange), violations);
    }

    int multiplyValues(int left, int right) {
        return loop.applyOpcode(MULTIPLY, left, right);
    }

    int computeProductError(int left, int right) {
        return loop.applyOpcode(FMA, left, right, loop.applyOpcode(NEG, multiplyValues(left, right)));
    }

    /**
     * Splits a value into the digits of words {@code [firstWord, endWord)}. Adding it to a number near {@link Word#getOffset} rounds
     * it to the word's unit, and the rounding error, which is exact, goes to the next word.
     *
     * @param countedRows the mask of the rows that the first word counts, or -1 if it counts all or none
     */
    void addDigits(int value, List<Word> words, int firstWord, int endWord, int countedRows) {
        int residual = value;
        for (int index = firstWord; index < endWord; index++) {
            Word word = words.get(index);
            int offset = loop.addParameter(word.getOffset());
            int base = hasCells ? offset : loop.addAccumulator(index, offset);
            int sum = loop.applyOpcode(ADD, residual, base);
            if (!hasCells) {
                loop.applyOpcode(UPDATE, base, sum);
            } else if (!word.hasCount()) {
                loop.addBuffer(index, sum, offset);
            } else {
                double oneRow = Math.scalb(1.0, word.exponent() + Word.COUNT_SHIFT);
                if (countedRows < 0) {
                    loop.addBuffer(index, sum, loop.addParameter(word.getOffset() - oneRow));
                } else {
                    loop.addBuffer(index, loop.applyOpcode(ADD, sum, loop.addParameter(oneRow), countedRows), offset);
                }
            }
            if (index < endWord - 1) {
                residual = loop.applyOpcode(SUBTRACT, residual, loop.applyOpcode(SUBTRACT, sum, base));
            }
        }
    }

    /** An accumulator counts in units of 1, and a buffer in those of its word. */
    void addCount(int word, int mask) {
        int offset = loop.getConstant(INTEGER_OFFSET);
        if (hasCells) {
            loop.addBuffer(
                    word,
                    loop.applyOpcode(ADD, offset, loop.getConstant(Math.scalb(1.0, Word.COUNT_SHIFT)), mask),
                    offset);
        } else {
            int count = loop.addAccumulator(word, offset);
            loop.applyOpcode(UPDATE, count, loop.applyOpcode(ADD, count, loop.getConstant(1), mask));
        }
    }

    /** A word is -1 if it does not exist. A buffer of minima has the negated values. */
    void addExtrema(Node argument, int minimumWord, int maximumWord) {
        int value = loop.compileValue(argument);
        if (hasCells) {
            if (minimumWord >= 0) {
                loop.addBuffer(minimumWord, loop.applyOpcode(NEG, value), zero);
            }
            if (maximumWord >= 0) {
                loop.addBuffer(maximumWord, value, zero);
            }
            return;
        }
        int minimum = loop.addAccumulator(minimumWord, loop.getConstant(Double.POSITIVE_INFINITY));
        int maximum = loop.addAccumulator(maximumWord, loop.getConstant(Double.NEGATIVE_INFINITY));
        int isLess = loop.applyOpcode(LT, value, minimum, selected);
        loop.applyOpcode(UPDATE, minimum, loop.applyOpcode(BLEND, minimum, value, isLess));
        int isGreater = loop.applyOpcode(LT, maximum, value, selected);
        loop.applyOpcode(UPDATE, maximum, loop.applyOpcode(BLEND, maximum, value, isGreater));
    }

    /** Reports a key that is no integer of the range. Rounding is exact below 2^51, and leaves any larger key outside the range. */
    private int computeKeyIndex(Node key, KeyRange range) {
        boolean isFloor = key.signature == Function.FLOOR && key.type == DataType.DOUBLE;
        int value = loop.compileValue(isFloor ? key.arguments[0] : key);
        int integer = value;
        boolean mayHaveFraction = !isFloor && !Numbers.isInteger(key) && !LogarithmicFunction.isFloor(key);
        if (isFloor || mayHaveFraction) {
            int offset = loop.getConstant(INTEGER_OFFSET);
            integer = loop.applyOpcode(SUBTRACT, loop.applyOpcode(ADD, value, offset), offset);
        }
        if (isFloor) {
            integer = loop.applyOpcode(SUBTRACT, integer, loop.getConstant(1), loop.applyOpcode(LT, value, integer));
        }
        int index = loop.applyOpcode(SUBTRACT, integer, loop.addParameter((double) range.minimum()));
        int nullIndex = loop.addParameter((double) (range.getIndexCount() - 1));
        int isValid = loop.applyOpcode(LT, index, nullIndex, loop.applyOpcode(LE, zero, index));
        if (mayHaveFraction) {
            isValid = loop.applyOpcode(EQ, value, integer, isValid);
        }
        int violation = loop.applyOpcode(BLEND, loop.getConstant(1), zero, isValid);
        if (Numbers.isIntegerColumn(key)) {
            violations = loop.applyOpcode(ADD, violations, violation, selected);
            return index;
        }
        violations = loop.applyOpcode(ADD, violations, violation, loop.excludeNulls(value, selected));
        return loop.applyOpcode(BLEND, nullIndex, index, isValid);
    }
}

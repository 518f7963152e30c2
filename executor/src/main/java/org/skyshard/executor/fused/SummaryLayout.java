package org.skyshard.executor.fused;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.fused.Calibration.KeyRange;
import org.skyshard.executor.loop.LoopCache;
import org.skyshard.executor.loop.VectorBlocks;

/**
 * The words of a summary's results under one {@link Calibration}, and the loops that compute them. An exact sum is split into digits
 * on fixed scales, which are wide enough for every bit of every value in the calibrated range.
 */
final class SummaryLayout {
    /** Each lane of an accumulator has room for 255 digits of this width, so a run is added in pieces of fewer blocks. */
    private static final int RUN_DIGIT_BITS = 43;

    static final int MAXIMUM_RUN_ROW_COUNT = 255 * VectorBlocks.LANE_COUNT - 2 * Long.SIZE;

    /** A word of a {@link CellTable} has room for 8,191 digits of these widths, without and with a count. */
    private static final int CELL_DIGIT_BITS = 49;

    private static final int COUNTED_DIGIT_BITS = 36;

    private static final int MAXIMUM_REPLICATED_CELL_COUNT = 512;

    /** A larger loop spills its registers, and at about twice this size it exceeds the JIT compiler's limits. */
    private static final int MAXIMUM_OPERATION_COUNT = 40;

    final List<Word> words = new ArrayList<>();
    final List<BoundLoop> loops = new ArrayList<>();
    final List<KeyRange> keyRanges;
    final int rowCountWord;

    /** By state: the word with the number of its rows without NULLs. */
    final int[] countWords;

    private final SummaryDefinition definition;
    private final boolean hasCells;
    private final List<Consumer<SummaryLoopBuilder>> steps = new ArrayList<>();
    private int firstRowCountWord = -1;

    /** An argument is zero or in {@code [2^lowExponent, 2^highExponent)}, and is a multiple of 2^unitExponent. */
    private record Scale(int highExponent, int lowExponent, int unitExponent, boolean isReal) {}

    SummaryLayout(SummaryDefinition definition, Calibration calibration, LoopCache cache) {
        this.definition = definition;
        hasCells = definition.keys().hasCells();
        keyRanges = calibration.getKeyRanges();
        countWords = new int[definition.states().size()];
        if (hasCells) {
            steps.add(builder -> builder.addCells(definition.keys(), keyRanges, countReplicas()));
        }
        for (int state = 0; state < countWords.length; state++) {
            countWords[state] = -1;
            switch (definition.states().get(state).kind()) {
                case MOMENTS -> addMoments(state, calibration);
                case EXTREMA -> addExtrema(state);
                default -> addCounter(state, !getArguments(state).isEmpty());
            }
        }
        rowCountWord = firstRowCountWord >= 0 ? firstRowCountWord : addWord(new Word(Word.Kind.COUNT, -1, 0, 0, true));
        for (int state = 0; state < countWords.length; state++) {
            countWords[state] = countWords[state] < 0 ? rowCountWord : countWords[state];
        }
        buildLoops(cache);
    }

    /** Returns the number of combinations of the cell keys. */
    int countCells() {
        return (int) keyRanges.stream().mapToLong(KeyRange::getIndexCount).reduce(1, (left, right) -> left * right);
    }

    /** Consecutive rows often have the same one of a few cells. With replicas, their additions do not wait for each other. */
    int countReplicas() {
        return !keyRanges.isEmpty() && countCells() <= MAXIMUM_REPLICATED_CELL_COUNT ? VectorBlocks.LANE_PERIOD : 1;
    }

    private List<Node> getArguments(int state) {
        return definition.states().get(state).arguments();
    }

    private int addWord(Word word) {
        words.add(word);
        return words.size() - 1;
    }

    private void addCounter(int state, boolean isNullable) {
        if (isNullable) {
            int word = addWord(new Word(Word.Kind.COUNT, state, 0, 0, true));
            countWords[state] = word;
            steps.add(builder -> builder.addCount(word, builder.selectRows(getArguments(state), true)));
        }
    }

    /** In registers both extrema cost little, and their order shows whether there was a value. */
    private void addExtrema(int state) {
        StateInput input = definition.states().get(state);
        int minimum = input.needsMinimum() || !hasCells ? addWord(new Word(Word.Kind.MINIMUM, state, 0, 0, false)) : -1;
        int maximum = input.needsMaximum() || !hasCells ? addWord(new Word(Word.Kind.MAXIMUM, state, 0, 0, false)) : -1;
        steps.add(builder -> builder.addExtrema(input.arguments().getFirst(), minimum, maximum));
    }

    private void addMoments(int state, Calibration calibration) {
        List<Node> arguments = getArguments(state);
        boolean isNullable = calibration.isNullable(state);
        List<Scale> scales = IntStream.range(0, arguments.size())
                .mapToObj(index -> createScale(arguments.get(index), calibration.getValueRange(state, index)))
                .toList();
        if (!hasCells) {
            addCounter(state, isNullable);
        }
        for (int index = 0; index < arguments.size(); index++) {
            int argument = index;
            Scale scale = scales.get(argument);
            boolean hasCount = hasCells && argument == 0 && (isNullable || firstRowCountWord < 0);
            int firstWord = words.size();
            if (hasCount && isNullable) {
                countWords[state] = firstWord;
            } else if (hasCount) {
                firstRowCountWord = firstWord;
            }
            int endWord = addDigits(state, argument, scale.highExponent(), scale.unitExponent(), hasCount);
            steps.add(builder -> {
                int value = builder.getAddend(arguments, argument, isNullable);
                if (!Numbers.isIntegerColumn(arguments.get(argument))) {
                    builder.checkMagnitude(value, scale.lowExponent(), scale.highExponent());
                }
                int countedRows = hasCount && isNullable ? builder.selectRows(arguments, true) : -1;
                builder.addDigits(value, words, firstWord, endWord, countedRows);
            });
        }
        for (int product = 0; product < 3; product++) {
            if ((definition.states().get(state).neededProducts() >> product & 1) != 0) {
                int left = product / 2;
                int right = (product + 1) / 2;
                addProducts(
                        state,
                        arguments.size() + product,
                        scales.get(left),
                        scales.get(right),
                        builder -> builder.getAddend(arguments, left, isNullable),
                        builder -> builder.getAddend(arguments, right, isNullable));
            }
        }
    }

    /** A product is the sum of its rounded value and its rounding error. That of two REALs has no error. */
    private void addProducts(
            int state,
            int sumIndex,
            Scale leftScale,
            Scale rightScale,
            ToIntFunction<SummaryLoopBuilder> left,
            ToIntFunction<SummaryLoopBuilder> right) {
        int highExponent = leftScale.highExponent() + rightScale.highExponent();
        int unitExponent = leftScale.unitExponent() + rightScale.unitExponent();
        int roundedUnit = Math.max(unitExponent, leftScale.lowExponent() + rightScale.lowExponent() - 52);
        int firstWord = words.size();
        int middleWord = addDigits(state, sumIndex, highExponent, roundedUnit, false);
        steps.add(builder -> builder.addDigits(
                builder.multiplyValues(left.applyAsInt(builder), right.applyAsInt(builder)),
                words,
                firstWord,
                middleWord,
                -1));
        if (!(leftScale.isReal() && rightScale.isReal())) {
            int endWord = addDigits(state, sumIndex, highExponent - 53, unitExponent, false);
            steps.add(builder -> builder.addDigits(
                    builder.computeProductError(left.applyAsInt(builder), right.applyAsInt(builder)),
                    words,
                    middleWord,
                    endWord,
                    -1));
        }
    }

    /**
     * Adds the words for multiples of 2^unitExponent of a magnitude up to 2^highExponent, from the highest, and returns their end.
     * Rounding leaves at most half a unit, so each lower digit covers one more bit.
     */
    private int addDigits(int state, int sumIndex, int highExponent, int unitExponent, boolean hasCount) {
        int digitBits = hasCells ? CELL_DIGIT_BITS : RUN_DIGIT_BITS;
        int firstBits = hasCount ? COUNTED_DIGIT_BITS : digitBits;
        int lowerCount = Math.max(0, Math.ceilDiv(highExponent - unitExponent - firstBits, digitBits + 1));
        for (int digit = lowerCount; digit >= 0; digit--) {
            addWord(new Word(
                    Word.Kind.DIGIT,
                    state,
                    sumIndex,
                    unitExponent + digit * (digitBits + 1),
                    hasCount && digit == lowerCount));
        }
        return words.size();
    }

    private static Scale createScale(Node argument, ValueRange range) {
        if (Numbers.isInteger(argument)) {
            return new Scale(Integer.SIZE, 0, 0, false);
        }
        boolean isReal = argument.type == DataType.REAL;
        int lowExponent = range.getLowExponent();
        return new Scale(range.getHighExponent(), lowExponent, lowExponent - (isReal ? 23 : 52), isReal);
    }

    /** Puts as many consecutive steps into each loop as its size allows. */
    private void buildLoops(LoopCache cache) {
        for (int first = 0, end; first < steps.size(); first = end) {
            SummaryLoopBuilder probe = new SummaryLoopBuilder(hasCells);
            steps.get(first).accept(probe);
            for (end = first + 1; end < steps.size(); end++) {
                steps.get(end).accept(probe);
                if (probe.countOperations() > MAXIMUM_OPERATION_COUNT) {
                    break;
                }
            }
            SummaryLoopBuilder builder = new SummaryLoopBuilder(hasCells);
            steps.subList(first, end).forEach(step -> step.accept(builder));
            loops.add(builder.buildLoop(cache));
        }
    }
}

package org.skyshard.executor.aggregate.accumulator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.operator.ArrayLease;

/** Adds one batch of REAL or DOUBLE arguments in long runs to a {@link MomentAccumulator}, piece by piece. */
final class LongRunMoments {
    private final MomentAccumulator moments;
    private final int argumentCount;

    /** One for each argument, then those of the products. */
    private final List<Task> tasks = new ArrayList<>();

    /** The sums of one adder. */
    static final class Task {
        /** Has a bit for the index of each of the sums. */
        final int sumMask;

        private final PieceAdder adder;

        /** The positions that the sums still lack. */
        long @Nullable [] rejectedPositions;

        private Task(int sumMask, PieceAdder adder) {
            this.sumMask = sumMask;
            this.adder = adder;
        }
    }

    LongRunMoments(MomentAccumulator moments, RealValues[] arguments, int neededProducts) {
        this.moments = moments;
        argumentCount = arguments.length;
        int products = neededProducts;
        for (int index = 0; index < argumentCount; index++) {
            if (arguments[index].hasFloats()) {
                int square = products & 1 << 2 * index;
                products -= square;
                tasks.add(new Task(
                        1 << index | square << argumentCount,
                        new FloatPieceAdder(
                                arguments[index].floats(),
                                moments.getSums(index),
                                square == 0 ? null : moments.getProductSums(index, index))));
            } else {
                tasks.add(new Task(1 << index, new DoublePieceAdder(arguments[index], moments.getSums(index))));
            }
        }
        for (; products != 0; products &= products - 1) {
            int product = Integer.numberOfTrailingZeros(products);
            int left = product / 2;
            int right = product - left;
            tasks.add(new Task(
                    1 << argumentCount + product,
                    new ProductPieceAdder(arguments[left], arguments[right], moments.getProductSums(left, right))));
        }
    }

    /** The row count accompanies the first argument's sum. Returns the tasks, for their rejected positions. */
    List<Task> addRuns(Grouping grouping, long[] valid, ArrayLease lease) {
        RunPieces pieces = new RunPieces(grouping, valid, lease);
        while (pieces.loadNextPiece()) {
            // The products of a rejected argument may underflow, which their adder would not detect.
            boolean isRejected = false;
            for (int index = 0; index < tasks.size(); index++) {
                Task task = tasks.get(index);
                int count = isRejected ? PieceAdder.REJECTED : task.adder.addPiece(pieces);
                if (count == PieceAdder.REJECTED) {
                    isRejected |= index < argumentCount;
                    task.rejectedPositions =
                            task.rejectedPositions == null ? new long[valid.length] : task.rejectedPositions;
                    pieces.markPositions(task.rejectedPositions);
                } else if (index == 0) {
                    moments.getCounts().addCount(pieces.group, count);
                }
            }
        }
        return tasks;
    }
}

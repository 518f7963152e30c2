package org.skyshard.worker.schedule;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Work of similar priority runs in arrival order, so that few chunk reads are open and their reads are sequential. */
final class Priorities {
    private static final double PREEMPTION_RATIO = 2;

    private Priorities() {}

    static boolean preempts(double priority, double otherPriority) {
        return priority > PREEMPTION_RATIO * otherPriority;
    }

    /** Returns the first eligible item that no other eligible item preempts. */
    static <T> @Nullable T selectFirst(List<T> items, Predicate<T> isEligible, ToDoubleFunction<T> getPriority) {
        double highestPriority = 0;
        for (T item : items) {
            if (isEligible.test(item)) {
                highestPriority = Math.max(highestPriority, getPriority.applyAsDouble(item));
            }
        }
        for (T item : items) {
            if (isEligible.test(item) && !preempts(highestPriority, getPriority.applyAsDouble(item))) {
                return item;
            }
        }
        return null;
    }
}

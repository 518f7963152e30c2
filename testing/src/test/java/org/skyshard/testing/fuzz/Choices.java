package org.skyshard.testing.fuzz;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Set;

/**
 * The random decisions of one generated query, as a tree. Each decision depends only on its path, so forcing one
 * decision or subtree to its simplest alternative (always 0) leaves the others alone. That is how failures are minimized.
 */
final class Choices {
    private final long id;
    private final Set<Long> simplifiedIds;
    private final List<Long> visitedIds;
    private final boolean simplified;
    private int childCount;

    /** The generator appends the ID of every decision and subtree that is not yet simplified to {@code visitedIds}. */
    Choices(long seed, Set<Long> simplifiedIds, List<Long> visitedIds) {
        this(seed, simplifiedIds, visitedIds, false);
    }

    private Choices(long id, Set<Long> simplifiedIds, List<Long> visitedIds, boolean simplified) {
        this.id = id;
        this.simplifiedIds = simplifiedIds;
        this.visitedIds = visitedIds;
        this.simplified = simplified;
    }

    Choices fork() {
        long childId = Hashing.murmur3_128()
                .newHasher()
                .putLong(id)
                .putInt(childCount++)
                .hash()
                .asLong();
        boolean childSimplified = simplified || simplifiedIds.contains(childId);
        if (!childSimplified) {
            visitedIds.add(childId);
        }
        return new Choices(childId, simplifiedIds, visitedIds, childSimplified);
    }

    int pickIndex(int count) {
        Choices decision = fork();
        return decision.simplified ? 0 : Math.floorMod(decision.id, count);
    }

    boolean pickChance(int percent) {
        return pickIndex(100) >= 100 - percent;
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(pickIndex(elements.size()));
    }

    String pickText(String... alternatives) {
        return alternatives[pickIndex(alternatives.length)];
    }

    /** Returns a value in (0, 1) that no stored value or simple function of one is likely to equal. */
    double pickFraction() {
        return (pickIndex(1000) + 0.3183099) / 1000;
    }
}

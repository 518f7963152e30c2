package org.skyshard.planner.rewrite;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;

/**
 * One or more subtrees of a relation that scan chunks, and whose rows follow from one source. It makes no difference whether they
 * are uses of a WITH query or were written twice. Operators are identified by their index in preorder, since equal subtrees may be
 * one object.
 */
public final class ReusableRows {
    /** The search is quadratic in the subtrees that have equal operators. */
    private static final int MAXIMUM_OPERATOR_COUNT = 1_000;

    private record Subtree(Relation relation, int index) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Subtree subtree && index == subtree.index;
        }

        @Override
        public int hashCode() {
            return index;
        }
    }

    private final List<Subtree> subtrees;
    private final RelationFusion fusion;
    private final BitSet scanIndexes = new BitSet();

    private ReusableRows(List<Subtree> subtrees) {
        this.subtrees = subtrees;
        this.fusion =
                Objects.requireNonNull(RelationFusion.fuseRelations(Lists.transform(subtrees, Subtree::relation)));
        subtrees.forEach(subtree -> collectScans(subtree.relation(), subtree.index()));
    }

    /** Returns the candidates, in an order that depends on {@code root} alone. Some overlap. */
    public static List<ReusableRows> findCandidates(Relation root) {
        if (Relations.countOperators(root) > MAXIMUM_OPERATOR_COUNT) {
            return List.of();
        }
        Map<Object, List<Subtree>> subtreesByShape = new LinkedHashMap<>();
        collectSubtrees(root, 0, subtreesByShape);
        Set<List<Subtree>> groups = new LinkedHashSet<>();
        for (List<Subtree> subtrees : subtreesByShape.values()) {
            groups.addAll(divideSubtrees(subtrees, _ -> true));
            groups.addAll(divideSubtrees(subtrees, fusion -> !fusion.hasRemainingFilters()));
        }
        return groups.stream().map(ReusableRows::new).toList();
    }

    /** Returns {@code root} with the subtrees of each key derived from its value, which has the rows of the key's source. */
    public static Relation replaceSubtrees(Relation root, Map<ReusableRows, Relation> sourceRows) {
        Map<Integer, Relation> replacements = new HashMap<>();
        sourceRows.forEach((candidate, rows) -> {
            for (int index = 0; index < candidate.subtrees.size(); index++) {
                Subtree subtree = candidate.subtrees.get(index);
                replacements.put(
                        subtree.index(),
                        Relations.select(
                                candidate.fusion.uses().get(index).applyTo(rows),
                                subtree.relation().getColumns()));
            }
        });
        return replacements.isEmpty() ? root : replaceOperators(root, new int[1], replacements);
    }

    public Relation getSource() {
        return fusion.source();
    }

    /** Returns true if several subtrees repeat an aggregation. */
    public boolean repeatsAggregate() {
        return subtrees.size() > 1 && Relations.contains(fusion.source(), Relation.Aggregate.class::isInstance);
    }

    public boolean overlaps(ReusableRows other) {
        return scanIndexes.intersects(other.scanIndexes);
    }

    public boolean containsScansOf(ReusableRows other) {
        return other.scanIndexes.stream().allMatch(scanIndexes::get);
    }

    private static Relation replaceOperators(Relation relation, int[] nextIndex, Map<Integer, Relation> replacements) {
        Relation replacement = replacements.get(nextIndex[0]);
        nextIndex[0] += replacement == null ? 1 : Relations.countOperators(relation);
        return replacement != null
                ? replacement
                : Relations.mapInputs(relation, input -> replaceOperators(input, nextIndex, replacements));
    }

    /** Returns the index that follows the subtree. */
    private int collectScans(Relation relation, int index) {
        scanIndexes.set(index, relation instanceof Relation.Scan);
        int nextIndex = index + 1;
        for (Relation input : relation.getInputs()) {
            nextIndex = collectScans(input, nextIndex);
        }
        return nextIndex;
    }

    /** Adds the inputs of the operators other than filters and projections. Returns the index that follows the subtree. */
    private static int collectSubtrees(Relation relation, int index, Map<Object, List<Subtree>> subtreesByShape) {
        int nextIndex = index + 1;
        for (Relation input : relation.getInputs()) {
            if (!RelationFusion.isChained(relation) && ChunkLocality.scansChunks(input)) {
                subtreesByShape
                        .computeIfAbsent(getShape(input), _ -> new ArrayList<>())
                        .add(new Subtree(input, nextIndex));
            }
            nextIndex = collectSubtrees(input, nextIndex, subtreesByShape);
        }
        return nextIndex;
    }

    /** Returns a value that is equal for relations that can be fused, and differs from that of any descendant. */
    private static Object getShape(Relation relation) {
        Relation core = RelationFusion.findCore(relation);
        return core instanceof Relation.Scan scan
                ? scan.table().name()
                : List.of(
                        core.getClass(),
                        core.getInputs().stream().map(ReusableRows::getShape).toList());
    }

    /** Adds each subtree to the first group with which its fusion is acceptable. */
    private static List<List<Subtree>> divideSubtrees(List<Subtree> subtrees, Predicate<RelationFusion> isAcceptable) {
        List<List<Subtree>> groups = new ArrayList<>();
        for (Subtree subtree : subtrees) {
            if (canFuse(List.of(subtree), isAcceptable)) {
                List<Subtree> group = groups.stream()
                        .filter(other -> canFuse(Relations.concatenate(other, List.of(subtree)), isAcceptable))
                        .findFirst()
                        .orElse(null);
                if (group == null) {
                    groups.add(Lists.newArrayList(subtree));
                } else {
                    group.add(subtree);
                }
            }
        }
        return groups;
    }

    private static boolean canFuse(List<Subtree> subtrees, Predicate<RelationFusion> isAcceptable) {
        try {
            RelationFusion fusion = RelationFusion.fuseRelations(Lists.transform(subtrees, Subtree::relation));
            return fusion != null && isAcceptable.test(fusion);
        } catch (SkyshardException _) {
            // The substituted expressions exceed a limit on their size.
            return false;
        }
    }
}

package org.skyshard.planner.cache;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.typing.InvalidCallException;

/** A plan with the conditions under which it serves other literals and contexts. Thread-safe. */
final class PlanTemplate {
    private static final int MAXIMUM_PLAN_BYTES = 32 << 10;

    private final QueryShape shape;
    private final PlannedQuery query;
    private final ParameterTrace trace;
    private final List<Predicate<PlanningContext>> contextChecks;

    /** The token number of each of the shape's literals. */
    private final int[] tokenNumbers;

    private final BitSet fixedIndexes = new BitSet();
    private final @Nullable PlanPatch patch;
    private final boolean isReusable;

    PlanTemplate(QueryShape shape, QueryText text, PlannedQuery query, ParameterTrace trace, RecordingContext context) {
        this.shape = shape;
        this.query = query;
        this.trace = trace;
        contextChecks = context.getChecks();
        SortedMap<Integer, String> images = text.getLiteralImages();
        tokenNumbers = Ints.toArray(images.keySet());
        BitSet fixedTokenNumbers = trace.getFixedTokenNumbers();
        BitSet boundTokenNumbers = trace.getBoundTokenNumbers();
        for (int index = 0; index < tokenNumbers.length; index++) {
            // The syntax tree hides only the numbers, so planning may have read any string that is not a parameter.
            boolean isUntraced = !boundTokenNumbers.get(tokenNumbers[index])
                    && QueryText.isPlainString(Objects.requireNonNull(images.get(tokenNumbers[index])));
            fixedIndexes.set(
                    index,
                    isUntraced || fixedTokenNumbers.get(tokenNumbers[index]) || text.wasRead(tokenNumbers[index]));
        }
        Map<Object, Object> identities = context.isReusable()
                        && query.tableChange() == null
                        && query.replanner() == null
                        && query.plan().getSerializedSize() <= MAXIMUM_PLAN_BYTES
                        && Iterables.elementsEqual(images.values(), shape.literals())
                ? findReplacements(shape)
                : null;
        isReusable = identities != null;
        patch = identities == null ? null : PlanPatch.createPatch(query.plan(), identities.keySet());
    }

    boolean isReusable() {
        return isReusable;
    }

    /** Returns the indexes of the literals that must not change. The caller must not modify them. */
    BitSet getFixedIndexes() {
        return fixedIndexes;
    }

    /** Includes the planner's expressions and relations, which the trace retains. */
    int estimateHeapBytes() {
        return Ints.saturatedCast(
                16_384 + 100L * (query.plan().getSerializedSize() + shape.text().length()));
    }

    /** Returns null unless the plan is valid for the statement, which has this template's shape, in the context. */
    @Nullable
    PlannedQuery tryBind(QueryShape statement, PlanningContext context) {
        Map<Object, Object> replacements = findReplacements(statement);
        if (replacements == null) {
            return null;
        }
        for (Predicate<PlanningContext> check : contextChecks) {
            if (!check.test(context)) {
                return null;
            }
        }
        return patch == null
                ? query
                : new PlannedQuery(
                        (QueryPlan) patch.applyReplacements(replacements),
                        query.columns(),
                        query.mode(),
                        query.unpartitionedRowCount(),
                        null,
                        null);
    }

    private @Nullable Map<Object, Object> findReplacements(QueryShape statement) {
        for (int index = fixedIndexes.nextSetBit(0); index >= 0; index = fixedIndexes.nextSetBit(index + 1)) {
            if (!statement.literals().get(index).equals(shape.literals().get(index))) {
                return null;
            }
        }
        try {
            return trace.findReplacements(
                    tokenNumber -> statement.literals().get(Arrays.binarySearch(tokenNumbers, tokenNumber)));
        } catch (InvalidCallException | NumberFormatException _) {
            // Planning reports the invalid number with its position.
            return null;
        }
    }
}

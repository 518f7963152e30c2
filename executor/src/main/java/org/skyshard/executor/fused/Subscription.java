package org.skyshard.executor.fused;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.GroupSink;
import org.skyshard.executor.aggregate.accumulator.StateDefinition.Kind;
import org.skyshard.executor.aggregate.state.NumericStates;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/** Passes a {@link Summary} to the states of one scan that have the same FILTER. It applies the conditions that the summary lacks. */
final class Subscription {
    final Summary summary;

    private final ChildBatches batches;
    private final SummaryDefinition definition;
    private final GroupKeys keys;
    private final List<Integer> stateIndexes;
    private final List<ParentNode> parentConjuncts = new ArrayList<>();
    private final List<Node> entryConjuncts = new ArrayList<>();
    private long[] selectedParents = {};

    /** @param stateIndexes the index in the sink of each of {@code states} */
    Subscription(
            ChildBatches batches,
            List<Node> conjuncts,
            GroupKeys keys,
            List<StateInput> states,
            List<Integer> stateIndexes) {
        this.batches = batches;
        this.keys = keys;
        this.stateIndexes = stateIndexes;
        KeyPlan plan = keys.getPlan();
        List<Node> rowConjuncts = new ArrayList<>();
        for (Node conjunct : conjuncts) {
            if (conjunct instanceof ParentNode parent) {
                parentConjuncts.add(parent);
            } else if (plan.codedInput() != null && conjunct.findSoleInput() == plan.codedInput()) {
                entryConjuncts.add(conjunct);
            } else {
                rowConjuncts.add(conjunct);
            }
        }
        // A cell has rows of several parents, so all its subscribers must select the same ones.
        definition = new SummaryDefinition(
                plan.hasCells() ? List.copyOf(parentConjuncts) : List.of(), rowConjuncts, plan, states);
        summary = batches.getSummary(definition);
    }

    /** Evaluates the conditions on the parent's batch. */
    void selectParents() {
        int parentCount = batches.mapping.parentGraph.getRowCount();
        RowSelection parents = RowSelection.createAll(parentCount);
        for (ParentNode conjunct : parentConjuncts) {
            parents.setIntersection(
                    parents, ((BooleanColumn) ChildBatches.evaluateParent(conjunct)).values(), parentCount);
        }
        selectedParents = parents.getBitmap();
    }

    void subscribeToSummary() {
        summary.addSubscriber(selectedParents, entryConjuncts);
    }

    void addBatch(KeyedRuns runs, GroupSink sink) {
        summary.addBatch(runs);
        addResults(runs, sink);
        Selection rejected = summary.getRejectedRows();
        if (rejected != null) {
            addRows(rejected, sink);
        }
    }

    void finishSpan(KeyedRuns runs, GroupSink sink) {
        summary.finishSpan();
        addResults(runs, sink);
    }

    private void addResults(KeyedRuns runs, GroupSink sink) {
        List<PartialResults> list = summary.getCompleteResults();
        for (int index = 0; index < list.size(); index++) {
            PartialResults results = list.get(index);
            Selection selection = selectResults(results);
            int count = selection.getCount();
            if (count > 0) {
                int[] rows = selection.getRows();
                long[] rowCounts = gatherCounts(results, results.layout.rowCountWord, rows, count);
                long rowCount = 0;
                for (long resultRowCount : rowCounts) {
                    rowCount += resultRowCount;
                }
                sink.addGroups(
                        keys.computeKeys(results, runs, rows, count),
                        count,
                        rowCount,
                        (groupIds, states) -> updateStates(results, rows, rowCounts, groupIds, states));
            }
        }
    }

    private Selection selectResults(PartialResults results) {
        RowSelection selection = RowSelection.createAll(results.count);
        if (!definition.keys().hasCells()) {
            long[] bits = Bitmaps.allocate(results.count);
            for (int index = 0; index < results.count; index++) {
                int parent = results.parents[index];
                bits[index >>> 6] |= (selectedParents[parent >>> 6] >>> parent & 1) << index;
            }
            selection.setBitmap(bits, results.count);
        }
        if (!entryConjuncts.isEmpty() && results.count > 0) {
            ColumnVector entries =
                    Vectors.gather(Objects.requireNonNull(results.entries, "entries"), results.cells, results.count);
            for (Node conjunct : entryConjuncts) {
                ColumnVector matches =
                        conjunct.computeFromLeaves(node -> node instanceof InputNode ? entries : null, results.count);
                selection.setIntersection(selection, ((BooleanColumn) matches).values(), results.count);
            }
        }
        return selection;
    }

    private static long[] gatherCounts(PartialResults results, int word, int[] rows, int count) {
        long[] counts = new long[count];
        results.gatherWords(word, rows, counts);
        for (int index = 0; index < count; index++) {
            counts[index] = Word.getCount(counts[index]);
        }
        return counts;
    }

    private void updateStates(
            PartialResults results, int[] rows, long[] rowCounts, int[] groupIds, IntFunction<NumericStates> states) {
        SummaryLayout layout = results.layout;
        int count = rowCounts.length;
        for (int state = 0; state < stateIndexes.size(); state++) {
            int word = layout.countWords[state];
            if (definition.states().get(state).kind() != Kind.EXTREMA) {
                long[] counts = word == layout.rowCountWord ? rowCounts : gatherCounts(results, word, rows, count);
                states.apply(stateIndexes.get(state)).addCounts(groupIds, counts, count);
            }
        }
        long[] values = new long[count];
        for (int wordIndex = 0; wordIndex < results.wordCount; wordIndex++) {
            Word word = layout.words.get(wordIndex);
            if (word.kind() != Word.Kind.COUNT) {
                results.gatherWords(wordIndex, rows, values);
                addWords(word, values, groupIds, states.apply(stateIndexes.get(word.state())));
            }
        }
    }

    private static void addWords(Word word, long[] values, int[] groupIds, NumericStates target) {
        if (word.kind() == Word.Kind.DIGIT) {
            for (int index = 0; word.hasCount() && index < values.length; index++) {
                values[index] -= Word.getCount(values[index]) << Word.COUNT_SHIFT;
            }
            target.getExactSums(word.sumIndex()).addIntegers(groupIds, values, values.length, word.exponent());
            return;
        }
        for (int index = 0; index < values.length; index++) {
            if (values[index] != 0) {
                double extremum = word.decodeExtremum(values[index]);
                target.addRow(groupIds[index], extremum, extremum);
            }
        }
    }

    /** The scalar path, for any keys and values. */
    private void addRows(Selection rejected, GroupSink sink) {
        int rowCount = batches.graph.getRowCount();
        long[] children = batches.mapping.expandBits(selectedParents, Bitmaps.allocate(rowCount));
        RowSelection rows = new RowSelection().setIntersection(rejected, children, rowCount);
        Conjuncts.applyConjuncts(entryConjuncts, rows);
        int count = rows.getCount();
        if (count == 0) {
            return;
        }
        List<List<ColumnVector>> arguments = definition.states().stream()
                .map(state -> gatherColumns(state.arguments(), rows))
                .toList();
        sink.addGroups(gatherColumns(keys.getNodes(), rows), count, count, (groupIds, states) -> {
            for (int state = 0; state < arguments.size(); state++) {
                addValues(arguments.get(state), groupIds, count, states.apply(stateIndexes.get(state)));
            }
        });
    }

    private static List<ColumnVector> gatherColumns(List<Node> nodes, Selection rows) {
        return nodes.stream()
                .map(node -> Vectors.gather(node.evaluate(rows), rows.getRows(), rows.getCount()))
                .toList();
    }

    private static void addValues(List<ColumnVector> arguments, int[] groupIds, int count, NumericStates target) {
        for (int row = 0; row < count; row++) {
            double first = arguments.isEmpty() ? 0 : Numbers.getValue(arguments.getFirst(), row);
            double second = arguments.size() < 2 ? first : Numbers.getValue(arguments.getLast(), row);
            if (!Double.isNaN(first) && !Double.isNaN(second)) {
                target.addRow(groupIds[row], first, second);
            }
        }
    }
}

package org.skyshard.executor.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.executor.expression.ReferenceEvaluator;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;

/** Executes a plan over whole tables, one row at a time. */
record ReferenceExecutor(RandomChunk chunk) {
    List<List<Object>> execute(PlanNode node) {
        return switch (node.getKindCase()) {
            case SCAN -> chunk.rows.get(node.getScan().getTable());
            case STAGE_INPUT -> chunk.getStageRows(node.getStageInput().getStage());
            case FILTER ->
                execute(node.getInputs(0)).stream()
                        .filter(row ->
                                ReferenceEvaluator.isTrue(node.getFilter().getCondition(), row))
                        .toList();
            case PROJECT ->
                execute(node.getInputs(0)).stream()
                        .map(row -> Arrays.asList(node.getProject().getExpressionsList().stream()
                                .map(expression -> ReferenceEvaluator.evaluate(expression, row))
                                .toArray()))
                        .toList();
            case UNION_ALL ->
                node.getInputsList().stream()
                        .flatMap(input -> execute(input).stream())
                        .toList();
            case JOIN -> executeJoin(node);
            default -> throw new AssertionError(node.getKindCase());
        };
    }

    private List<List<Object>> executeJoin(PlanNode node) {
        Join join = node.getJoin();
        Map<Object, List<List<Object>>> rightRows = execute(node.getInputs(1)).stream()
                .collect(Collectors.groupingBy(row -> getFirstKey(row, join.getRightKeysList())));
        List<List<Object>> output = new ArrayList<>();
        for (List<Object> left : execute(node.getInputs(0))) {
            List<List<Object>> matches =
                    rightRows.getOrDefault(getFirstKey(left, join.getLeftKeysList()), List.of()).stream()
                            .filter(right -> matchKeys(join, left, right))
                            .map(right -> concatenate(left, right))
                            .filter(row -> !join.hasCondition() || ReferenceEvaluator.isTrue(join.getCondition(), row))
                            .toList();
            if (join.getType() == JoinType.INNER || join.getType() == JoinType.LEFT) {
                output.addAll(matches);
            }
            if (matches.isEmpty() && join.getType() == JoinType.LEFT) {
                output.add(
                        concatenate(left, Collections.nCopies(node.getInputs(1).getOutputTypesCount(), null)));
            } else if (join.getType() == (matches.isEmpty() ? JoinType.ANTI : JoinType.SEMI)) {
                output.add(left);
            }
        }
        return output;
    }

    private static Object getFirstKey(List<Object> row, List<Integer> keys) {
        return keys.stream().limit(1).map(row::get).toList();
    }

    private static boolean matchKeys(Join join, List<Object> left, List<Object> right) {
        return IntStream.range(0, join.getLeftKeysCount()).allMatch(key -> {
            Object first = left.get(join.getLeftKeys(key));
            Object second = right.get(join.getRightKeys(key));
            return first == null || second == null
                    ? first == second && join.getNullsEqual(key)
                    : ReferenceEvaluator.compareValues(first, second) == 0;
        });
    }

    private static List<Object> concatenate(List<Object> left, List<Object> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}

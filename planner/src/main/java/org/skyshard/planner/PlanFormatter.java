package org.skyshard.planner;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.ColumnRange;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Join;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.Limit;
import org.skyshard.plan.NeighborJoin;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Region;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Sort;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.Stages;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

/** Formats plans for EXPLAIN. A computed column is named {@code $n} where it is defined. */
public final class PlanFormatter {
    private static final String INDENT = "  ";

    private final Function<String, TableSchema> tables;
    private final List<List<String>> stageColumns = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();
    private int computedColumnCount;

    private PlanFormatter(Function<String, TableSchema> tables) {
        this.tables = tables;
    }

    /**
     * Returns a heading line, then the stage's constraints and operator tree as indented lines.
     *
     * @param tables returns the schema of a scanned table, attached tables included
     */
    public static List<String> describeStage(QueryPlan plan, int stageId, Function<String, TableSchema> tables) {
        PlanFormatter formatter = new PlanFormatter(tables);
        for (int id = 0; id <= stageId; id++) {
            formatter.formatStage(plan.getStages(id), id, id == plan.getStagesCount() - 1);
        }
        for (KeptRows rows : plan.getKeptRowsList()) {
            if (rows.getStagesList().contains(stageId)) {
                formatter.lines.add(
                        1,
                        INDENT
                                + (rows.getState() == KeptRows.State.MEASURED
                                        ? "Kept " + rows.getRowCount() + " row(s)"
                                        : "Keep up to " + rows.getByteBudget() + " bytes, then plan again"));
            }
        }
        return List.copyOf(formatter.lines);
    }

    private void formatStage(Stage stage, int stageId, boolean isLast) {
        lines.clear();
        stage.getConstraintsList().forEach(constraint -> lines.add(INDENT + "Prune " + formatConstraint(constraint)));
        List<String> names = formatNode(stage.getRoot(), INDENT);
        stageColumns.add(names);
        String units = switch (stage.getKind()) {
            case CHUNKS -> "each chunk of " + stage.getSliceTable();
            case PARTITIONS -> stage.getUnitCount() + " partitions";
            default -> "one node";
        };
        StageOutput output = stage.getOutput();
        String destination = switch (output.getKind()) {
            case HASH ->
                output.getPartitionCount() + " hash partitions by " + joinNames(output.getKeyColumnsList(), names);
            case RANGE ->
                output.getPartitionCount() + " range partitions by " + formatOrder(output.getSortKeysList(), names)
                        + ", sampled by stage " + output.getSampleStage();
            case CHUNK ->
                "chunks of " + output.getRouting().getTable() + " by " + formatRouting(output.getRouting(), names);
            case CHUNK_GROUP ->
                output.getPartitionCount() + " groups of chunks of "
                        + output.getRouting().getTable() + " by " + formatRouting(output.getRouting(), names);
            default -> isLast ? "result" : "gather";
        };
        lines.addFirst("Stage " + stageId + ": " + units + " -> " + destination);
    }

    private static String formatRouting(ChunkRouting routing, List<String> names) {
        if (routing.hasChunkColumn()) {
            return "chunk ID";
        }
        if (routing.hasKey()) {
            return "index key ("
                    + String.join(", ", Lists.transform(routing.getKey().getColumnsList(), names::get)) + ")";
        }
        ChunkRouting.Circle circle = routing.getCircle();
        return routing.hasCircle()
                ? "circle(" + names.get(circle.getRa()) + ", " + names.get(circle.getDec()) + ", " + circle.getRadius()
                        + ")"
                : "ID " + names.get(routing.getIdColumn());
    }

    private String formatConstraint(ScanConstraint constraint) {
        return constraint.getTable() + " by "
                + switch (constraint.getKindCase()) {
                    case ROUTED -> "the rows of stage " + constraint.getRouted().getStage();
                    case SAMPLE ->
                        "a sample of " + constraint.getSample().getFraction() + " in blocks of "
                                + constraint.getSample().getBlockRowCount() + " row(s)";
                    case IDS -> constraint.getIds().getValuesCount() + " ID(s)";
                    case KEYS ->
                        Stages.countKeys(constraint.getKeys())
                                + (constraint.getKeys().getColumnsCount() == 0
                                        ? " own ID(s)"
                                        : " key(s) of the index on "
                                                + formatColumns(
                                                        constraint.getTable(),
                                                        constraint.getKeys().getColumnsList()));
                    case RANGE -> {
                        ColumnRange range = constraint.getRange();
                        String name = tables.apply(constraint.getTable())
                                .columns()
                                .get(range.getColumn())
                                .name();
                        yield name + " in [" + range.getMinimum() + ", " + range.getMaximum() + "]";
                    }
                    case REGIONS, KIND_NOT_SET ->
                        ExpressionFormatter.abbreviate(
                                constraint.getRegions().getRegionsList().stream()
                                        .map(PlanFormatter::formatRegion)
                                        .toList(),
                                " or ");
                };
    }

    private String formatColumns(String table, List<Integer> columns) {
        return columns.stream()
                .map(column -> tables.apply(table).columns().get(column).name())
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private String formatScanKeys(Scan scan) {
        if (scan.hasJoinKeys()) {
            return ", prune "
                    + formatColumns(scan.getTable(), scan.getJoinKeys().getColumnsList()) + " by the rows of stage "
                    + scan.getJoinKeys().getStage();
        }
        if (scan.hasJoinCircles()) {
            return ", prune by the positions of stage " + scan.getJoinCircles().getStage();
        }
        if (scan.hasRegionConstraint() && !scan.hasKeyConstraint()) {
            return ", prune " + formatConstraint(scan.getRegionConstraint());
        }
        return scan.hasKeyConstraint() ? ", prune " + formatConstraint(scan.getKeyConstraint()) : "";
    }

    private static String formatRegion(Region region) {
        Region.Cone cone = region.getCone();
        Region.CoordinateRange range = region.getRange();
        return switch (region.getKindCase()) {
            case CONE -> "cone(" + cone.getRa() + ", " + cone.getDec() + ", " + cone.getRadius() + ")";
            case POLYGON -> "polygon of " + region.getPolygon().getCoordinatesCount() / 2 + " vertices";
            case CELLS ->
                region.getCells().getRunLengthsCount() / 2 + " range(s) of order-"
                        + region.getCells().getOrder() + " cells";
            case RANGE, KIND_NOT_SET ->
                "ra in [" + range.getMinimumRa() + ", " + range.getMaximumRa() + "], dec in [" + range.getMinimumDec()
                        + ", " + range.getMaximumDec() + "]";
        };
    }

    /** Appends the lines of the subtree, and returns the names of its output columns. */
    private List<String> formatNode(PlanNode node, String indent) {
        int lineIndex = lines.size();
        lines.add("");
        List<List<String>> inputs = node.getInputsList().stream()
                .map(input -> formatNode(input, indent + INDENT))
                .toList();
        List<String> input = inputs.stream().flatMap(List::stream).toList();
        List<String> names = new ArrayList<>();
        String text = switch (node.getKindCase()) {
            case SCAN -> {
                Scan scan = node.getScan();
                scan.getColumnsList()
                        .forEach(index -> names.add(tables.apply(scan.getTable())
                                .columns()
                                .get(index)
                                .name()));
                if (scan.getRowId()) {
                    names.add("row_id");
                }
                String source = scan.getSource() == Scan.Source.CHUNK_WITH_OVERLAP ? " with overlap" : "";
                yield "Scan " + scan.getTable() + source + " (" + String.join(", ", names) + ")" + formatScanKeys(scan);
            }
            case STAGE_INPUT -> {
                names.addAll(stageColumns.get(node.getStageInput().getStage()));
                yield "Read stage " + node.getStageInput().getStage();
            }
            case PROJECT -> {
                List<String> items = new ArrayList<>();
                for (Expression expression : node.getProject().getExpressionsList()) {
                    String value = ExpressionFormatter.format(expression, input);
                    items.add(expression.hasColumn() ? value : defineColumn(value, names));
                    if (expression.hasColumn()) {
                        names.add(value);
                    }
                }
                yield "Project " + String.join(", ", items);
            }
            case AGGREGATE -> formatAggregate(node.getAggregate(), input, names);
            case WINDOW -> formatWindow(node.getWindow(), input, names);
            case VALUES ->
                "Values, " + node.getValues().getRowsCount() + " row(s)"
                        + (node.getValues().getUnitIndex() ? " with the unit index" : "");
            case SERIES -> "Series, " + node.getSeries().getRowCount() + " row(s)";
            case EXPAND -> "Expand into " + node.getExpand().getProjectionsCount() + " grouping sets";
            default -> {
                names.addAll(input.subList(0, Math.min(input.size(), node.getOutputTypesCount())));
                yield formatPassThrough(node, input, inputs.getLast());
            }
        };
        while (names.size() < node.getOutputTypesCount()) {
            names.add("$" + ++computedColumnCount);
        }
        lines.set(lineIndex, indent + text);
        return names;
    }

    /** Formats the operators that output their input's columns. {@code input} has the columns of all inputs. */
    private static String formatPassThrough(PlanNode node, List<String> input, List<String> right) {
        return switch (node.getKindCase()) {
            case FILTER ->
                "Filter " + ExpressionFormatter.format(node.getFilter().getCondition(), input);
            case JOIN -> {
                Join join = node.getJoin();
                String method =
                        join.getParentKey() ? "ParentKey" : join.getLeftKeysCount() == 0 ? "NestedLoop" : "Hash";
                String keys = " (" + joinNames(join.getLeftKeysList(), input) + ") = ("
                        + joinNames(join.getRightKeysList(), right) + ")";
                yield method + "Join " + join.getType() + (join.getLeftKeysCount() == 0 ? "" : keys)
                        + (join.hasOverlap() ? " with interval index" : "")
                        + (join.hasNearest()
                                ? " of the nearest " + join.getNearest().getCount()
                                : "")
                        + (join.hasCondition()
                                ? " where " + ExpressionFormatter.format(join.getCondition(), input)
                                : "");
            }
            case NEIGHBOR_JOIN -> {
                NeighborJoin join = node.getNeighborJoin();
                yield "NeighborJoin " + join.getType() + " within "
                        + ExpressionFormatter.format(
                                join.hasRightRadius() ? join.getLeftRadius() : join.getRadius(), input)
                        + (join.hasRightRadius() ? " + " + right.get(join.getRightRadius()) : "") + " degrees"
                        + (join.hasCondition()
                                ? " where " + ExpressionFormatter.format(join.getCondition(), input)
                                : "");
            }
            case SORT -> {
                Sort sort = node.getSort();
                yield (sort.getPartial() ? "PartialSort " : "Sort ")
                        + formatOrder(sort.getKeysList(), input)
                        + (sort.hasLimit() ? " limit " + sort.getLimit() : "")
                        + formatOffset(sort.getOffset());
            }
            case LIMIT -> {
                Limit limit = node.getLimit();
                yield (limit.getPartial() ? "PartialLimit " : "Limit ")
                        + (limit.hasLimit() ? limit.getLimit() : "none")
                        + formatOffset(limit.getOffset());
            }
            case UNNEST ->
                "Unnest "
                        + String.join(
                                ", ",
                                node.getUnnest().getArrayColumnsList().stream()
                                        .map(input::get)
                                        .toList());
            case CELL_EXPAND ->
                "CellExpand to order " + node.getCellExpand().getOrder() + " within "
                        + ExpressionFormatter.format(node.getCellExpand().getRadius(), input) + " degrees";
            case RANK_FILTER ->
                "RankFilter" + formatKeys(node.getRankFilter().getPartitionColumnsList(), false, input) + " order "
                        + formatOrder(List.of(node.getRankFilter().getOrderKey()), input) + " limit "
                        + node.getRankFilter().getMaximumRank();
            default -> "UnionAll";
        };
    }

    private String formatAggregate(Aggregate aggregate, List<String> input, List<String> names) {
        aggregate.getKeyColumnsList().forEach(index -> names.add(input.get(index)));
        List<String> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.getCallsList()) {
            boolean merges = aggregate.getMode() == Aggregate.Mode.FINAL;
            calls.add(defineColumn(
                    merges ? call.getFunction() + "(" + input.get(names.size()) + ")" : formatCall(call, input),
                    names));
        }
        return "Aggregate " + aggregate.getMode()
                + formatKeys(aggregate.getKeyColumnsList(), aggregate.hasClusteredColumn(), input)
                + (calls.isEmpty() ? "" : ": " + String.join(", ", calls));
    }

    private String formatWindow(Window window, List<String> input, List<String> names) {
        names.addAll(input);
        List<String> calls = new ArrayList<>();
        for (WindowCall call : window.getCallsList()) {
            String text = call.hasAggregate()
                    ? formatCall(call.getAggregate(), input)
                    : call.getKind() + "(" + joinNames(call.getArgumentColumnsList(), input) + ")";
            calls.add(defineColumn(text, names));
        }
        return "Window" + formatKeys(window.getPartitionColumnsList(), window.hasClusteredColumn(), input)
                + (window.getOrderKeysCount() == 0 ? "" : " order " + formatOrder(window.getOrderKeysList(), input))
                + ": "
                + String.join(", ", calls);
    }

    private String defineColumn(String value, List<String> names) {
        names.add("$" + ++computedColumnCount);
        return names.getLast() + " = " + value;
    }

    private static String formatCall(AggregateCall call, List<String> input) {
        String arguments = call.getArgumentColumnsCount() == 0 ? "*" : joinNames(call.getArgumentColumnsList(), input);
        return call.getFunction() + "(" + (call.getDistinct() ? "DISTINCT " : "") + arguments + ")"
                + (call.hasFilterColumn() ? " FILTER " + input.get(call.getFilterColumn()) : "");
    }

    private static String formatKeys(List<Integer> keys, boolean clustered, List<String> input) {
        return keys.isEmpty() ? "" : " by " + joinNames(keys, input) + (clustered ? " (streaming)" : "");
    }

    private static String formatOrder(List<SortKey> keys, List<String> input) {
        return keys.stream()
                .map(key -> input.get(key.getColumn())
                        + (key.getDescending() ? " DESC" : "")
                        + (key.getNullsFirst() ? " NULLS FIRST" : ""))
                .collect(Collectors.joining(", "));
    }

    private static String formatOffset(long offset) {
        return offset == 0 ? "" : " offset " + offset;
    }

    private static String joinNames(List<Integer> indexes, List<String> names) {
        return indexes.stream().map(names::get).collect(Collectors.joining(", "));
    }
}

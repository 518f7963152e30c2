package org.skyshard.planner.logical;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Types;

/** Proves, or ensures, that a window orders its tied rows alike in every evaluation. */
public final class WindowTies {
    private WindowTies() {}

    /** Returns true if the window's results are a function of its input's rows. */
    static boolean hasFixedOrder(Relation.Window window) {
        return window.calls().values().stream().noneMatch(WindowFunction::dependsOnPeerOrder)
                || Stream.concat(
                                window.partition().stream(),
                                window.order().stream().map(Ordering::column))
                        .anyMatch(column -> KeyedRelation.isScanKey(window.input(), column))
                || readsStoredOrder(window);
    }

    /** Appends a row key to the order of each window on a parent ID of one table, which then needs no gather to be repeatable. */
    public static Relation breakTies(Relation original) {
        if (original instanceof Relation.Shared) {
            return original;
        }
        Relation relation = Relations.mapChangedInputs(original, WindowTies::breakTies);
        if (!(relation instanceof Relation.Window window)
                || hasFixedOrder(window)
                || !hasParentKey(window)
                || Relations.contains(window, node -> !keepsStoredOrder(node) && !(node instanceof Relation.Window))) {
            return relation;
        }
        KeyedRelation keyed = KeyedRelation.addKeys(window.input());
        Map<Column, WindowFunction> peerCalls = new LinkedHashMap<>();
        Map<Column, WindowFunction> rowCalls = new LinkedHashMap<>();
        window.calls().forEach((column, call) -> (call.ignoresPeerGroups() ? rowCalls : peerCalls).put(column, call));
        Relation result = keyed.relation();
        if (!peerCalls.isEmpty()) {
            result = new Relation.Window(result, window.partition(), window.order(), peerCalls);
        }
        List<Ordering> order = Relations.concatenate(
                window.order(),
                keyed.keys().stream().map(Ordering::createAscending).toList());
        return rowCalls.isEmpty()
                ? relation
                : Relations.select(
                        new Relation.Window(result, window.partition(), order, rowCalls), window.getColumns());
    }

    /**
     * Returns true if each partition comes from one slice of one table, whose stored order then breaks all ties. A lower
     * window can reorder the rows, and so can the join that decorrelates the input.
     */
    private static boolean readsStoredOrder(Relation.Window window) {
        return !Relations.contains(window.input(), node -> !keepsStoredOrder(node))
                && Relations.getFreeColumns(window).isEmpty()
                && hasParentKey(window);
    }

    private static boolean keepsStoredOrder(Relation relation) {
        return relation instanceof Relation.Scan
                || relation instanceof Relation.Filter
                || relation instanceof Relation.Project;
    }

    /** An ID that is converted to DOUBLE is no such key: its window follows an exchange. */
    private static boolean hasParentKey(Relation.Window window) {
        return window.partition().stream().anyMatch(column -> {
            ColumnOrigin origin = ColumnOrigin.find(window.input(), column);
            return origin != null
                    && origin.isParentId()
                    && !Types.isFloatingPoint(column.type())
                    && ChunkLocality.determinesChunk(window.input(), column, origin.getTable());
        });
    }
}

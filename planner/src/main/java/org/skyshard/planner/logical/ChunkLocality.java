package org.skyshard.planner.logical;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/** Predicts, for the rewrites that precede stage planning, which operators will run in a chunk stage. */
public final class ChunkLocality {
    private ChunkLocality() {}

    public static boolean isChunked(TableSchema table) {
        return table.kind() == TableKind.PARTITIONED || table.kind() == TableKind.CHILD;
    }

    public static boolean scansChunks(Relation relation) {
        return Relations.contains(
                relation,
                node -> (node instanceof Relation.Scan scan && isChunked(scan.table()))
                        || (node instanceof Relation.Reference reference && reference.scansChunks()));
    }

    /** Returns the value's origin if it is a chunked table and no operator in between needs an exchange; else null. */
    public static @Nullable ColumnOrigin findLocalOrigin(Relation relation, Scalar value) {
        ColumnOrigin origin = ColumnOrigin.find(relation, value);
        return origin != null && origin.isChunked() && isLocalPath(relation, origin.scan()) ? origin : null;
    }

    public static boolean isLocalParentId(Relation relation, Scalar value) {
        ColumnOrigin origin = findLocalOrigin(relation, value);
        return origin != null && origin.isParentId();
    }

    /** Returns true if {@code parentId}, which comes from {@code table}, is neither NULL nor a sentinel in any row of the relation. */
    public static boolean determinesChunk(Relation relation, Column parentId, TableSchema table) {
        return Nullability.isNeverNull(relation, parentId) && SentinelIds.excludesAll(relation, parentId, table);
    }

    /** Returns true if the join equates the parent IDs of two chunk-local inputs. */
    public static boolean isParentKeyJoin(Relation.Join join, JoinCondition condition) {
        return condition.keys().stream().anyMatch(key -> {
            ColumnOrigin left = findLocalOrigin(join.left(), key.left());
            ColumnOrigin right = findLocalOrigin(join.right(), key.right());
            return left != null
                    && right != null
                    && left.isParentId()
                    && right.isParentId()
                    && left.getTable().getSliceTable().equals(right.getTable().getSliceTable())
                    && !SentinelIds.canMatch(join, key, left.getTable(), right.getTable());
        });
    }

    /** Returns true if the join pairs the positions of two partitioned tables within the overlap margin. */
    public static boolean isOverlapJoin(Relation.Join join, JoinCondition condition, ChunkMaps chunkMaps) {
        DistanceCondition distance = condition.distance();
        if (distance == null) {
            return false;
        }
        ColumnOrigin left = findLocalOrigin(join.left(), distance.first().ra());
        ColumnOrigin right = findLocalOrigin(join.right(), distance.second().ra());
        return left != null
                && right != null
                && isPartitioned(left)
                && isPartitioned(right)
                && chunkMaps.hasOverlap(left.getTable(), right.getTable(), condition.getMaximumRadius(join));
    }

    private static boolean isPartitioned(ColumnOrigin origin) {
        return origin.getTable().kind() == TableKind.PARTITIONED;
    }

    private static boolean isLocalPath(Relation relation, Relation.Scan scan) {
        return switch (relation) {
            case Relation.Leaf _ -> relation == scan;
            case Relation.Sort _, Relation.Shared _, Relation.Let _, Relation.Union _ -> false;
            case Relation.Aggregate(var input, var keys, var _) -> hasParentId(input, keys) && isLocalPath(input, scan);
            case Relation.Window window ->
                hasParentId(window.input(), window.partition()) && isLocalPath(window.input(), scan);
            default -> relation.getInputs().stream().anyMatch(input -> isLocalPath(input, scan));
        };
    }

    private static boolean hasParentId(Relation input, List<Column> keys) {
        return keys.stream()
                .map(key -> ColumnOrigin.find(input, key))
                .anyMatch(origin -> origin != null && origin.isParentId());
    }
}

package org.skyshard.storage.scan;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The part of one chunk that a scan still needs. Do not modify its bitmaps.
 *
 * @param parentRows null for all; the parent row count stands for the orphans
 * @param childPages for some child tables, the only pages whose rows the scan sees, numbered as in {@link TablePages}
 */
public record SelectedRows(@Nullable RoaringBitmap parentRows, Map<String, BitSet> childPages) {
    public static final SelectedRows ALL = new SelectedRows(null, Map.of());
    public static final SelectedRows NONE = new SelectedRows(new RoaringBitmap(), Map.of());

    public boolean isEmpty() {
        return parentRows != null && parentRows.isEmpty();
    }

    public SelectedRows intersectRows(SelectedRows other) {
        Map<String, BitSet> pages = new HashMap<>(childPages);
        other.childPages.forEach((table, otherPages) -> pages.merge(table, otherPages, (first, second) -> {
            BitSet common = (BitSet) first.clone();
            common.and(second);
            return common;
        }));
        return new SelectedRows(
                parentRows == null
                        ? other.parentRows
                        : other.parentRows == null ? parentRows : RoaringBitmap.and(parentRows, other.parentRows),
                pages);
    }

    /** Returns all parents with the same pages of {@code childTable}, whose filter has selected these rows. */
    public SelectedRows includeAllParents(String childTable) {
        return new SelectedRows(null, isEmpty() ? Map.of(childTable, new BitSet()) : childPages);
    }

    /** Returns the same parents with all their child rows. */
    public SelectedRows includeAllChildren() {
        return new SelectedRows(parentRows, Map.of());
    }
}

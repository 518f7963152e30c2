package org.skyshard.common.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/**
 * The indexes of the hidden DOUBLE columns that a load appends for a geometry column: an ICRS circle around each value. Its center
 * is the row's position if the row has one. Their names have a prefix that is reserved in releases.
 */
public record BoundsColumns(int geometry, int ra, int dec, int radius) {
    private static final String PREFIX = "_skyshard_bounds_";

    /** Returns the hidden columns for the geometry column at {@code geometryIndex}. */
    public static List<ColumnSchema> createColumns(int geometryIndex) {
        return Stream.of("_ra", "_dec", "_radius")
                .map(suffix -> new ColumnSchema(PREFIX + geometryIndex + suffix, DataType.DOUBLE))
                .toList();
    }

    public static boolean isHidden(ColumnSchema column) {
        return column.name().startsWith(PREFIX);
    }

    /** Returns the bounds of each geometry column of a release's table, in column order. Other tables have none. */
    public static List<BoundsColumns> findAll(TableSchema table) {
        List<ColumnSchema> columns = table.columns();
        int visibleCount = countVisibleColumns(table);
        List<BoundsColumns> bounds = new ArrayList<>();
        for (int index = 0, ra = visibleCount; index < visibleCount && ra < columns.size(); index++) {
            if (columns.get(index).geometryType() != null) {
                bounds.add(new BoundsColumns(index, ra, ra + 1, ra + 2));
                ra += 3;
            }
        }
        return bounds;
    }

    /** A replicated table is stored in the HEALPix order of the centers of its first geometry. Returns null for any other table. */
    public static @Nullable BoundsColumns findSortingBounds(TableSchema table) {
        return table.kind() == TableKind.REPLICATED
                ? findAll(table).stream().findFirst().orElse(null)
                : null;
    }

    public static List<ColumnSchema> getVisibleColumns(TableSchema table) {
        return table.columns().subList(0, countVisibleColumns(table));
    }

    /** The hidden columns follow all others. */
    public static int countVisibleColumns(TableSchema table) {
        int count = table.columns().size();
        while (table.kind() != TableKind.ATTACHED
                && table.kind() != TableKind.RESULT
                && count > 0
                && isHidden(table.columns().get(count - 1))) {
            count--;
        }
        return count;
    }
}

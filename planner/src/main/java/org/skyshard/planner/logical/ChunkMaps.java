package org.skyshard.planner.logical;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/** The release or external catalog in whose chunks each table of one query is stored. */
public final class ChunkMaps {
    private final Map<String, ReleaseSchema> releasesByTable = new HashMap<>();

    public void addTable(TableSchema table, ReleaseSchema release) {
        releasesByTable.put(table.name(), release);
    }

    /** Returns true if the tables have the same chunks, whose overlap margin is at least {@code degrees}. Without a margin, even equal positions can be in different chunks, as at a pole. */
    public boolean hasOverlap(TableSchema first, TableSchema second, double degrees) {
        return hasSameChunks(first, second)
                && getRelease(first).overlapDegrees() > 0
                && degrees <= getRelease(first).overlapDegrees();
    }

    /** Returns true if the relation scans a stored result, or chunks other than those of {@code table}. */
    public boolean scansOtherStorage(Relation relation, TableSchema table) {
        return Relations.contains(
                relation,
                node -> node instanceof Relation.Scan scan
                        && (scan.table().kind() == TableKind.RESULT
                                || (ChunkLocality.isChunked(scan.table()) && !hasSameChunks(scan.table(), table))));
    }

    private boolean hasSameChunks(TableSchema first, TableSchema second) {
        return getRelease(first).name().equals(getRelease(second).name());
    }

    private ReleaseSchema getRelease(TableSchema table) {
        return Objects.requireNonNull(releasesByTable.get(table.name()), table.name());
    }
}

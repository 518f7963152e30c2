package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.proto.TableEntry;

/** Combines the tables that a derived load has written with those that it keeps from its base. */
public final class DerivedManifests {
    private DerivedManifests() {}

    /** Returns the base's tables, in their order, with the names that they have in the derived release or catalog {@code name}. */
    public static List<TableEntry> renameTables(ReleaseManifest base, String name) {
        ReleaseSchema schema = base.getSchema();
        UnaryOperator<String> renamer = table ->
                schema.external() && schema.containsTable(table) ? name + "." + schema.getSimpleName(table) : table;
        return base.getEntry().getTablesList().stream()
                .map(table -> table.toBuilder()
                        .setName(renamer.apply(table.getName()))
                        .setParent(renamer.apply(table.getParent()))
                        .build())
                .toList();
    }

    /**
     * Returns {@code written} with the tables of {@code base} that it lacks, other than {@code droppedTables}. The tables keep the base's order, and new ones follow.
     * If a partitioned or child table is kept, both manifests must have the same chunks.
     */
    public static ReleaseManifest addBaseTables(
            ReleaseManifest written, ReleaseManifest base, Set<String> droppedTables) {
        List<TableEntry> baseTables = renameTables(base, written.getName());
        List<TableEntry> writtenTables = written.getEntry().getTablesList();
        Predicate<TableEntry> isKept = table ->
                !droppedTables.contains(table.getName()) && !written.getSchema().containsTable(table.getName());
        boolean sharesChunks = baseTables.stream().filter(isKept).anyMatch(table -> !table.hasReplicatedFile());
        checkArgument(
                !sharesChunks || Arrays.equals(base.listChunkStarts(), written.listChunkStarts()),
                "release %s has other chunks than its base %s",
                written.getName(),
                base.getName());
        Map<String, TableEntry> tables = new LinkedHashMap<>();
        Iterables.concat(baseTables, writtenTables).forEach(table -> tables.put(table.getName(), table));
        tables.keySet().removeAll(droppedTables);
        List<String> names = List.copyOf(tables.keySet());
        ManifestEntry.Builder manifest = written.getEntry().toBuilder()
                .clearTables()
                .addAllTables(tables.values())
                .clearChunks();
        for (int chunkId = 0; chunkId < written.getChunkCount(); chunkId++) {
            ChunkEntry.Builder chunk = written.getChunk(chunkId).toBuilder();
            Map<Integer, ChunkTableEntry> parts = new TreeMap<>();
            chunk.getTablesList()
                    .forEach(part -> parts.put(
                            names.indexOf(writtenTables.get(part.getTable()).getName()), part));
            if (sharesChunks) {
                base.getChunk(chunkId).getTablesList().stream()
                        .filter(part -> isKept.test(baseTables.get(part.getTable())))
                        .forEach(part -> parts.put(
                                names.indexOf(baseTables.get(part.getTable()).getName()), part));
            }
            chunk.clearTables();
            parts.forEach((table, part) -> chunk.addTables(part.toBuilder().setTable(table)));
            manifest.addChunks(chunk.build().toByteString());
        }
        return ReleaseManifest.parse(manifest.build().toByteArray());
    }

    /** Returns the name in {@code base} of a table of the derived release or catalog {@code name}. */
    public static String getBaseTableName(ReleaseManifest base, String name, String table) {
        return base.getSchema().external() ? base.getName() + table.substring(name.length()) : table;
    }
}

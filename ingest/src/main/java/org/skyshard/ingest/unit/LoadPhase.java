package org.skyshard.ingest.unit;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.shuffle.ShuffleReader;
import org.skyshard.storage.TableEntries;

/** A phase's context on one worker, shared by its units. Thread-safe. */
public final class LoadPhase {
    private final PhaseContext context;
    private final List<TableSchema> tables;
    private final ChunkMap chunks;
    private final ShuffleReader input;
    private final Supplier<CatalogGenerator> generator;

    public LoadPhase(PhaseContext context, ShuffleReader input) {
        this.context = context;
        this.input = input;
        tables = context.getTablesList().stream()
                .map(table -> TableEntries.toSchema(table.getSchema()))
                .toList();
        chunks = new ChunkMap(
                context.getChunkStartsList().stream().mapToLong(Long::longValue).toArray());
        generator = Suppliers.memoize(() -> new CatalogGenerator(context.getGenerator()));
    }

    public PhaseContext getContext() {
        return context;
    }

    List<TableSchema> getTables() {
        return tables;
    }

    TableSchema getTable(int table) {
        return tables.get(table);
    }

    /** Returns the indexes of a partitioned table's children. */
    int[] findChildren(int parent) {
        return IntStream.range(0, tables.size())
                .filter(table ->
                        tables.get(table).parent().equals(tables.get(parent).name()))
                .toArray();
    }

    /** Returns the number under which a partitioned table's overlap rows are shuffled. */
    int getOverlapTable(int table) {
        return tables.size() + table;
    }

    ChunkMap getChunks() {
        return chunks;
    }

    ShuffleReader getInput() {
        return input;
    }

    CatalogGenerator getGenerator() {
        return generator.get();
    }
}

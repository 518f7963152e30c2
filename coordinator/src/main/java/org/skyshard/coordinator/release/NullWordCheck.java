package org.skyshard.coordinator.release;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.manifest.InheritedTextColumns;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.proto.BaseColumns;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.shuffle.Peers;

/**
 * Refuses {@link InheritedTextColumns} that have only NULL words in the base. A manifest has no statistics of text values, so workers read them.
 *
 * @param context that of INSPECT
 * @param fileUnits the finished units of INSPECT. They are listed again, because workers discard the units that a phase omits.
 */
record NullWordCheck(BaseRelease base, PhaseRunner runner, PhaseContext context, List<UnitRequest> fileUnits) {
    /** {@code layouts} has one element for each of the table's files. */
    void checkTable(int tableIndex, LoadManifest.Table table, List<FileLayout> layouts) {
        if (table.mode() == LoadManifest.Mode.NEW) {
            return;
        }
        TableSchema schema = base.getManifest()
                .getSchema()
                .getTable(base.getBaseName(table.name().text()));
        Map<Integer, TableFile> filesByColumn = InheritedTextColumns.findColumns(table, layouts, schema);
        if (filesByColumn.isEmpty()) {
            return;
        }
        BaseColumns columns = BaseColumns.newBuilder()
                .setTable(schema.name())
                .addAllColumns(filesByColumn.keySet())
                .build();
        List<UnitRequest> units = new ArrayList<>(fileUnits);
        createUnits(tableIndex, schema.kind(), runner.getWorkers())
                .forEach(unit ->
                        units.add(unit.toBuilder().setBaseColumns(columns).build()));
        runner.runPhase(Phase.INSPECT, context, units, (unit, result) -> {
            if (unit >= fileUnits.size()) {
                filesByColumn.keySet().retainAll(result.getNullWordColumnsList());
            }
        });
        filesByColumn.forEach((column, file) -> {
            throw InheritedTextColumns.createError(
                    file, schema.columns().get(column).name());
        });
    }

    private List<UnitRequest> createUnits(int tableIndex, TableKind kind, List<NodeInfo> workers) {
        if (kind == TableKind.REPLICATED) {
            return List.of(UnitRequest.newBuilder()
                    .setTable(tableIndex)
                    .addAllReplicas(Lists.transform(workers, Peers::toPeer))
                    .build());
        }
        int chunkCount = base.getManifest().getChunkCount();
        return LoadPlacement.groupStoredChunks(
                base.getPlacement(), IntStream.range(0, chunkCount), chunkCount, tableIndex, workers);
    }
}

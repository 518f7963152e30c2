package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowRoutes;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.plan.SortKey;
import org.skyshard.storage.ChunkWriter;
import org.skyshard.storage.ReleaseFiles;

/** The units that write release files. The files are written under the unit's temporary directory. */
final class ReleaseFileWriter {
    private final LoadPhase phase;
    private final UnitRequest request;
    private final UnitResources resources;
    private final String directory;
    private final boolean isGenerated;

    ReleaseFileWriter(LoadPhase phase, UnitRequest request, UnitResources resources) {
        this.phase = phase;
        this.request = request;
        this.resources = resources;
        directory = phase.getContext().getKey().getDirectory();
        isGenerated = phase.getContext().hasGenerator();
    }

    UnitResult writeChunk(UnitFileWriter output) {
        ChunkMap chunks = phase.getChunks();
        int chunk = request.getUnit();
        ChunkWriter writer = new ChunkWriter(
                resources.getDirectory(),
                directory,
                phase.getTables(),
                chunk,
                chunks.getOrder(chunk),
                chunks.getCell(chunk));
        if (isGenerated) {
            CatalogGenerator.ChunkRows rows = phase.getGenerator()
                    .generateChunk(chunks, chunk, phase.getContext().getOverlapDegrees());
            writer.writeTable(HollisSchema.OBJECT.name(), rows.objects());
            writer.writeOverlap(HollisSchema.OBJECT.name(), rows.overlap());
            writer.writeChildren(HollisSchema.DETECTION.name(), rows.detectionOffsets(), rows.detections());
        } else {
            for (int table = 0; table < phase.getTables().size(); table++) {
                if (phase.getTable(table).kind() == TableKind.PARTITIONED) {
                    new ChunkAssembler(phase, chunk, table, writer, resources).writeTables(output);
                }
            }
        }
        return UnitResult.newBuilder().setChunk(writer.finish()).build();
    }

    UnitResult writeIndexShard() {
        int shard = request.getPartition();
        LongArrayList keys = new LongArrayList();
        IntArrayList chunks = new IntArrayList();
        IntArrayList rows = new IntArrayList();
        CatalogGenerator.IndexSink sink = (key, chunk, row) -> {
            keys.add(key);
            chunks.add(chunk);
            rows.add(row);
        };
        UnitResult.Builder result = UnitResult.newBuilder();
        if (isGenerated) {
            int shardCount = phase.getContext().getTables(request.getTable()).getIndexShardCount();
            phase.getGenerator()
                    .generateIndexShard(phase.getChunks(), shard, shardCount, sink)
                    .forEach((sql, total) -> result.putTotals(sql, total.toString()));
        } else {
            readIndexEntries(sink);
        }
        return result.setFile(ReleaseFiles.writeIndexShard(
                        resources.getDirectory(),
                        directory,
                        phase.getTable(request.getTable()).name(),
                        shard,
                        keys.elements(),
                        chunks.elements(),
                        rows.elements(),
                        keys.size()))
                .build();
    }

    UnitResult writeReplicatedTable() {
        TableSchema table = phase.getTable(request.getTable());
        // Readers push rows and the writer pulls them, so the rows pass through a spill file.
        try (SpillFile spill = new SpillFile(resources)) {
            for (InputSplit split : request.getSplitsList()) {
                SegmentReader.readSegments(phase, split, table, resources, (_, rows) -> spill.append(rows));
            }
            try (BatchSource rows = isGenerated ? phase.getGenerator().generateVisits() : spill.openReader()) {
                return UnitResult.newBuilder()
                        .setFile(ReleaseFiles.writeReplicatedTable(resources.getDirectory(), directory, table, rows))
                        .build();
            }
        }
    }

    private void readIndexEntries(CatalogGenerator.IndexSink sink) {
        List<SortKey> sortKeys = IntStream.range(0, 3)
                .mapToObj(column -> SortKey.newBuilder().setColumn(column).build())
                .toList();
        try (ExternalSorter sorter =
                new ExternalSorter(List.of(DataType.BIGINT, DataType.INTEGER, DataType.INTEGER), sortKeys, resources)) {
            phase.getInput()
                    .readPartition(
                            RowRoutes.getPartition(request.getTable(), request.getPartition()),
                            (_, entries) -> sorter.add(new PlainRowBatch(entries)));
            BatchSource sorted = sorter.finish();
            for (Batch entries; (entries = sorted.readBatch()) != null; ) {
                long[] keys = ((LongColumn) entries.getColumn(0)).values();
                int[] chunks = ((IntColumn) entries.getColumn(1)).values();
                int[] rows = ((IntColumn) entries.getColumn(2)).values();
                for (int entry = 0; entry < entries.rowCount(); entry++) {
                    sink.addEntry(keys[entry], chunks[entry], rows[entry]);
                }
            }
        }
    }
}

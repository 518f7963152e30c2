package org.skyshard.testing.scale;

import java.util.stream.IntStream;
import org.skyshard.cluster.placement.PlacementPlanner;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableEntries;

/** Publishes a release whose manifest and placement are real, and whose files do not exist. 200,000 chunks are a ten-year survey of 9 PB. */
final class SyntheticRelease {
    static final String NAME = "dr1";
    private static final String DIRECTORY = "releases/dr1";
    private static final int OBJECTS_PER_CHUNK = 235_000;
    private static final int DETECTIONS_PER_CHUNK = 300_000_000;
    private static final int CHUNKS_PER_INDEX_SHARD = 2;
    private static final int OBJECT_BYTES = 4000;
    private static final int DETECTION_BYTES = 147;
    private static final int INDEX_ENTRY_BYTES = 14;
    private static final int BYTES_PER_VALUE = 4;

    private SyntheticRelease() {}

    /** The chunks cover the sky, so their number is {@code minimumChunkCount} rounded up to a multiple of 3. */
    static ReleaseManifest publishRelease(ReleaseCatalog catalog, int minimumChunkCount) {
        ReleaseManifest manifest = createManifest(minimumChunkCount);
        long[] unitBytes = IntStream.range(0, manifest.getUnitCount())
                .mapToLong(manifest::getUnitBytes)
                .toArray();
        catalog.beginLoad(NAME, new LoadRecord(DIRECTORY, new byte[0]));
        catalog.stageRelease(
                manifest,
                PlacementPlanner.createPlacement(unitBytes, catalog.getPlacementWorkers(), 3),
                catalog::getPlacementWorkers);
        catalog.publishRelease(NAME);
        return manifest;
    }

    private static ReleaseManifest createManifest(int minimumChunkCount) {
        ManifestEntry.Builder manifest = ManifestEntry.newBuilder()
                .setFormatVersion(ReleaseManifest.FORMAT_VERSION)
                .setName(NAME)
                .setDirectory(DIRECTORY)
                .setOverlapDegrees(HollisSchema.OVERLAP_DEGREES)
                .setReplicationFactor(3);
        int order = 0;
        while (Healpix.getCellCount(order + 1) <= minimumChunkCount) {
            order++;
        }
        long splitCellCount = Math.ceilDiv(minimumChunkCount - Healpix.getCellCount(order), 3);
        for (long cell = 0; cell < 4 * splitCellCount; cell++) {
            addChunk(manifest, order + 1, cell);
        }
        for (long cell = Math.max(0, splitCellCount); cell < Healpix.getCellCount(order); cell++) {
            addChunk(manifest, order, cell);
        }
        long chunkCount = manifest.getChunksCount();
        TableEntry.Builder objects = createTable(HollisSchema.OBJECT, chunkCount * OBJECTS_PER_CHUNK);
        TableEntry.Builder detections = createTable(HollisSchema.DETECTION, chunkCount * DETECTIONS_PER_CHUNK)
                .setOwnIdColumn(0);
        for (int shard = 0; shard <= chunkCount / CHUNKS_PER_INDEX_SHARD; shard++) {
            objects.addIndexShards(
                    createFile("index/object/" + shard, CHUNKS_PER_INDEX_SHARD * OBJECTS_PER_CHUNK, INDEX_ENTRY_BYTES));
            detections.addIndexShards(createFile(
                    "index/detection/" + shard, CHUNKS_PER_INDEX_SHARD * DETECTIONS_PER_CHUNK, INDEX_ENTRY_BYTES));
        }
        manifest.addTables(objects).addTables(detections);
        return ReleaseManifest.parse(manifest.build().toByteArray());
    }

    private static TableEntry.Builder createTable(TableSchema schema, long rowCount) {
        TableEntry.Builder table = TableEntries.toEntry(schema).toBuilder().setRowCount(rowCount);
        table.getColumnsBuilderList()
                .forEach(column -> column.getSummaryBuilder()
                        .setMinimum(Double.NEGATIVE_INFINITY)
                        .setMaximum(Double.POSITIVE_INFINITY)
                        .setByteCount(rowCount * BYTES_PER_VALUE));
        return table;
    }

    private static void addChunk(ManifestEntry.Builder manifest, int order, long cell) {
        int id = manifest.getChunksCount();
        manifest.addChunks(ChunkEntry.newBuilder()
                .setId(id)
                .setOrder(order)
                .setCell(cell)
                .addTables(ChunkTableEntry.newBuilder()
                        .setRows(createFile("object/" + id + ".rows", OBJECTS_PER_CHUNK, OBJECT_BYTES))
                        .setOverlap(createFile("object/" + id + ".overlap", OBJECTS_PER_CHUNK / 7, OBJECT_BYTES)))
                .addTables(ChunkTableEntry.newBuilder()
                        .setTable(1)
                        .setDisplacement(0.001)
                        .setOrphanRadius(-1)
                        .setRows(createFile("detection/" + id + ".rows", DETECTIONS_PER_CHUNK, DETECTION_BYTES)))
                .build()
                .toByteString());
    }

    private static FileEntry createFile(String stem, int rowCount, int rowBytes) {
        long size = (long) rowCount * rowBytes;
        return FileEntry.newBuilder()
                .setName(stem + ".parquet")
                .setSize(size)
                .setRowCount(rowCount)
                .setChecksum(stem.hashCode())
                .setDirectoryChecksum(~stem.hashCode())
                .setDirectoryOffset(size - 100_000)
                .setDirectoryLength(100_000)
                .build();
    }
}

package org.skyshard.cluster.release;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.PlacementPlanner;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.ReleaseManifest;

/** Stages releases of small files on an {@link InProcessCluster} that has coordinator-0 and worker-1. */
public final class TestReleases {
    private TestReleases() {}

    static FileEntry writeFile(FileStore store, String directory, String name, int fileBytes) {
        byte[] data = new byte[fileBytes];
        new Random((directory + name).hashCode()).nextBytes(data);
        FileInfo file = store.writeFile(directory + "/" + name, data);
        return FileEntry.newBuilder()
                .setName(name)
                .setSize(file.sizeBytes())
                .setChecksum(file.checksum())
                .build();
    }

    /** Writes each file on one worker only, and stages the release. */
    public static ReleaseManifest loadRelease(
            InProcessCluster cluster, String name, int unitCount, int replicationFactor, int fileBytes) {
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        Placement placement =
                PlacementPlanner.createPlacement(new long[unitCount], catalog.getPlacementWorkers(), replicationFactor);
        ReleaseManifest manifest = writeRelease(cluster, name, placement, fileBytes, "");
        catalog.stageRelease(manifest, placement, catalog::getPlacementWorkers);
        return manifest;
    }

    /** Begins a load, and writes each file on one worker only. {@code parentHash} is empty except for a value-added catalog. */
    static ReleaseManifest writeRelease(
            InProcessCluster cluster, String name, Placement placement, int fileBytes, String parentHash) {
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        String directory = catalog.beginLoad(name, new LoadRecord("releases/" + UUID.randomUUID(), new byte[0]))
                .directory();

        FileStore tableStore = cluster.getNode("worker-1").getFileStore();
        ManifestEntry.Builder entry = ManifestEntry.newBuilder()
                .setFormatVersion(ReleaseManifest.FORMAT_VERSION)
                .setName(name)
                .setDirectory(directory)
                .addTables(TableEntry.newBuilder()
                        .setName("visit")
                        .setKind("REPLICATED")
                        .setReplicatedFile(writeFile(tableStore, directory, "visit", 2)));
        if (!parentHash.isEmpty()) {
            entry.setFormatVersion(2)
                    .setExternal(true)
                    .getParentBuilder()
                    .setName("dr1")
                    .setManifestHash(parentHash)
                    .setUnitCount(placement.getUnitCount());
        }
        for (int unit = 0; unit < placement.getUnitCount(); unit++) {
            FileStore store =
                    cluster.getNode(placement.getReplicas(unit).getFirst()).getFileStore();
            entry.addChunks(ChunkEntry.newBuilder()
                    .setId(unit)
                    .setOrder(8)
                    .setCell(unit)
                    .addTables(ChunkTableEntry.newBuilder()
                            .setRows(writeFile(store, directory, "chunk-" + (100 + unit), fileBytes)))
                    .build()
                    .toByteString());
        }
        writeFile(tableStore, directory, "temporary", 1);
        return ReleaseManifest.parse(entry.build().toByteArray());
    }

    /** Begins the load of a release that adds one file to each unit of {@code base}. */
    static ReleaseManifest writeAppendedRelease(
            InProcessCluster cluster, String name, ReleaseManifest base, Placement placement) {
        ReleaseManifest replaced = writeDerivedRelease(cluster, name, base, placement, _ -> true);
        ManifestEntry.Builder entry = replaced.getEntry().toBuilder().clearChunks();
        for (int unit = 0; unit < base.getChunkCount(); unit++) {
            entry.addChunks(base.getChunk(unit).toBuilder()
                    .addTables(replaced.getChunk(unit).getTables(0))
                    .build()
                    .toByteString());
        }
        return ReleaseManifest.parse(entry.build().toByteArray());
    }

    /** Begins the load of a release that keeps the files of {@code base}, except in the units that {@code isReplaced} accepts. */
    static ReleaseManifest writeDerivedRelease(
            InProcessCluster cluster, String name, ReleaseManifest base, Placement placement, IntPredicate isReplaced) {
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        String directory = catalog.beginLoad(
                        name, new LoadRecord("releases/" + UUID.randomUUID(), new byte[0], base.getHash()))
                .directory();
        List<String> liveIds = Lists.transform(catalog.getPlacementWorkers(), NodeInfo::id);
        ManifestEntry.Builder entry = base.getEntry().toBuilder()
                .setFormatVersion(3)
                .setName(name)
                .setDirectory(directory)
                .clearChunks();
        entry.getBaseBuilder()
                .setName(base.getName())
                .setManifestHash(base.getHash())
                .setLineage(base.getLineage())
                .setSharesUnits(true);
        for (int unit = 0; unit < base.getChunkCount(); unit++) {
            ChunkEntry.Builder chunk = base.getChunk(unit).toBuilder();
            if (isReplaced.test(unit)) {
                String writerId = placement.getReplicas(unit).stream()
                        .filter(liveIds::contains)
                        .findFirst()
                        .orElseThrow();
                chunk.getTablesBuilder(0)
                        .setRows(writeFile(
                                        cluster.getNode(writerId).getFileStore(),
                                        directory,
                                        "chunk-" + (100 + unit),
                                        (int) base.getUnitBytes(unit))
                                .toBuilder()
                                .setDirectory(directory));
            }
            entry.addChunks(chunk.build().toByteString());
        }
        return ReleaseManifest.parse(entry.build().toByteArray());
    }
}

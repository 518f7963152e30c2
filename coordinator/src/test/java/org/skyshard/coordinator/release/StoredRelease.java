package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.storage.ChunkStore;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.StoredFile;
import org.skyshard.storage.release.TableIndex;

/** Reads a release from the workers' disks, and checks the invariants of its layout. */
record StoredRelease(ReleaseManifest manifest, Placement placement, Function<String, Path> fileRoots) {
    /** Returns a table's rows in stored order. */
    List<List<Object>> readRows(String table) {
        TableSchema schema = manifest.getSchema().getTable(table);
        if (schema.kind() == TableKind.REPLICATED) {
            return readFile(
                    placement.getWorkerIds().getLast(),
                    manifest.getTableEntry(table).getReplicatedFile());
        }
        return IntStream.range(0, manifest.getChunkCount())
                .mapToObj(chunk -> readRows(table, chunk))
                .flatMap(List::stream)
                .toList();
    }

    List<List<Object>> readRows(String table, int chunk) {
        return readFile(
                placement.getReplicas(chunk).getLast(),
                manifest.getChunkTable(manifest.getChunk(chunk), table).getRows());
    }

    List<List<Object>> readOverlap(String table, int chunk) {
        return readFile(
                placement.getReplicas(chunk).getLast(),
                manifest.getChunkTable(manifest.getChunk(chunk), table).getOverlap());
    }

    List<RowLocation> findId(String table, Object id) {
        long key = id instanceof String text ? IdKeys.getKey(text) : IdKeys.getKey(((Number) id).longValue());
        Path root = fileRoots.apply(placement
                .getReplicas(manifest.getIndexUnit(new TableIndex(table, 0), key))
                .getLast());
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS)) {
            return store.findRows(manifest, table, new long[] {key});
        }
    }

    void assertReplicasIntact() throws IOException {
        for (int unit = 0; unit < manifest.getUnitCount(); unit++) {
            for (StoredFile file : manifest.getUnitFiles(unit)) {
                for (String worker : placement.getReplicas(unit)) {
                    assertThat(Hashing.crc32c()
                                    .hashBytes(Files.readAllBytes(
                                            fileRoots.apply(worker).resolve(file.name())))
                                    .asInt())
                            .isEqualTo(file.checksum());
                }
            }
        }
    }

    /** Returns what must be equal in any two loads of the same input. */
    List<Integer> getChecksums() {
        return IntStream.range(0, manifest.getUnitCount())
                .boxed()
                .flatMap(unit -> manifest.getUnitFiles(unit).stream())
                .map(StoredFile::checksum)
                .toList();
    }

    private List<List<Object>> readFile(String worker, FileEntry file) {
        if (file.getRowCount() == 0) {
            return List.of();
        }
        Path path = fileRoots.apply(worker).resolve(manifest.toStoredFile(file).name());
        return TableFiles.readTable(path, file.getName(), Long.MAX_VALUE).batches().stream()
                .flatMap(batch -> Batches.toRows(batch).stream())
                .toList();
    }
}

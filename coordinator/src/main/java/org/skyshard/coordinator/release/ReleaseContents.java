package org.skyshard.coordinator.release;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.ingest.manifest.ManifestFormatter;
import org.skyshard.ingest.partition.MergePolicy;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** The tables, chunks and files of a pinned release. */
public final class ReleaseContents implements AutoCloseable {
    /** {@code bytes} is the size of one replica, without overlap and index files. */
    public record Table(String name, TableKind kind, long rows, long bytes) {}

    public record Summary(String name, String manifestHash, int chunkCount, int replicaCount, List<Table> tables) {}

    /** A nested HEALPix cell; {@code ra} and {@code dec} are its center, and {@code rows} is by table. */
    public record Chunk(
            int id,
            int order,
            long cell,
            double ra,
            double dec,
            Map<String, Integer> rows,
            long bytes,
            List<String> replicas,
            List<String> liveReplicas) {}

    /** A Parquet file of a table's rows. {@code checksum} is its CRC32C; a replicated table has only chunk 0. Each further file of a chunk adds the chunk count to {@code chunk}. */
    public record ExportFile(String table, int chunk, long bytes, int checksum) {}

    /** {@code manifest} is YAML that loads the files from {@code TABLE/*.parquet}. */
    public record Export(String manifest, List<ExportFile> files) {}

    private final Membership membership;
    private final ReplicatedFiles replicatedFiles;
    private final PinnedRelease pin;
    private final ReleaseManifest manifest;

    ReleaseContents(Membership membership, ReplicatedFiles replicatedFiles, PinnedRelease pin) {
        this.membership = membership;
        this.replicatedFiles = replicatedFiles;
        this.pin = pin;
        manifest = pin.getManifest();
    }

    public Summary getSummary() {
        List<Table> tables = manifest.getSchema().tables().stream()
                .map(table -> new Table(
                        table.name(),
                        table.kind(),
                        table.rowCount(),
                        table.statistics().stream()
                                .mapToLong(ColumnStatistics::byteCount)
                                .sum()))
                .toList();
        return new Summary(
                manifest.getName(),
                manifest.getHash(),
                manifest.getChunkCount(),
                pin.getPlacement().getReplicaCount(),
                tables);
    }

    public List<Chunk> listChunks() {
        Placement placement = pin.getPlacement();
        Set<String> liveWorkers =
                membership.getWorkers().stream().map(NodeInfo::id).collect(Collectors.toSet());
        List<Chunk> chunks = new ArrayList<>();
        for (int id = 0; id < manifest.getChunkCount(); id++) {
            ChunkEntry chunk = manifest.getChunk(id);
            Map<String, Integer> rows = new LinkedHashMap<>();
            for (TableSchema table : manifest.getSchema().tables()) {
                if (table.kind() != TableKind.REPLICATED) {
                    rows.put(
                            table.name(),
                            manifest.getChunkTable(chunk, table.name())
                                    .getRows()
                                    .getRowCount());
                }
            }
            SkyPosition center = Healpix.getCenter(chunk.getOrder(), chunk.getCell());
            List<String> replicas = placement.getReplicas(id);
            chunks.add(new Chunk(
                    id,
                    chunk.getOrder(),
                    chunk.getCell(),
                    center.ra(),
                    center.dec(),
                    rows,
                    manifest.getUnitBytes(id),
                    replicas,
                    replicas.stream().filter(liveWorkers::contains).toList()));
        }
        return chunks;
    }

    public Export planExport() {
        List<ExportFile> files = new ArrayList<>();
        for (TableSchema table : manifest.getSchema().tables()) {
            int chunkCount = table.kind() == TableKind.REPLICATED || table.rowCount() == 0
                    ? 1
                    : MergePolicy.MAXIMUM_FILE_COUNT * manifest.getChunkCount();
            for (int chunk = 0; chunk < chunkCount; chunk++) {
                if (table.rowCount() == 0) {
                    byte[] empty = createEmptyFile(table);
                    files.add(new ExportFile(
                            manifest.getSchema().getSimpleName(table.name()),
                            chunk,
                            empty.length,
                            Hashing.crc32c().hashBytes(empty).asInt()));
                } else if (getFile(table, chunk).getRowCount() > 0) {
                    files.add(new ExportFile(
                            manifest.getSchema().getSimpleName(table.name()),
                            chunk,
                            getFile(table, chunk).getSize(),
                            getFile(table, chunk).getChecksum()));
                }
            }
        }
        return new Export(ManifestFormatter.formatManifest(manifest.getSchema()), files);
    }

    /** Streams one file of {@link #planExport} from an intact replica. */
    public InputStream openFile(String tableName, int chunk) {
        TableSchema table = manifest.getSchema()
                .getTable(manifest.getSchema().external() ? manifest.getName() + "." + tableName : tableName);
        if (table.rowCount() == 0) {
            return new ByteArrayInputStream(createEmptyFile(table));
        }
        if (chunk < 0 || getFile(table, chunk).getRowCount() == 0) {

            throw new SkyshardException(ErrorCode.NOT_FOUND, "table " + tableName + " has no rows in chunk " + chunk);
        }
        StoredFile file = manifest.toStoredFile(getFile(table, chunk));
        List<String> holders = table.kind() == TableKind.REPLICATED
                ? pin.getPlacement().getWorkerIds()
                : pin.getPlacement().getReplicas(chunk % manifest.getChunkCount());
        return replicatedFiles.openFile(
                new FileReference(new FileInfo(file.name(), file.size(), file.checksum()), holders));
    }

    @Override
    public void close() {
        pin.close();
    }

    private FileEntry getFile(TableSchema table, int chunk) {
        List<FileEntry> files = FileParts.listFiles(
                table.kind() == TableKind.REPLICATED
                        ? manifest.getTableEntry(table.name()).getReplicatedFile()
                        : manifest.getChunkTable(manifest.getChunk(chunk % manifest.getChunkCount()), table.name())
                                .getRows());
        int index = chunk / manifest.getChunkCount();
        return index < files.size() ? files.get(index) : FileEntry.getDefaultInstance();
    }

    /** An empty table has no stored file, but its export needs one that gives its columns. */
    private static byte[] createEmptyFile(TableSchema table) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            new ParquetWriter(bytes, table.columns(), Map.of()).finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}

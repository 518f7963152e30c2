package org.skyshard.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.SampleRelease.Row;
import org.skyshard.storage.file.CorruptFileException;
import org.skyshard.storage.file.FileCache;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.file.OpenFile;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.file.StorageOptions.ScanMode;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.StoredFile;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ScanSizes;
import org.skyshard.storage.scan.ScanStoreTest;
import org.skyshard.storage.scan.ScanThrottle;

class ChunkStoreTest {
    private static final int DENSE_CHUNK = (int) Healpix.getIndex(SampleRelease.ORDER, 200, 33);

    @TempDir
    static Path root;

    private static SampleRelease release;
    private static ReleaseManifest manifest;

    @BeforeAll
    static void writeRelease() {
        release = new SampleRelease(root, DataType.BIGINT);
        manifest = release.manifest;
    }

    @Test
    void manifestDescribesTheFilesAndTables() throws IOException {
        ReleaseManifest parsed = ReleaseManifest.parse(manifest.toBytes());
        assertThat(parsed.getSchema()).isEqualTo(manifest.getSchema());
        assertThat(parsed.getUnitCount()).isEqualTo(192 + SampleRelease.SHARD_COUNT);
        TableSchema epoch = parsed.getSchema().getTable("epoch");
        assertThat(epoch.rowCount()).isEqualTo(release.children.size());
        assertThat(epoch.statistics().get(1).nullCount())
                .isEqualTo(release.children.stream()
                        .filter(row -> Double.isNaN(row.ra()))
                        .count());
        List<StoredFile> files = new ArrayList<>(parsed.getReplicatedFiles());
        IntStream.range(0, parsed.getUnitCount()).forEach(unit -> files.addAll(parsed.getUnitFiles(unit)));
        try (var paths = Files.walk(root)) {
            assertThat(paths.filter(Files::isRegularFile)).hasSameSizeAs(files);
        }
        for (StoredFile file : files) {
            byte[] bytes = Files.readAllBytes(root.resolve(file.name()));
            CRC32C checksum = new CRC32C();
            checksum.update(bytes);
            assertThat(file).isEqualTo(new StoredFile(file.name(), bytes.length, (int) checksum.getValue()));
        }
    }

    @ParameterizedTest
    @EnumSource(ScanMode.class)
    void scanReadsEachColumnOnce(ScanMode mode) {
        try (ChunkStore store = new ChunkStore(root, new StorageOptions(mode, 10_000, 1L << 30, 100_000, -1))) {
            List<Object> ids = new ArrayList<>();
            for (int chunk = 0; chunk < manifest.getChunkCount(); chunk++) {
                ScanStoreTest.executeScan(openScan(store, chunk, "epoch", 0), (data, _) -> {
                    ids.addAll(readColumn(data.getTable("epoch"), 0));
                    readColumn(data.getTable("epoch"), 0);
                    assertThat(data.getChildOffsets("epoch"))
                            .hasSize(data.getTable("star").getRowCount() + 1);
                });
            }
            assertThat(ids).isEqualTo(release.children.stream().map(Row::id).toList());
            long columnBytes = manifest.getSchema()
                    .getTable("epoch")
                    .statistics()
                    .getFirst()
                    .byteCount();
            // The column's size includes page headers, which are not read.
            assertThat(store.getScanStore().getBytesRead()).isBetween(columnBytes * 8 / 10, columnBytes);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "INTEGER", "VARCHAR"})
    void indexLocatesEveryId(DataType idType, @TempDir Path directory) {
        SampleRelease sample = new SampleRelease(directory, idType);
        try (ChunkStore store = new ChunkStore(directory, StorageOptions.DEFAULTS)) {
            for (Row row : sample.getIndexedRows()) {
                assertThat(store.findRows(sample.manifest, "star", new long[] {row.getKey(), row.getKey()}))
                        .isEqualTo(List.of(new RowLocation(row.getKey(), row.chunkId(), row.parentRow())));
            }
            long[] keys = sample.parents.stream().mapToLong(Row::getKey).toArray();
            assertThat(store.findRows(sample.manifest, "star", keys)).hasSize(keys.length);
            long[] unknown = {Long.MIN_VALUE, keys[0] + 1, Long.MAX_VALUE};
            assertThat(store.findRows(sample.manifest, "star", unknown)).isEmpty();
        }
    }

    @Test
    void lookupReadsOnePageAndOneDirectoryBlock() {
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS);
                ChunkRead chunkRead = store.openLookup(manifest, DENSE_CHUNK, new LookupBudget())) {
            assertThat(chunkRead.getTable("star").getRowCount()).isGreaterThan(2000);
            chunkRead.getTable("star").openColumn(1).read(1500, 1);
            assertThat(chunkRead.getBytesRead()).isBetween(8192L, 8300L + 16 * 40);
            assertThat(store.openReplicatedTable(manifest, "field"))
                    .isSameAs(store.openReplicatedTable(manifest, "field"));
            assertThat(readColumn(store.openReplicatedTable(manifest, "field"), 3))
                    .isEqualTo(release.parents.stream().map(Row::zone).toList());
        }
    }

    @ParameterizedTest
    @EnumSource(ScanMode.class)
    void damagedFileFailsOrReadsCorrectlyAndRecoversAfterRepair(ScanMode mode) throws IOException {
        StoredFile file = manifest.getUnitFiles(DENSE_CHUNK).getFirst();
        Path path = root.resolve(file.name());
        byte[] original = Files.readAllBytes(path);
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(mode))) {
            List<List<Object>> expected = readDenseChunk(store);
            int failureCount = 0;
            for (int offset = 0; offset < original.length; offset += 257) {
                byte[] damaged = original.clone();
                damaged[offset] ^= 4;
                replaceFile(path, damaged);
                store.evictFiles(manifest.getDirectory());
                try {
                    assertThat(readDenseChunk(store)).isEqualTo(expected);
                } catch (CorruptFileException e) {
                    assertThat(e.getFileName()).isEqualTo(file.name());
                    failureCount++;
                    replaceFile(path, original);
                    assertThat(readDenseChunk(store)).isEqualTo(expected);
                }
            }
            assertThat(failureCount).isGreaterThan(original.length / 257 * 9 / 10);
            replaceFile(path, Arrays.copyOf(original, 100));
            store.evictFiles("");
            assertThatThrownBy(() -> readDenseChunk(store)).hasMessageContainingAll(file.name(), "size=100");
            Files.delete(path);
            assertThatThrownBy(() -> readDenseChunk(store)).hasMessageContainingAll(file.name(), "missing");
        } finally {
            replaceFile(path, original);
        }
    }

    @ParameterizedTest
    @EnumSource(ScanMode.class)
    void fileThatIsTruncatedWhileOpenIsCorrupt(ScanMode mode) throws IOException {
        Path path = root.resolve(manifest.getUnitFiles(DENSE_CHUNK).getFirst().name());
        byte[] original = Files.readAllBytes(path);
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS.withScanMode(mode));
                ChunkScan scan = openScan(store, DENSE_CHUNK, "star", 1)) {
            ChunkData planned =
                    scan.planSegment(0, _ -> true).slices().getFirst().data();
            Files.write(path, new byte[0]);
            assertThatThrownBy(() -> readDenseChunk(store)).isInstanceOf(CorruptFileException.class);
            if (mode == ScanMode.MAPPED) {
                assertThatThrownBy(() -> readColumn(planned.getTable("star"), 1))
                        .isInstanceOf(CorruptFileException.class);
            }
        } finally {
            replaceFile(path, original);
        }
    }

    @Test
    void interruptedReaderDoesNotAffectOthers() {
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS);
                ChunkRead chunkRead = store.openLookup(manifest, DENSE_CHUNK, new LookupBudget())) {
            List<Object> expected = readColumn(chunkRead.getTable("star"), 1);
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> readColumn(chunkRead.getTable("star"), 1))
                    .isInstanceOfSatisfying(
                            SkyshardException.class,
                            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
            assertThat(Thread.interrupted()).isTrue();
            assertThat(readColumn(chunkRead.getTable("star"), 1)).isEqualTo(expected);
            store.evictFiles("");
            assertThat(readColumn(chunkRead.getTable("star"), 1)).isEqualTo(expected);
        }
    }

    @Test
    void closingAFileInterruptsNoThreadThatUsesItsMapping() {
        FileEntry entry =
                manifest.getChunkTable(manifest.getChunk(DENSE_CHUNK), "star").getRows();
        try (FileCache cache = new FileCache(root::resolve, 1 << 20)) {
            for (int trial = 0; trial < 100; trial++) {
                OpenFile file = cache.openFile(manifest.toStoredFile(entry).name(), entry, IoClass.LOOKUP);
                CompletableFuture<Void> eviction = CompletableFuture.runAsync(() -> cache.evictFiles(""));
                while (!eviction.isDone()) {
                    var _ = file.isCached(0, entry.getSize());
                }
                assertThat(Thread.interrupted()).isFalse();
            }
        }
    }

    @Test
    void writerRejectsMisplacedRows(@TempDir Path directory) {
        ChunkWriter writer =
                new ChunkWriter(directory, "r", manifest.getSchema().tables(), 0, SampleRelease.ORDER, DENSE_CHUNK);
        assertThatThrownBy(() -> writer.writeTable("star", createRow(1, 20))).hasMessageContaining("outside its chunk");
        writer.writeTable("star", createRow(1, 200));
        assertThatThrownBy(() -> writer.writeChildren("epoch", new int[] {0, 1}, createRow(2, 200)))
                .hasMessageContaining("parent ID 2");
    }

    @Test
    void throttleQueuesReadsByTheTighterLimit() {
        ScanThrottle throttle = new ScanThrottle(1000, 2);
        long first = throttle.scheduleReads(1_000_000, 1);
        List<Long> gaps = List.of(throttle.scheduleReads(5000, 1) - first, throttle.scheduleReads(1, 4) - first);
        assertThat(gaps).containsExactly(5_000_000_000L, 7_000_000_000L);
    }

    private static BatchSource createRow(long id, double ra) {
        List<DataType> types = List.of(DataType.BIGINT, DataType.DOUBLE, DataType.DOUBLE, DataType.INTEGER);
        return BatchSource.of(List.of(Batches.fromRows(types, Collections.singletonList(List.of(id, ra, 33.0, 0)))));
    }

    private static void replaceFile(Path path, byte[] bytes) throws IOException {
        Files.move(Files.write(root.resolve("replacement"), bytes), path, StandardCopyOption.ATOMIC_MOVE);
    }

    private static List<List<Object>> readDenseChunk(ChunkStore store) {
        List<List<Object>> columns = new ArrayList<>();
        ScanStoreTest.executeScan(
                openScan(store, DENSE_CHUNK, "star", 0, 1, 2, 3),
                (data, _) -> IntStream.range(0, 4)
                        .forEach(column -> columns.add(readColumn(data.getTable("star"), column))));
        return columns;
    }

    private static ChunkScan openScan(ChunkStore store, int chunk, String table, int... columns) {
        return store.getScanStore()
                .openScan(
                        manifest,
                        chunk,
                        "star",
                        List.of(ScanStoreTest.createDemand(table, columns)),
                        new ScanSizes(64 << 20, 1));
    }

    private static List<Object> readColumn(TableData table, int column) {
        ColumnVector vector = table.openColumn(column).read(0, table.getRowCount());
        return IntStream.range(0, table.getRowCount())
                .mapToObj(vector::getObject)
                .toList();
    }
}

package org.skyshard.cli.release;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.skyshard.cli.terminal.LogConfigurator;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Healpix;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.coordinator.release.ReleaseContents.ExportFile;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.ingest.hats.ExportManifest;
import org.skyshard.ingest.hats.HatsSchema;
import org.skyshard.ingest.hats.HatsWriter;
import org.skyshard.ingest.hats.HatsWriter.ChunkResult;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.reader.ParquetFormat;
import org.skyshard.tap.http.Json;

/** Downloads a release chunk by chunk, and converts it to HATS. A repeated export skips the chunks that an interrupted one finished, if their files are intact. */
final class HatsExporter {
    private static final int MAXIMUM_THREAD_COUNT = 8;

    /** A thread's sort buffers get a third of its share of the heap, and so do its row group and its decoders. */
    private static final long MINIMUM_THREAD_HEAP_BYTES = 512 << 20;

    private static final long MAXIMUM_SORT_BYTES = 512 << 20;

    /** The record of a finished chunk. {@code checksum} covers its result and its files. */
    record ConvertedChunk(ChunkResult result, int checksum) {}

    private final ReleaseClient client;
    private final String release;
    private final ProgressLine progress;
    private final ReleaseContents.Export export;
    private final StagedExport staging;
    private final LocalFileStore temporaryFiles;
    private final ChunkMap chunks;
    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private final int threadCount = Math.clamp(
            heapBytes / MINIMUM_THREAD_HEAP_BYTES,
            1,
            Math.min(MAXIMUM_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));

    /** By simple table name. */
    private final Map<String, Long> expectedRowCounts = new LinkedHashMap<>();

    HatsExporter(ReleaseClient client, String release, Path directory, ProgressLine progress) throws IOException {
        this.client = client;
        this.release = release;
        this.progress = progress;
        ReleaseContents.Summary summary = client.getSummary(release);
        export = client.planExport(release);
        chunks = new ChunkMap(client.listChunks(release).stream()
                .mapToLong(chunk -> Healpix.getFirstIndex(chunk.order(), chunk.cell()))
                .toArray());
        Set<String> simpleNames = export.files().stream().map(ExportFile::table).collect(Collectors.toSet());
        for (ReleaseContents.Table table : summary.tables()) {
            String name = simpleNames.contains(table.name())
                    ? table.name()
                    : table.name().substring(summary.name().length() + 1);
            expectedRowCounts.put(name, table.rows());
        }
        staging = new StagedExport(directory.toAbsolutePath().normalize(), summary);
        temporaryFiles = new LocalFileStore(staging.getTemporaryDirectory(), 0);
        LogConfigurator.redirectJdkLogging();
        ParquetFormat.setDecoderMemory(MemoryPool.createStandalone(heapBytes / 3));
    }

    /** Returns the manifest's path. {@code reporter} receives a line for each table, which says where its rows are. */
    Path exportRelease(Consumer<String> reporter) throws IOException {
        staging.withdrawTables(expectedRowCounts.keySet());
        ExportManifest manifest = new ExportManifest(
                export.manifest(),
                Maps.filterValues(expectedRowCounts, count -> count > 0).keySet());
        Map<String, Long> flatTables = new LinkedHashMap<>(expectedRowCounts);
        for (HatsSchema schema : manifest.getCatalogs()) {
            Collection<ChunkResult> results = writeCollection(schema);
            for (ExportManifest.Table table : schema.listTables()) {
                reporter.accept(checkRowCount(schema, table.name(), results));
                flatTables.remove(table.name());
            }
        }
        ReleaseExporter downloader = new ReleaseExporter(client, release, staging.getTableDirectory());
        var _ = runTasks(
                "downloading files",
                export.files().stream()
                        .filter(file -> flatTables.containsKey(file.table()))
                        .toList(),
                downloader::downloadFile);
        flatTables.forEach((name, rowCount) -> reporter.accept(
                String.format(Locale.ROOT, "%s: %,d rows in %1$s/*.parquet, not as HATS", name, rowCount)));
        staging.markComplete(manifest.formatYaml());
        return staging.publishFiles();
    }

    private Collection<ChunkResult> writeCollection(HatsSchema schema) throws IOException {
        String name = schema.parent().name();
        HatsWriter writer = new HatsWriter(
                schema,
                chunks,
                staging.getTableDirectory(),
                temporaryFiles,
                Math.min(MAXIMUM_SORT_BYTES, heapBytes / threadCount / 3));
        Set<String> tableNames =
                schema.listTables().stream().map(ExportManifest.Table::name).collect(Collectors.toSet());
        ListMultimap<Integer, ExportFile> filesByChunk = Multimaps.index(
                export.files().stream()
                        .filter(file -> tableNames.contains(file.table()))
                        .toList(),
                file -> file.chunk() % chunks.getChunkCount());
        Map<Integer, ConvertedChunk> convertedChunks = runTasks(
                "writing partitions of " + name,
                filesByChunk.keySet(),
                chunk -> convertChunk(writer, name, chunk, filesByChunk.get(chunk)));
        Map<Integer, ChunkResult> results = Maps.transformValues(convertedChunks, ConvertedChunk::result);
        SortedMap<Integer, Long> rowCounts = new TreeMap<>();
        ListMultimap<Integer, Integer> marginSources = ArrayListMultimap.create();
        results.forEach((chunk, result) -> {
            rowCounts.computeIfAbsent(chunk, _ -> result.rowCounts().get(name));
            result.marginChunks().forEach(target -> marginSources.put(target, chunk));
        });
        Map<Integer, Long> marginRowCounts = runTasks(
                "writing margins of " + name,
                marginSources.keySet(),
                chunk -> writer.writeMargin(chunk, marginSources.get(chunk)));
        // The edge files' page checksums cover neither their footers nor their identity.
        var _ = runTasks("verifying partitions of " + name, results.keySet(), chunk -> {
            ConvertedChunk expected = Objects.requireNonNull(convertedChunks.get(chunk));
            if (!describeChunk(writer, chunk, expected.result()).equals(expected)) {
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA,
                        "checksum mismatch in the files of chunk " + chunk + " of " + name + "; repeat the command");
            }
            return chunk;
        });
        writer.writeMetadata(rowCounts, new TreeMap<>(marginRowCounts));
        return results.values();
    }

    private ConvertedChunk convertChunk(HatsWriter writer, String catalogName, int chunk, List<ExportFile> files)
            throws IOException {
        String resultName = "chunks/" + catalogName + "/" + chunk + ".json";
        if (temporaryFiles.containsFile(resultName)) {
            try {
                ConvertedChunk stored = Json.MAPPER.readValue(
                        temporaryFiles.resolvePath(resultName).toFile(), ConvertedChunk.class);
                if (stored.equals(describeChunk(writer, chunk, stored.result()))) {
                    return stored;
                }
            } catch (JsonProcessingException _) {
                // A damaged record is replaced, like a damaged file.
            }
        }
        ReleaseExporter downloader = new ReleaseExporter(client, release, temporaryFiles.resolvePath("downloads"));
        ListMultimap<String, Path> pathsByTable = ArrayListMultimap.create();
        for (ExportFile file : files) {
            pathsByTable.put(file.table(), downloader.downloadFile(file));
        }
        ChunkResult result = writer.writePartition(chunk, pathsByTable);
        ConvertedChunk converted = describeChunk(writer, chunk, result);
        for (ExportFile file : files) {
            downloader.verifyAndDeleteFile(file);
        }
        var _ = temporaryFiles.writeFile(resultName, Json.MAPPER.writeValueAsBytes(converted));
        return converted;
    }

    private static ConvertedChunk describeChunk(HatsWriter writer, int chunk, ChunkResult result) throws IOException {
        Hasher hasher = Hashing.crc32c()
                .newHasher()
                .putInt(Objects.hash(result.rowCounts(), result.orphanCounts(), result.marginChunks()));
        for (Path path : writer.listChunkPaths(chunk)) {
            hasher.putInt(Files.exists(path) ? ReleaseExporter.computeChecksum(path) : 0);
        }
        return new ConvertedChunk(result, hasher.hash().asInt());
    }

    /** Throws CORRUPT_DATA unless {@code results} account for every row of {@code table}. Returns the table's line of the report. */
    private String checkRowCount(HatsSchema schema, String table, Collection<ChunkResult> results) {
        long rowCount = results.stream()
                .mapToLong(result -> result.rowCounts().getOrDefault(table, 0L))
                .sum();
        long orphanCount = results.stream()
                .mapToLong(result -> result.orphanCounts().getOrDefault(table, 0L))
                .sum();
        if (rowCount + orphanCount != expectedRowCounts.getOrDefault(table, 0L)) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    "table " + table + " has " + expectedRowCounts.get(table) + " rows, but the export wrote "
                            + (rowCount + orphanCount));
        }
        String catalogName = schema.parent().name();
        return String.format(
                        Locale.ROOT,
                        "%s: %,d rows %s the HATS catalog %s",
                        table,
                        rowCount,
                        table.equals(catalogName) ? "in" : "nested in",
                        catalogName)
                + (orphanCount == 0
                        ? ""
                        : String.format(Locale.ROOT, ", and %,d without a parent in %s/*.parquet", orphanCount, table));
    }

    private interface Task<T, R> {
        R runTask(T input) throws IOException;
    }

    /** Returns the result for each of {@code inputs}, in their order. After a failure, it waits until the other tasks have stopped. */
    private <T, R> Map<T, R> runTasks(String activity, Collection<T> inputs, Task<T, R> task) {
        Map<T, R> results = new LinkedHashMap<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name("hats-export-", 0).factory())) {
            try {
                Map<T, Future<R>> futures = Maps.toMap(inputs, input -> executor.submit(() -> task.runTask(input)));
                for (Map.Entry<T, Future<R>> future : futures.entrySet()) {
                    results.put(future.getKey(), future.getValue().get());
                    progress.showCount(release + ": " + activity, results.size(), inputs.size(), "");
                }
            } catch (ExecutionException | InterruptedException e) {
                throw SkyshardException.classify(e);
            } finally {
                executor.shutdownNow();
            }
        }
        return results;
    }
}

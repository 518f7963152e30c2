package org.skyshard.ingest.hats;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.hats.ExportManifest.Table;
import org.skyshard.ingest.hats.RowNester.NestedRows;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.unit.UnitResources;
import org.skyshard.storage.parquet.NestedParquetWriter;
import org.skyshard.storage.parquet.NestedParquetWriter.Children;

/**
 * Writes one HATS collection in three steps: {@link #writePartition} for each chunk, {@link #writeMargin} for each chunk that those report,
 * and {@link #writeMetadata}. The first step copies the rows near other chunks to <em>edge files</em>, which the second reads. Thread-safe.
 */
public final class HatsWriter {
    /**
     * The outcome of {@link #writePartition}.
     *
     * @param rowCounts by table, the rows in the partition
     * @param orphanCounts by child table, the rows without a parent, which are in a flat file
     * @param marginChunks the chunks whose margins have rows of this one
     */
    public record ChunkResult(Map<String, Long> rowCounts, Map<String, Long> orphanCounts, Set<Integer> marginChunks) {}

    /** The distance from its position beyond which a stored {@link HatsSchema#INDEX_COLUMN} is wrong. */
    private static final double INDEX_TOLERANCE_DEGREES = 0.1 / 3600;

    private final HatsSchema schema;
    private final ChunkMap chunks;
    private final Path outputDirectory;
    private final HatsCollection collection;
    private final FileStore temporaryFiles;
    private final long threadMemoryBytes;

    public HatsWriter(
            HatsSchema schema,
            ChunkMap chunks,
            Path outputDirectory,
            FileStore temporaryFiles,
            long threadMemoryBytes) {
        this.schema = schema;
        this.chunks = chunks;
        this.outputDirectory = outputDirectory;
        this.temporaryFiles = temporaryFiles;
        this.threadMemoryBytes = threadMemoryBytes;
        collection = new HatsCollection(outputDirectory.resolve(schema.parent().name()), schema, chunks);
    }

    /** {@code pathsByTable} has any number of Parquet files for each table, which together hold its rows in {@code chunk}. */
    public ChunkResult writePartition(int chunk, ListMultimap<String, Path> pathsByTable) throws IOException {
        ChunkResult result = new ChunkResult(new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
        List<Table> tables = schema.listTables();
        try (UnitResources resources = createResources();
                RowNester nester = new RowNester(schema, resources);
                Closer closer = Closer.create()) {
            readRows(
                    schema.parent(),
                    pathsByTable.get(schema.parent().name()),
                    rows -> nester.addParents(rows, _ -> true));
            int parentCount = nester.finishParents();
            for (int child = 0; child < schema.children().size(); child++) {
                String name = schema.children().get(child).name();
                result.orphanCounts.put(name, addChildren(nester, child, chunk, pathsByTable.get(name)));
            }
            if (parentCount == 0) {
                return result;
            }
            List<FlatFileWriter> edgeFiles = tables.stream()
                    .map(table -> closer.register(new FlatFileWriter(getEdgePath(table, chunk), table.columns())))
                    .toList();
            writeNestedFile(collection.getPartitionPath(chunk), chunk, nester, rows -> {
                checkStoredIndexes(rows.parents());
                result.rowCounts.merge(
                        schema.parent().name(), (long) rows.parents().rowCount(), Long::sum);
                for (int child = 0; child < rows.children().size(); child++) {
                    result.rowCounts.merge(
                            schema.children().get(child).name(),
                            (long) rows.children().get(child).rows().rowCount(),
                            Long::sum);
                }
                copyEdgeRows(rows, edgeFiles, result.marginChunks);
            });
            for (FlatFileWriter file : edgeFiles) {
                var _ = file.finishFile();
            }
        }
        return result;
    }

    /** Returns the paths of all files that {@link #writePartition} can write for {@code chunk}. */
    public List<Path> listChunkPaths(int chunk) {
        List<Path> paths = new ArrayList<>(List.of(collection.getPartitionPath(chunk)));
        schema.listTables().forEach(table -> paths.add(getEdgePath(table, chunk)));
        schema.children().forEach(table -> paths.add(getOrphanPath(table, chunk)));
        return paths;
    }

    /** Returns the margin's row count, which is positive. {@code sourceChunks} are those whose {@code marginChunks} have {@code chunk}. */
    public long writeMargin(int chunk, List<Integer> sourceChunks) throws IOException {
        try (UnitResources resources = createResources();
                RowNester nester = new RowNester(schema, resources)) {
            readRows(
                    schema.parent(),
                    listEdgePaths(schema.parent(), sourceChunks),
                    rows -> nester.addParents(rows, cone -> chunks.mayIntersect(cone, chunk)));
            int parentCount = nester.finishParents();
            for (Table table : schema.children()) {
                int child = schema.children().indexOf(table);
                readRows(table, listEdgePaths(table, sourceChunks), rows -> {
                    var _ = nester.addChildren(child, rows);
                });
            }
            writeNestedFile(collection.getMarginPath(chunk), chunk, nester, _ -> {});
            return parentCount;
        }
    }

    /** The maps have the row count of each chunk with a partition or a margin. */
    public void writeMetadata(SortedMap<Integer, Long> rowCounts, SortedMap<Integer, Long> marginRowCounts)
            throws IOException {
        collection.writeMetadata(rowCounts, marginRowCounts);
        for (Table child : schema.children()) {
            // A load takes the column order from a flat file, so one must exist even without orphans.
            try (FlatFileWriter file =
                    new FlatFileWriter(outputDirectory.resolve(child.name(), "schema.parquet"), child.columns())) {
                file.writeRows(new Batch(0, List.of()));
                var _ = file.finishFile();
            }
        }
    }

    /** Returns the number of orphans. */
    private long addChildren(RowNester nester, int child, int chunk, List<Path> paths) throws IOException {
        Table table = schema.children().get(child);
        try (FlatFileWriter orphanFile = new FlatFileWriter(getOrphanPath(table, chunk), table.columns())) {
            readRows(table, paths, rows -> {
                Batch orphans = nester.addChildren(child, rows);
                if (orphans.rowCount() > 0) {
                    orphanFile.writeRows(orphans);
                }
            });
            return orphanFile.finishFile();
        }
    }

    private void writeNestedFile(Path path, int chunk, RowNester nester, Consumer<NestedRows> observer)
            throws IOException {
        try (OutputStream output = FlatFileWriter.createFile(path)) {
            NestedParquetWriter writer = new NestedParquetWriter(output, schema.toFileSchema());
            nester.emitRowGroups(rows -> {
                observer.accept(rows);
                List<ColumnVector> columns =
                        schema.replacePartitionColumns(rows.parents(), collection.getPartition(chunk));
                if (schema.findStoredIndexColumn() < 0) {
                    columns.addFirst(rows.indexes());
                }
                writer.writeRowGroup(
                        new Batch(rows.parents().rowCount(), columns),
                        Streams.zip(schema.children().stream(), rows.children().stream(), this::selectFields)
                                .toList());
            });
            writer.finish();
        }
        FlatFileWriter.syncFile(path);
    }

    private Children selectFields(Table table, Children children) {
        return new Children(
                new Batch(
                        children.rows().rowCount(),
                        schema.selectFields(table, children.rows().columns())),
                children.offsets());
    }

    private void copyEdgeRows(NestedRows rows, List<FlatFileWriter> edgeFiles, Set<Integer> marginChunks) {
        List<Integer> nearChunks = new ArrayList<>();
        for (int row = 0; row < rows.parents().rowCount(); row++) {
            Cone cone = schema.getMarginCone(rows.parents(), row);
            nearChunks.clear();
            chunks.visitOverlapChunks(
                    cone.ra(), cone.dec(), rows.indexes().values()[row], cone.radius(), nearChunks::add);
            if (nearChunks.isEmpty()) {
                continue;
            }
            marginChunks.addAll(nearChunks);
            edgeFiles.getFirst().writeRows(Batches.slice(rows.parents(), row, 1));
            for (int child = 0; child < rows.children().size(); child++) {
                Children children = rows.children().get(child);
                int firstRow = children.offsets().get(row);
                edgeFiles
                        .get(child + 1)
                        .writeRows(Batches.slice(
                                children.rows(), firstRow, children.offsets().get(row + 1) - firstRow));
            }
        }
    }

    /** LSDB selects rows by this column, so a wrong value would give wrong answers there. */
    private void checkStoredIndexes(Batch parents) {
        int column = schema.findStoredIndexColumn();
        for (int row = 0; column >= 0 && row < parents.rowCount(); row++) {
            Cone position = schema.getMarginCone(parents, row);
            Object value = parents.getColumn(column).getObject(row);
            if (!(value instanceof Long index
                    && index >= 0
                    && index < ChunkMap.INDEX_COUNT
                    && Healpix.mayIntersect(
                            new Cone(position.ra(), position.dec(), INDEX_TOLERANCE_DEGREES),
                            Healpix.MAX_ORDER,
                            index,
                            0))) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "HATS needs the column " + HatsSchema.INDEX_COLUMN + " for the HEALPix index, but in "
                                + schema.parent().name() + " it is " + value + " at the position (" + position.ra()
                                + ", " + position.dec() + "); load the table with exclude_columns: ["
                                + HatsSchema.INDEX_COLUMN + "]");
            }
        }
    }

    private static void readRows(Table table, List<Path> paths, Consumer<Batch> consumer) {
        for (Path path : paths) {
            TableFile file = new TableFile(path, path.toString());
            TableFiles.inspect(file).splits().forEach(split -> TableFiles.read(file, split, table.columns(), consumer));
        }
    }

    private List<Path> listEdgePaths(Table table, List<Integer> sourceChunks) {
        return sourceChunks.stream().map(chunk -> getEdgePath(table, chunk)).toList();
    }

    private Path getOrphanPath(Table table, int chunk) {
        return outputDirectory.resolve(table.name(), "orphans-%07d.parquet".formatted(chunk));
    }

    private Path getEdgePath(Table table, int chunk) {
        return temporaryFiles.resolvePath("edges/" + table.name() + "/" + chunk + ".parquet");
    }

    private UnitResources createResources() throws IOException {
        return new UnitResources(new MemoryBudget(threadMemoryBytes, null), temporaryFiles);
    }
}

package org.skyshard.worker.warmup;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;

/** Writes a release of one chunk, with a table of each kind and random columns of the common types and encodings. */
final class SampleRelease {
    private static final int PARENT_ROW_COUNT = 8000;
    private static final int MEAN_CHILD_COUNT = 20;
    private static final int DIMENSION_ROW_COUNT = 3000;
    private static final int CELL_ORDER = 5;
    private static final long CELL = 4500;
    private static final double OVERLAP_DEGREES = 0.02;
    private static final String DIRECTORY = "sample";

    private static final List<ColumnSchema> COLUMNS = List.of(
            new ColumnSchema("id", DataType.BIGINT),
            new ColumnSchema("ra", DataType.DOUBLE),
            new ColumnSchema("dec", DataType.DOUBLE),
            new ColumnSchema("serial", DataType.BIGINT),
            new ColumnSchema("reference", DataType.INTEGER),
            new ColumnSchema("bits", DataType.INTEGER),
            new ColumnSchema("small", DataType.SMALLINT),
            new ColumnSchema("label", DataType.VARCHAR),
            new ColumnSchema("flag", DataType.BOOLEAN),
            new ColumnSchema("t", DataType.DOUBLE),
            new ColumnSchema("x", DataType.REAL),
            new ColumnSchema("y", DataType.REAL),
            new ColumnSchema("z", DataType.REAL));
    private static final TableSchema PARENT = createTable("parent", TableKind.PARTITIONED, 0, "");
    private static final TableSchema CHILD = createTable("child", TableKind.CHILD, 0, "parent");
    private static final TableSchema DIMENSION =
            createTable("dimension", TableKind.REPLICATED, TableSchema.NO_COLUMN, "");

    private final SplittableRandom random = new SplittableRandom(1);

    private SampleRelease() {}

    /** The release has no usable ID index. */
    static ReleaseManifest writeRelease(Path root) {
        return new SampleRelease().writeFiles(root);
    }

    private ReleaseManifest writeFiles(Path root) {
        long firstIndex = Healpix.getFirstIndex(CELL_ORDER, CELL);
        List<SkyPosition> positions = random.longs(
                        PARENT_ROW_COUNT, firstIndex, Healpix.getFirstIndex(CELL_ORDER, CELL + 1))
                .sorted()
                .mapToObj(index -> Healpix.getCenter(Healpix.MAX_ORDER, index))
                .toList();
        BatchBuilder parents = createBuilder();
        BatchBuilder children = createBuilder();
        int[] childOffsets = new int[PARENT_ROW_COUNT + 1];
        for (int parent = 0; parent < PARENT_ROW_COUNT; parent++) {
            long id = random.nextLong(1L << 61);
            appendRow(parents, id, positions.get(parent));
            for (int count = (int) (random.nextExponential() * MEAN_CHILD_COUNT); count > 0; count--) {
                appendRow(children, id, positions.get(parent));
            }
            childOffsets[parent + 1] = children.getRowCount();
        }
        BatchBuilder dimension = createBuilder();
        IntStream.range(0, DIMENSION_ROW_COUNT).forEach(row -> appendRow(dimension, row, positions.get(row)));

        List<TableSchema> tables = List.of(PARENT, CHILD, DIMENSION);
        ChunkWriter chunk = new ChunkWriter(root, DIRECTORY, tables, 0, CELL_ORDER, CELL);
        chunk.compressAllTables();
        chunk.writeTable(PARENT.name(), toSource(parents));
        chunk.writeChildren(CHILD.name(), childOffsets, toSource(children));
        ManifestBuilder manifest = new ManifestBuilder(DIRECTORY, DIRECTORY, OVERLAP_DEGREES, 1, tables);
        manifest.addChunk(chunk.finish());
        manifest.addReplicatedTable(
                DIMENSION.name(), ReleaseFiles.writeReplicatedTable(root, DIRECTORY, DIMENSION, toSource(dimension)));
        manifest.addIndexShard(
                PARENT.name(),
                0,
                ReleaseFiles.writeIndexShard(
                        root, DIRECTORY, PARENT.name(), 0, new long[0], new int[0], new int[0], 0));
        return manifest.build();
    }

    private void appendRow(BatchBuilder rows, long id, SkyPosition position) {
        double magnitude = Math.exp(random.nextGaussian(5, 2));
        rows.appendObjects(
                id,
                position.ra(),
                position.dec(),
                (long) rows.getRowCount(),
                random.nextInt(DIMENSION_ROW_COUNT),
                random.nextInt(8) == 0 ? 1 << random.nextInt(12) : 0,
                random.nextInt(100) == 0 ? null : random.nextInt(200),
                Character.toString('a' + random.nextInt(7)),
                random.nextBoolean(),
                random.nextDouble(50_000, 54_000),
                random.nextInt(50) == 0 ? null : magnitude + random.nextGaussian(0, 20),
                Math.sqrt(magnitude) + 1,
                random.nextDouble());
    }

    private static BatchBuilder createBuilder() {
        return new BatchBuilder(COLUMNS.stream().map(ColumnSchema::type).toList());
    }

    private static BatchSource toSource(BatchBuilder rows) {
        return BatchSource.of(List.of(rows.build()));
    }

    private static TableSchema createTable(String name, TableKind kind, int idColumn, String parent) {
        return new TableSchema(name, kind, "", COLUMNS, idColumn, 1, 2, parent, 0, List.of());
    }
}

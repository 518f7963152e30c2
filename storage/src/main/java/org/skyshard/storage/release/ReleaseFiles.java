package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.parquet.ParquetWriter;
import org.skyshard.storage.parquet.ParquetWriter.Layout;
import org.skyshard.storage.proto.FileEntry;

/**
 * Writes the files of a release to {@code root/directory}. Equal rows give equal bytes. The writers neither fsync nor
 * rename: the caller commits the files to its file store. Sources may reuse their arrays, and are not closed.
 */
public final class ReleaseFiles {
    private static final int CHILD_PAGE_ROW_COUNT = 4096;

    /** Small pages, because a one-row lookup reads one page of each column. */
    static final Layout PARENT_LAYOUT = new Layout(1024, 48 << 20, true);

    static final Layout CHILD_LAYOUT = new Layout(CHILD_PAGE_ROW_COUNT, 48 << 20, true);

    /** A row group is one page of each column, so that a search is one read. */
    private static final Layout INDEX_LAYOUT = new Layout(1024, 0, true);

    /**
     * A table with more columns is compressed and, if partitioned, gets a row copy. Narrow tables are more often cached:
     * only their child tables are compressed, with blocks that are quick to decode (journal/child-encoding.md).
     */
    private static final int MAXIMUM_NARROW_COLUMN_COUNT = 32;

    /** Above this, pages are larger, which halves the page directory. */
    private static final int MAXIMUM_SMALL_PAGE_COLUMN_COUNT = 256;

    /** One column of such a row group is about one request, whose transfer takes longer than a hard disk's seek. */
    private static final int WIDE_ROW_GROUP_ROW_COUNT = 262_144;

    /** The page metadata of about three million rows of 50 columns. More is kept in temporary files. */
    private static final int METADATA_HEAP_BYTES = 16 << 20;

    static final IntSequence NO_OFFSETS = IntSequence.EMPTY;

    private ReleaseFiles() {}

    /** {@code lineage} is the directory of a file that names none; see {@link ReleaseManifest#getLineage}. */
    public static StoredFile toStoredFile(String lineage, FileEntry file) {
        String directory = file.getDirectory().isEmpty() ? lineage : file.getDirectory();
        return new StoredFile(directory + "/" + file.getName(), file.getSize(), file.getChecksum());
    }

    public static FileEntry writeReplicatedTable(Path root, String directory, TableSchema table, BatchSource rows) {
        String name = table.name() + "/replicated.parquet";
        return writeFile(root, directory, name, table.columns(), PARENT_LAYOUT, rows, NO_OFFSETS);
    }

    /**
     * Writes one shard of a table's index. A shard of a few million entries keeps its page directory small.
     *
     * @param keys ascending, and all in this shard ({@link IdKeys#getShard})
     * @param rows see {@link RowLocation#row}
     */
    public static FileEntry writeIndexShard(
            Path root, String directory, String table, int shard, long[] keys, int[] chunkIds, int[] rows, int count) {
        for (int index = 1; index < count; index++) {
            checkArgument(keys[index - 1] <= keys[index], "index keys are not ascending at entry %s", index);
        }
        Batch entries = new Batch(
                count, List.of(new LongColumn(keys, null), new IntColumn(chunkIds, null), new IntColumn(rows, null)));
        return writeIndexShard(root, directory, table, shard, BatchSource.of(List.of(entries)));
    }

    /** {@code entries} has the columns key, chunk ID and row, in ascending order of the key. */
    public static FileEntry writeIndexShard(Path root, String directory, String table, int shard, BatchSource entries) {
        return writeFile(
                root,
                directory,
                table + "/index/" + shard + ".parquet",
                IdIndex.COLUMNS,
                INDEX_LAYOUT,
                entries,
                NO_OFFSETS);
    }

    static Layout choosePartitionedLayout(int columnCount) {
        return new Layout(
                PARENT_LAYOUT.pageRowCount() * (columnCount > MAXIMUM_SMALL_PAGE_COLUMN_COUNT ? 2 : 1),
                PARENT_LAYOUT.bufferBytes(),
                true,
                columnCount > MAXIMUM_NARROW_COLUMN_COUNT,
                false);
    }

    static FileEntry writeFile(
            Path root,
            String directory,
            String name,
            List<ColumnSchema> columns,
            Layout layout,
            BatchSource rows,
            IntSequence offsets) {
        return writeFile(root, directory, name, columns, layout, rows, offsets, null);
    }

    /** {@code interleaver} must have observed all rows when {@code rows} ends. */
    static FileEntry writeFile(
            Path root,
            String directory,
            String name,
            List<ColumnSchema> columns,
            Layout layout,
            BatchSource rows,
            IntSequence offsets,
            @Nullable ChildInterleaver interleaver) {
        Path path = root.resolve(directory).resolve(name);
        CRC32C checksum = new CRC32C();
        try {
            Files.createDirectories(path.getParent());
            try (OutputStream output =
                            new CheckedOutputStream(DiskFiles.newOutputStream(path, IoClass.LOAD), checksum);
                    SpillAllocator allocator =
                            new SpillAllocator(METADATA_HEAP_BYTES, () -> Path.of(path + ".metadata.tmp"));
                    Closer closer = Closer.create()) {
                ParquetWriter writer = new ParquetWriter(
                        output,
                        columns,
                        Map.of(),
                        layout.withCompression(layout.compressed() || columns.size() > MAXIMUM_NARROW_COLUMN_COUNT));
                writer.setMetadataAllocator(allocator);
                if (offsets.size() > 0) {
                    writer.setChildOffsets(offsets);
                }
                if (!layout.equals(INDEX_LAYOUT)) {
                    writer.enableValueSets();
                }
                if (layout.bufferBytes() > 0 && writer.getBufferRowCount() < WIDE_ROW_GROUP_ROW_COUNT / 2) {
                    writer.setTemporaryFile(
                            closer.register(DiskFiles.openChannel(
                                    Path.of(path + ".tmp"),
                                    IoClass.LOAD,
                                    StandardOpenOption.CREATE,
                                    StandardOpenOption.READ,
                                    StandardOpenOption.WRITE,
                                    StandardOpenOption.DELETE_ON_CLOSE)),
                            WIDE_ROW_GROUP_ROW_COUNT);
                }
                for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                    writer.write(batch);
                }
                if (interleaver != null) {
                    writer.replaceChildOffsets(interleaver.encodeOffsetsAndRuns());
                }
                FileEntry.Builder entry =
                        writer.finishIndexed().setRunCount(interleaver == null ? 0 : interleaver.getRunCount());
                return entry.setName(name)
                        .setDirectory(directory)
                        .setChecksum((int) checksum.getValue())
                        .build();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e.getMessage(), e);
        }
    }

    static int findTable(List<TableSchema> tables, String name) {
        for (int index = 0; index < tables.size(); index++) {
            if (tables.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new IllegalArgumentException("unknown table " + name);
    }
}

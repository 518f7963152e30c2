package org.skyshard.ingest.reader;

import com.google.common.collect.Lists;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.ingest.reader.column.AstropyMasks;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.DecodingLimits;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.reader.page.ConcatenatedParquet;
import org.skyshard.ingest.reader.page.DictionaryEntries;
import org.skyshard.ingest.reader.page.HardwoodPatches;
import org.skyshard.ingest.reader.page.RepagedInputFile;

/** Parquet from any writer, through the Hardwood library. A split is a run of row groups. */
public final class ParquetFormat implements TableFormat {
    /** Pandas stores the row labels under this name, unless they are a range, which depends on the rows of each file. */
    private static final String UNNAMED_INDEX = "__index_level_0__";

    interface OpenFileConsumer {
        void acceptFile(InputFile input, ParquetFileReader reader) throws IOException;
    }

    private static final long SPLIT_BYTES = 32 << 20;
    static final int MAXIMUM_BATCH_ROW_COUNT = 16_384;
    private static final int MINIMUM_BATCH_ROW_COUNT = 256;
    private static final int BATCH_VALUE_COUNT = 1 << 18;
    private static final long BATCH_TEXT_BYTES = 4 << 20;

    /** Less than half of the smallest G1 region. */
    private static final String RANGE_BYTES = "500000";

    /** Limits how many wide files this process decodes at once. A node replaces it with a pool of its tree. */
    private static volatile AdmissionQueue decoderMemory =
            AdmissionQueue.createForMemory(MemoryPool.createStandalone(64 << 20), 1 << 10);

    private static volatile boolean areDecoderSettingsFrozen;

    static {
        HardwoodPatches.applyPatches();
        // The library's only control of its read-ahead, whose default is 8 decoded pages of every column.
        System.getProperties().putIfAbsent("hardwood.internal.maxOutstanding", "2");
        // Each column holds two ranges of the file in the heap, whose default size is 128 MB.
        System.getProperties().putIfAbsent("hardwood.internal.sequentialChunkSize", RANGE_BYTES);
        System.getProperties().putIfAbsent("hardwood.internal.maxCoalescedBytes", RANGE_BYTES);
    }

    private static final HardwoodContext DECODER_POOL = HardwoodContext.create();

    private boolean isTruncatedResult;

    /** Applies to the decoder threads of this process that start from now on. */
    public static void setDecoderThreadFactory(ThreadFactory factory) {
        if (!areDecoderSettingsFrozen) {
            ((ThreadPoolExecutor) DECODER_POOL.executor()).setThreadFactory(factory);
        }
    }

    @Override
    public boolean isTruncatedResult() {
        return isTruncatedResult;
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        try (InputFile input = openInput(file);
                ParquetFileReader reader = ParquetFileReader.open(input, DECODER_POOL)) {
            ConcatenatedParquet.checkSingleFile(
                    file, input, reader.getFileMetaData().rowGroups());
            isTruncatedResult = "OVERFLOW"
                    .equals(reader.getFileMetaData().keyValueMetadata().get("skyshard.query_status"));
            checkRowCounts(
                    file,
                    reader.getFileMetaData().rowGroups(),
                    reader.getFileMetaData().numRows());
            List<ParquetColumn> fileColumns = ParquetColumn.describeAll(file, reader);
            List<ColumnSchema> columns =
                    new ArrayList<>(findMasks(reader, fileColumns).getDataColumns());
            PandasRangeIndex index = findRangeIndex(reader, fileColumns);
            if (index != null) {
                columns.add(index.getColumn());
            }
            List<String> names = ColumnNames.getNames(columns);
            Set<Integer> untypedColumns = fileColumns.stream()
                    .filter(ParquetColumn::isUntyped)
                    .map(column -> names.indexOf(column.getName()))
                    .collect(Collectors.toSet());
            return new FileLayout(
                    ParquetAnnotations.annotateColumns(
                            file, columns, reader.getFileMetaData().keyValueMetadata()),
                    untypedColumns,
                    Map.of(),
                    createSplits(reader.getFileMetaData().rowGroups()),
                    index != null
                            ? index.name()
                            : names.indexOf(UNNAMED_INDEX) == names.size() - 1 ? UNNAMED_INDEX : "",
                    List.of());
        }
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        openSplit(
                file,
                split,
                columns.size(),
                (input, reader) -> readRowGroups(file, input, reader, split, columns, consumer));
    }

    /** Waits for the memory to decode {@code columnCount} columns, and passes the open file to {@code consumer}. */
    static void openSplit(TableFile file, FileSplit split, int columnCount, OpenFileConsumer consumer)
            throws IOException {
        try (InputFile input = openInput(file);
                ParquetFileReader reader = ParquetFileReader.open(input, DECODER_POOL)) {
            long byteCount = columnCount * split.estimateColumnMemory() + estimateListPageBytes(reader, split);
            try (var _ = decoderMemory.acquireSlotsInOrder(Math.clamp(byteCount >> 10, 1, 1 << 28))) {
                consumer.acceptFile(input, reader);
            }
        } catch (InterruptedException e) {
            throw Concurrency.restoreInterrupt(e);
        }
    }

    /** A page of 1 MB holds millions of repeated list elements, and each is decoded with two levels and a dictionary index. */
    private static long estimateListPageBytes(ParquetFileReader reader, FileSplit split) {
        return reader.getFileMetaData().rowGroups().stream()
                        .filter(rowGroup -> rowGroup.numRows() > 0 && isInSplit(rowGroup, split))
                        .flatMapToLong(rowGroup -> rowGroup.columns().stream()
                                .map(ColumnChunk::metaData)
                                .mapToLong(chunk -> (chunk.numValues() - rowGroup.numRows())
                                        / (1 + (chunk.totalUncompressedSize() >> 20))))
                        .reduce(0, Math::max)
                * RepagedInputFile.DECODED_ELEMENT_BYTES;
    }

    public static void setDecoderMemory(MemoryPool pool) {
        if (!areDecoderSettingsFrozen) {
            decoderMemory = AdmissionQueue.createForMemory(pool, 1 << 10);
        }
    }

    /** Keeps the current decoder memory and thread factory when further nodes start in this process. */
    public static void freezeDecoderSettings() {
        areDecoderSettingsFrozen = true;
    }

    private static void readRowGroups(
            TableFile file,
            InputFile input,
            ParquetFileReader reader,
            FileSplit split,
            List<ColumnSchema> allColumns,
            Consumer<Batch> allColumnsConsumer)
            throws IOException {
        List<ParquetColumn> fileColumns = ParquetColumn.describeAll(file, reader);
        List<ColumnSchema> columns = new ArrayList<>(allColumns);
        Consumer<Batch> consumer = allColumnsConsumer;
        PandasRangeIndex rangeIndex = findRangeIndex(reader, fileColumns);
        int indexColumn = rangeIndex == null ? -1 : ColumnNames.find(ColumnNames.getNames(columns), rangeIndex.name());
        if (rangeIndex != null && indexColumn >= 0) {
            consumer =
                    rangeIndex.insertValues(file, split.firstRow(), columns.remove(indexColumn), indexColumn, consumer);
        }
        if (columns.isEmpty()) {
            split.emitEmptyBatches(consumer);
            return;
        }
        AstropyMasks masks = findMasks(reader, fileColumns);
        List<ColumnSchema> storedColumns = masks.addMasks(columns);
        Consumer<Batch> maskingConsumer = masks.createMaskingConsumer(columns, consumer);
        List<String> names = fileColumns.stream().map(ParquetColumn::getName).toList();
        int[] indexes = ColumnNames.findAll(
                file, names, Lists.transform(storedColumns, column -> findSource(fileColumns, names, column)));
        checkArrayLengths(file, reader, fileColumns, indexes, storedColumns);
        checkArrayBytes(file, reader, indexes, columns);
        if (input instanceof RepagedInputFile repaged) {
            IntStream.range(0, indexes.length)
                    .filter(column -> storedColumns.get(column).type().isArray())
                    .forEach(column -> repaged.limitArrayLength(indexes[column]));
        }
        AtomicLong nextRow = new AtomicLong(split.firstRow());
        readLeaves(input, reader, split, indexes, readers -> {
            int rowCount = readers.getFirst().getRecordCount();
            long firstRow = nextRow.getAndAdd(rowCount);
            List<ColumnVector> vectors = new ArrayList<>();
            for (int column = 0; column < indexes.length; column++) {
                vectors.add(fileColumns
                        .get(indexes[column])
                        .convert(readers.get(column), file, storedColumns.get(column), firstRow));
            }
            maskingConsumer.accept(new Batch(rowCount, vectors));
        });
    }

    /** A column of the type null stands for all fields that it has in other files. */
    private static ColumnSchema findSource(List<ParquetColumn> fileColumns, List<String> names, ColumnSchema column) {
        return fileColumns.stream()
                .filter(leaf -> leaf.isUntyped()
                        && ColumnSelection.matchesColumn(leaf.getName(), column.name())
                        && ColumnNames.find(names, column.name()) < 0)
                .findFirst()
                .map(leaf -> column.withName(leaf.getName()))
                .orElse(column);
    }

    /** Uses the footer, because the library decodes a whole row before its length is known. A smaller excess is reported later, with its row. */
    private static void checkArrayLengths(
            TableFile file,
            ParquetFileReader reader,
            List<ParquetColumn> fileColumns,
            int[] indexes,
            List<ColumnSchema> columns) {
        for (RowGroup rowGroup : reader.getFileMetaData().rowGroups()) {
            for (int column = 0; column < indexes.length; column++) {
                long valueCount =
                        rowGroup.columns().get(indexes[column]).metaData().numValues();
                if (columns.get(column).type().isArray()
                        && Math.ceilDiv(valueCount, 2L * ArrayEncoder.MAXIMUM_ELEMENT_COUNT) > rowGroup.numRows()) {
                    throw file.createError(
                            "column " + fileColumns.get(indexes[column]).getName() + " has " + valueCount
                                    + " elements in " + rowGroup.numRows() + " rows, so an array exceeds the limit of "
                                    + ArrayEncoder.MAXIMUM_ELEMENT_COUNT + " elements");
                }
                // An empty or NULL list also counts as a value, and an element takes at least a byte.
                file.limits().checkByteCount(valueCount - rowGroup.numRows());
            }
        }
    }

    /** Refuses an upload whose footer shows that the arrays of all columns and row groups together exceed its limit. */
    private static void checkArrayBytes(
            TableFile file, ParquetFileReader reader, int[] indexes, List<ColumnSchema> columns) {
        long byteCount = 0;
        for (int column = 0; column < columns.size(); column++) {
            DataType type = columns.get(column).type();
            if (!type.isArray()
                    || reader.getFileSchema().getColumn(indexes[column]).maxRepetitionLevel() != 1) {
                continue;
            }
            for (RowGroup rowGroup : reader.getFileMetaData().rowGroups()) {
                long elementCount =
                        rowGroup.columns().get(indexes[column]).metaData().numValues() - rowGroup.numRows();
                byteCount += Math.max(
                        0,
                        elementCount * ArrayView.getStride(type.getElementType())
                                - DecodingLimits.MAXIMUM_SHARED_BYTES * rowGroup.numRows());
            }
        }
        file.limits().checkByteCount(byteCount);
    }

    /** For each batch of {@code split}, passes the readers of the leaf columns {@code indexes} to {@code consumer}. */
    static void readLeaves(
            InputFile input,
            ParquetFileReader reader,
            FileSplit split,
            int[] indexes,
            Consumer<List<ColumnReader>> consumer)
            throws IOException {
        FileSchema schema = reader.getFileSchema();
        String[] paths = Arrays.stream(indexes)
                .mapToObj(index -> schema.getColumn(index).fieldPath().toString())
                .toArray(String[]::new);
        boolean isProjected = canProject(schema, paths);
        List<RowGroup> rowGroups = reader.getFileMetaData().rowGroups();
        removePageIndexes(rowGroups);
        int[] readIndexes = isProjected
                ? Arrays.stream(indexes).distinct().toArray()
                : IntStream.range(0, schema.getColumns().size()).toArray();
        int batchRowCount = computeBatchRowCount(rowGroups, readIndexes);
        // The library looks for a data page in a list column of an empty row group.
        rowGroups.removeIf(rowGroup -> rowGroup.numRows() == 0 || !isInSplit(rowGroup, split));
        long rowBytes = Math.max(
                estimateTextRowBytes(rowGroups, readIndexes),
                DictionaryEntries.estimateRowBytes(input, rowGroups, readIndexes));
        if (input instanceof RepagedInputFile repaged) {
            repaged.splitLargePages(
                    rowGroups,
                    Arrays.stream(readIndexes).mapToObj(schema::getColumn).toList());
            rowBytes = Math.max(rowBytes, repaged.getPeakRowBytes());
        }
        batchRowCount = Math.min(
                batchRowCount,
                computeTextRowCount(Math.max(1, rowBytes), Runtime.getRuntime().maxMemory()));
        try (ColumnReaders readers = reader.buildColumnReaders(
                        isProjected
                                ? ColumnProjection.columns(
                                        Arrays.stream(paths).distinct().toArray(String[]::new))
                                : ColumnProjection.all())
                .batchSize(batchRowCount)
                .build()) {

            while (readers.nextBatch()) {
                consumer.accept(IntStream.range(0, indexes.length)
                        .mapToObj(column -> isProjected
                                ? readers.getColumnReader(paths[column])
                                : readers.getColumnReader(indexes[column]))
                        .toList());
            }
        }
    }

    /** Returns the highest mean size of the byte arrays in a row of a row group. */
    private static long estimateTextRowBytes(List<RowGroup> rowGroups, int[] indexes) {
        return rowGroups.stream()
                .mapToLong(rowGroup -> Arrays.stream(indexes)
                                .mapToObj(index -> rowGroup.columns().get(index).metaData())
                                .filter(chunk -> chunk.type() == PhysicalType.BYTE_ARRAY)
                                .mapToLong(ColumnMetaData::totalUncompressedSize)
                                .sum()
                        / rowGroup.numRows())
                .reduce(0, Math::max);
    }

    /** A long dictionary entry is usually rare, so a batch has fewer than the minimum of rows only if their worst case endangers the heap. */
    static int computeTextRowCount(long rowBytes, long heapBytes) {
        long minimumRowCount = Math.min(MINIMUM_BATCH_ROW_COUNT, heapBytes / 32 / rowBytes);
        return Math.clamp(Math.max(BATCH_TEXT_BYTES / rowBytes, minimumRowCount), 1, MAXIMUM_BATCH_ROW_COUNT);
    }

    /** Tests the row group's midpoint, which the library's own filter would get wrong once a column chunk is replaced. */
    static boolean isInSplit(RowGroup rowGroup, FileSplit split) {
        long midpoint = getMidpoint(rowGroup);
        return midpoint >= split.startByte() && midpoint < split.endByte();
    }

    private static long getMidpoint(RowGroup rowGroup) {
        long byteCount = rowGroup.columns().stream()
                .mapToLong(chunk -> chunk.metaData().totalCompressedSize())
                .sum();
        return rowGroup.columns().getFirst().chunkStartOffset() + byteCount / 2;
    }

    /** A projection takes a dot in a name for a struct, and a name without one for the first leaf that has it at any depth. */
    private static boolean canProject(FileSchema schema, String[] paths) {
        Map<String, String> pathsByLeafName = new HashMap<>();
        schema.getColumns()
                .forEach(leaf -> pathsByLeafName.putIfAbsent(
                        leaf.name(), leaf.fieldPath().toString()));
        boolean hasDottedName = schema.getColumns().stream()
                .flatMap(leaf -> leaf.fieldPath().elements().stream())
                .anyMatch(name -> name.contains("."));
        return Arrays.stream(paths)
                .allMatch(path -> path.contains(".") ? !hasDottedName : path.equals(pathsByLeafName.get(path)));
    }

    /** With a page index, the library keeps every range that it has read until the end of the row group. */
    private static void removePageIndexes(List<RowGroup> rowGroups) {
        rowGroups.forEach(rowGroup ->
                rowGroup.columns().replaceAll(chunk -> new ColumnChunk(chunk.metaData(), null, null, null, null)));
    }

    /** Each element of a list counts as a value. */
    private static int computeBatchRowCount(List<RowGroup> rowGroups, int[] indexes) {
        long rowValueCount = rowGroups.stream()
                .filter(rowGroup -> rowGroup.numRows() > 0)
                .mapToLong(rowGroup -> Arrays.stream(indexes)
                                .mapToLong(index ->
                                        rowGroup.columns().get(index).metaData().numValues())
                                .sum()
                        / rowGroup.numRows())
                .reduce(1, Math::max);
        int minimumRowCount =
                Math.clamp((long) MINIMUM_BATCH_ROW_COUNT * indexes.length / rowValueCount, 1, MINIMUM_BATCH_ROW_COUNT);
        return Math.clamp(BATCH_VALUE_COUNT / rowValueCount, minimumRowCount, MAXIMUM_BATCH_ROW_COUNT);
    }

    static @Nullable PandasRangeIndex findRangeIndex(ParquetFileReader reader, List<ParquetColumn> columns) {
        return PandasRangeIndex.findIndex(
                reader.getFileMetaData(),
                columns.stream().map(ParquetColumn::getName).toList());
    }

    private static AstropyMasks findMasks(ParquetFileReader reader, List<ParquetColumn> columns) {
        return new AstropyMasks(
                columns.stream()
                        .map(column -> new ColumnSchema(column.getName(), column.getType()))
                        .toList(),
                reader.getFileMetaData().keyValueMetadata().containsKey(ParquetAnnotations.ASTROPY_METADATA_KEY));
    }

    /** A wrong {@code fileRowCount} alone is accepted, because only the row groups are read. */
    private static void checkRowCounts(TableFile file, List<RowGroup> rowGroups, long fileRowCount) throws IOException {
        long rowCount = rowGroups.stream().mapToLong(RowGroup::numRows).sum();
        if (rowCount == 0 || rowCount != fileRowCount) {
            checkFooterSyntax(file);
        }
        if (rowCount != fileRowCount && !rowGroups.stream().allMatch(ParquetFormat::matchesValueCount)) {
            throw file.createError("the Parquet footer is damaged: num_rows is " + fileRowCount
                    + ", but the row groups have " + rowCount + " rows");
        }
    }

    private static boolean matchesValueCount(RowGroup rowGroup) {
        return rowGroup.columns().stream().anyMatch(chunk -> chunk.metaData().numValues() == rowGroup.numRows());
    }

    /** Hardwood substitutes 0 or an empty list for a missing required field, which the Thrift parser refuses. */
    private static void checkFooterSyntax(TableFile file) throws IOException {
        byte[] footer;
        try (InputFile input = openInput(file)) {
            input.open();
            long footerEnd = input.length() - 2 * Integer.BYTES;
            footer = new byte
                    [input.readRange(footerEnd, Integer.BYTES)
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .getInt()];
            input.readRange(footerEnd - footer.length, footer.length).get(footer);
        }
        try {
            Util.readFileMetaData(new ByteArrayInputStream(footer));
        } catch (IOException _) {
            throw file.createError("the Parquet footer is damaged: a required field is missing or malformed");
        }
    }

    static ParquetFileReader open(TableFile file) throws IOException {
        return ParquetFileReader.open(openInput(file), DECODER_POOL);
    }

    private static InputFile openInput(TableFile file) throws IOException {
        if (file.isCompressed()) {
            throw file.createError("Parquet needs random access; decompress the file with gunzip, bunzip2 or unxz");
        }
        return file.spillContext() == null ? file.openParquet() : new RepagedInputFile(file, file.spillContext());
    }

    /**
     * A row group belongs to the byte range that holds its midpoint. The footer may list row groups in another order than the
     * file's, so a split ends only at an offset that separates all earlier row groups from all later ones.
     */
    private static List<FileSplit> createSplits(List<RowGroup> allRowGroups) {
        List<RowGroup> rowGroups =
                allRowGroups.stream().filter(rowGroup -> rowGroup.numRows() > 0).toList();
        long[] laterStartBytes = new long[rowGroups.size()];
        long minimumStartByte = Long.MAX_VALUE;
        for (int index = rowGroups.size() - 1; index >= 0; index--) {
            laterStartBytes[index] = minimumStartByte;
            minimumStartByte = Math.min(
                    minimumStartByte, rowGroups.get(index).columns().getFirst().chunkStartOffset());
        }
        List<FileSplit> splits = new ArrayList<>();
        long maximumMidpoint = 0;
        long firstRow = 0;
        long rowCount = 0;
        long startByte = 0;
        for (int index = 0; index < rowGroups.size(); index++) {
            rowCount += rowGroups.get(index).numRows();
            maximumMidpoint = Math.max(maximumMidpoint, getMidpoint(rowGroups.get(index)));
            long endByte = laterStartBytes[index];
            if (endByte > maximumMidpoint && endByte - startByte >= SPLIT_BYTES) {
                splits.add(new FileSplit(firstRow, rowCount, startByte, endByte, false, DateOrder.UNKNOWN, rowCount));
                firstRow += rowCount;
                rowCount = 0;
                startByte = endByte;
            }
        }
        return splits;
    }
}

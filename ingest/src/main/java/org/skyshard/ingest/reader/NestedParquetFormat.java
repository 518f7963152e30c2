package org.skyshard.ingest.reader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** The elements of a Parquet file's nested column, a struct of lists or a list of structs, as rows. A split counts elements. */
final class NestedParquetFormat implements TableFormat {
    /**
     * The columns of the child table.
     *
     * @param leaves all leaf columns of the file
     * @param leafIndexes for each of {@code columns}, an index in {@code leaves} or {@link #RANGE_INDEX}
     * @param countingLeaf the smallest repeated leaf, whose offsets give each parent's number of elements, or a column of the type null
     */
    private record Fields(
            List<ParquetColumn> leaves, List<ColumnSchema> columns, List<Integer> leafIndexes, int countingLeaf) {}

    /** Marks a parent ID that is a {@link PandasRangeIndex}. */
    private static final int RANGE_INDEX = -1;

    /** Reads one leaf, because the footer counts an empty or NULL list as a value. */
    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        Fields fields;
        FileLayout parents = new ParquetFormat().inspect(file);
        try (ParquetFileReader reader = ParquetFormat.open(file)) {
            fields = findFields(file, reader);
        }
        List<FileSplit> splits = new ArrayList<>();
        AtomicLong endRow = new AtomicLong();
        for (FileSplit split :
                fields.leaves.get(fields.countingLeaf).isRepeated() ? parents.splits() : List.<FileSplit>of()) {
            long firstRow = endRow.get();
            read(file, split, List.of(), rows -> endRow.addAndGet(rows.rowCount()));
            long rowCount = endRow.get() - firstRow;
            if (rowCount == 0) {
                // A load skips an empty split, so this compares the lengths of its other lists.
                read(file, split, fields.columns, _ -> {});
            }
            splits.add(new FileSplit(
                    firstRow, rowCount, split.startByte(), split.endByte(), false, DateOrder.UNKNOWN, rowCount));
        }
        return new FileLayout(
                annotateFields(fields, parents.columns()),
                IntStream.range(0, fields.columns.size())
                        .filter(column -> fields.leafIndexes.get(column) != RANGE_INDEX
                                && fields.leaves
                                        .get(fields.leafIndexes.get(column))
                                        .isUntyped())
                        .boxed()
                        .collect(Collectors.toSet()),
                splits);
    }

    /** Gives each field the annotations and the frame that it has as one of {@code parentColumns}. */
    private static List<ColumnSchema> annotateFields(Fields fields, List<ColumnSchema> parentColumns) {
        Map<String, ColumnSchema> sources = new HashMap<>();
        parentColumns.forEach(column -> sources.put(column.name(), column));
        return Streams.zip(fields.columns.stream(), fields.leafIndexes.stream(), (column, leaf) -> {
                    ColumnSchema source = leaf == RANGE_INDEX
                            ? column
                            : sources.getOrDefault(fields.leaves.get(leaf).getName(), column);
                    return column.withAnnotations(source.unit(), source.ucd(), source.description())
                            .withCoordinate(source.coordinate());
                })
                .toList();
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        ParquetFormat.openSplit(file, split, columns.size() + 1, (input, reader) -> {
            Fields fields = findFields(file, reader);
            int[] leafIndexes = Arrays.stream(ColumnNames.findAll(file, ColumnNames.getNames(fields.columns), columns))
                    .map(fields.leafIndexes::get)
                    .toArray();
            int[] readIndexes = IntStream.concat(IntStream.of(fields.countingLeaf), Arrays.stream(leafIndexes))
                    .filter(index -> index != RANGE_INDEX)
                    .distinct()
                    .toArray();
            PandasRangeIndex rangeIndex = ParquetFormat.findRangeIndex(reader, fields.leaves);
            AtomicLong nextParent = new AtomicLong(reader.getFileMetaData().rowGroups().stream()
                    .takeWhile(rowGroup -> rowGroup.numRows() == 0 || !ParquetFormat.isInSplit(rowGroup, split))
                    .mapToLong(RowGroup::numRows)
                    .sum());
            AtomicLong nextRow = new AtomicLong(split.firstRow());
            ParquetFormat.readLeaves(input, reader, split, readIndexes, readers -> {
                int parentCount = readers.getFirst().getRecordCount();
                int[] offsets = ParquetColumn.getListOffsets(readers.getFirst());
                long firstParent = nextParent.getAndAdd(parentCount);
                long firstRow = nextRow.getAndAdd(offsets[parentCount]);
                List<ColumnVector> vectors = new ArrayList<>();
                for (int column = 0; column < leafIndexes.length; column++) {
                    ColumnSchema target = columns.get(column);
                    if (leafIndexes[column] == RANGE_INDEX) {
                        vectors.add(repeatValues(
                                requireNonNull(rangeIndex).computeValues(file, target, firstParent, parentCount),
                                offsets));
                        continue;
                    }
                    ParquetColumn leaf = fields.leaves.get(leafIndexes[column]);
                    ColumnReader values = readers.get(Ints.indexOf(readIndexes, leafIndexes[column]));
                    if (!leaf.isRepeated()) {
                        vectors.add(repeatValues(
                                leaf.convert(values, file, target, firstParent, row -> offsets[row] < offsets[row + 1]),
                                offsets));
                        continue;
                    }
                    int mismatch = Arrays.mismatch(offsets, ParquetColumn.getListOffsets(values));
                    if (mismatch >= 0) {
                        throw file.createError(
                                firstParent + mismatch - 1,
                                leaf.getName(),
                                "the list differs in length from that of "
                                        + fields.leaves.get(fields.countingLeaf).getName());
                    }
                    vectors.add(leaf.convertElements(values, file, target, firstRow));
                }
                emitRows(new Batch(offsets[parentCount], vectors), consumer);
            });
        });
    }

    private static void emitRows(Batch rows, Consumer<Batch> consumer) {
        for (int row = 0; row < rows.rowCount(); row += ParquetFormat.MAXIMUM_BATCH_ROW_COUNT) {
            int rowCount = Math.min(ParquetFormat.MAXIMUM_BATCH_ROW_COUNT, rows.rowCount() - row);
            consumer.accept(rowCount == rows.rowCount() ? rows : Batches.slice(rows, row, rowCount));
        }
    }

    private static ColumnVector repeatValues(ColumnVector parentValues, int[] offsets) {
        int[] parents = new int[offsets[offsets.length - 1]];
        for (int parent = 0; parent + 1 < offsets.length; parent++) {
            Arrays.fill(parents, offsets[parent], offsets[parent + 1], parent);
        }
        return Vectors.gather(parentValues, parents, parents.length);
    }

    /** The parent ID comes first. A field of the same name keeps its prefix, since it may be the element's own ID. */
    private static Fields findFields(TableFile file, ParquetFileReader reader) {
        String nestedName = file.selection().nestedColumn();
        List<ParquetColumn> leaves = ParquetColumn.describeAll(file, reader);
        List<String> names = leaves.stream().map(ParquetColumn::getName).toList();
        List<Integer> fieldIndexes = IntStream.range(0, leaves.size())
                .filter(index -> ColumnSelection.matchesColumn(nestedName, names.get(index)))
                .boxed()
                .toList();
        int countingLeaf = fieldIndexes.stream()
                .filter(index -> leaves.get(index).isRepeated()
                        || fieldIndexes.size() == 1 && leaves.get(index).isUntyped())
                .min(Comparator.comparingLong(index -> reader.getFileMetaData().rowGroups().stream()
                        .mapToLong(rowGroup ->
                                rowGroup.columns().get(index).metaData().totalCompressedSize())
                        .sum()))
                .orElseThrow(() -> file.createError("nested_column '" + nestedName
                        + "' is no struct of lists or list of structs in this file; its columns are "
                        + String.join(", ", names) + ColumnSelection.FLAT_FILE_HINT));
        List<ColumnSchema> columns = new ArrayList<>();
        List<Integer> leafIndexes = new ArrayList<>();
        String sourceName = file.selection().parentIdColumn();
        String storedName = file.selection().storedParentIdColumn();
        String parentIdName = storedName.isEmpty() ? sourceName : storedName;
        PandasRangeIndex rangeIndex = ParquetFormat.findRangeIndex(reader, leaves);
        for (String name : List.of(sourceName, parentIdName)) {
            int parentIdLeaf = ColumnNames.find(names, name);
            if (parentIdLeaf >= 0 && !leaves.get(parentIdLeaf).isRepeated()) {
                columns.add(new ColumnSchema(
                        names.get(parentIdLeaf), leaves.get(parentIdLeaf).getType()));
                leafIndexes.add(parentIdLeaf);
                break;
            }
            if (rangeIndex != null && rangeIndex.name().equalsIgnoreCase(name)) {
                columns.add(rangeIndex.getColumn());
                leafIndexes.add(RANGE_INDEX);
                break;
            }
        }
        if (!storedName.isEmpty()) {
            columns.replaceAll(column -> column.withName(storedName));
        }
        boolean hasParentId = !columns.isEmpty();
        for (int index : fieldIndexes) {
            String name = names.get(index);
            String fieldName = name.length() == nestedName.length() ? name : name.substring(nestedName.length() + 1);
            columns.add(new ColumnSchema(
                    hasParentId && fieldName.equalsIgnoreCase(parentIdName) ? name : fieldName,
                    leaves.get(index).getElementType()));
            leafIndexes.add(index);
        }
        return new Fields(leaves, columns, leafIndexes, countingLeaf);
    }
}

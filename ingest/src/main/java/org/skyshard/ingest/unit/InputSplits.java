package org.skyshard.ingest.unit;

import com.google.common.collect.ContiguousSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.s3.S3Object;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.FileColumns;
import org.skyshard.ingest.proto.FileInspection;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.CdsReadMe;
import org.skyshard.ingest.reader.HivePartitions;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.TableEntries;

/** Converts input files and their layouts to and from messages. */
public final class InputSplits {
    private static final int SOURCE_ROW_BITS = 40;
    private static final int PREFETCHED_FILE_COUNT = 8;

    private InputSplits() {}

    /** Returns a split without rows that identifies the file's present contents by size and times. */
    public static InputSplit describeFile(int table, TableFile file) {
        try {
            // A corrected ReadMe changes the rows of its data files.
            Path readMePath = CdsReadMe.findPath(file);
            InputSplit.Builder split = InputSplit.newBuilder()
                    .setTable(table)
                    .setPath(file.path().toString())
                    .setName(file.name())
                    .putAllReadOptions(file.options().formatScalarOptions())
                    .addAllColumnNames(file.options().columnNames())
                    .setNestedColumn(file.selection().nestedColumn())
                    .setParentIdColumn(file.selection().parentIdColumn())
                    .setStoredParentIdColumn(file.selection().storedParentIdColumn())
                    .addAllExcludedColumns(file.selection().excludedColumns())
                    .setInheritsExclusions(file.selection().inheritsExclusions());
            if (file.path() instanceof S3Path path) {
                S3Object object = path.describeObject();
                split.setFileSize(object.size()).addEntityTags(object.entityTag());
                if (readMePath instanceof S3Path readMe) {
                    split.addEntityTags(readMe.describeObject().entityTag());
                }
                return split.build();
            }
            BasicFileAttributes attributes = Files.readAttributes(file.path(), BasicFileAttributes.class);
            return split.setFileSize(attributes.size())
                    .setModifiedMillis(attributes.lastModifiedTime().toMillis())
                    .setChangedNanos(Math.max(
                            getChangedNanos(file.path()), readMePath == null ? 0 : getChangedNanos(readMePath)))
                    .build();
        } catch (IOException e) {
            throw file.createError(
                    "cannot access " + file.path() + "; the coordinator and all workers must see the same files");
        }
    }

    private static long getChangedNanos(Path path) throws IOException {
        return ((FileTime) Files.getAttribute(path, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    private static void checkUnchanged(InputSplit split) {
        // Each request for an object names its version, but those for a ReadMe do not.
        if (split.getEntityTagsCount() != 1) {
            checkUnchanged(split, describeFile(split.getTable(), getFile(split)));
        }
    }

    /** Throws INVALID_INPUT if {@code present} has another file size, modification time or entity tag than {@code split}. */
    public static void checkUnchanged(InputSplit split, InputSplit present) {
        if (!present.getEntityTagsList().equals(split.getEntityTagsList())) {
            throw getFile(split).createError("the object or its ReadMe changed during the load");
        }
        if (present.getFileSize() != split.getFileSize() || present.getModifiedMillis() != split.getModifiedMillis()) {
            throw getFile(split)
                    .createError(
                            "the file changed during the load, or differs between machines in size or modification time");
        }
    }

    /** Runs {@code read}. A change of the file before or during it is the error, whatever else it has caused. */
    private static <T> T readUnchanged(InputSplit split, Supplier<T> read) {
        checkUnchanged(split);
        try {
            return read.get();
        } finally {
            checkUnchanged(split);
        }
    }

    public static TableFile getFile(InputSplit split) {
        return getFile(split, S3Path.parsePath(split.getPath()));
    }

    /** As {@link #getFile(InputSplit)}, but an object is read in the version that {@code split} describes. */
    private static TableFile getFileVersion(InputSplit split) {
        Path path = S3Path.parsePath(split.getPath());
        return getFile(
                split,
                path instanceof S3Path object ? object.withVersion(split.getFileSize(), split.getEntityTags(0)) : path);
    }

    private static TableFile getFile(InputSplit split, Path path) {
        ReadOptions options = ReadOptions.NONE.withColumnNames(split.getColumnNamesList());
        for (Map.Entry<String, String> option : split.getReadOptionsMap().entrySet()) {
            options = options.withOption(option.getKey(), option.getValue());
        }
        return new TableFile(path, split.getName())
                .withOptions(options)
                .withSelection(new ColumnSelection(
                        split.getNestedColumn(),
                        split.getParentIdColumn(),
                        split.getStoredParentIdColumn(),
                        split.getExcludedColumnsList(),
                        split.getInheritsExclusions()));
    }

    public static FileSplit toFileSplit(InputSplit split) {
        return new FileSplit(
                split.getFirstRow(),
                split.getRowCount(),
                split.getStartByte(),
                split.getEndByte(),
                split.getDecimalComma(),
                DateOrder.values()[split.getDateOrder()],
                split.getRowGroupRowCount(),
                split.getHeaderOffset());
    }

    /** See {@link TableFiles#read}. */
    public static void readSplit(InputSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        readSplit(split, columns, null, consumer);
    }

    /** See {@link TableFile#spillContext}. */
    static void readSplit(
            InputSplit split,
            List<ColumnSchema> columns,
            @Nullable ExecutionContext spillContext,
            Consumer<Batch> consumer) {
        List<ColumnSchema> storedColumns = new ArrayList<>(columns);
        int idIndex = split.getGeneratedIdColumn().isEmpty()
                ? -1
                : ColumnNames.getNames(columns).indexOf(split.getGeneratedIdColumn());
        if (idIndex >= 0) {
            storedColumns.remove(idIndex);
        }
        readUnchanged(split, () -> {
            HivePartitions.readSplit(
                    getFileVersion(split).withSpillContext(spillContext),
                    toFileSplit(split),
                    storedColumns,
                    split.getPartitionColumnsList(),
                    idIndex < 0 ? consumer : GeneratedIds.insertIds(split, idIndex, consumer));
            return split;
        });
    }

    /** Returns a message that holds only the columns. */
    public static TableEntry toEntry(List<ColumnSchema> columns) {
        return TableEntries.toEntry(new TableSchema("", TableKind.ATTACHED, "", columns, 0, 0, 0, "", 0, List.of()));
    }

    public static long countRows(UnitRequest unit) {
        return unit.getSplitsList().stream().mapToLong(InputSplit::getRowCount).sum();
    }

    /** Returns the <em>source</em> of a row of a unit's splits: a number that identifies it, in input order. */
    public static long getSource(int unit, long unitRow) {
        return (long) unit << SOURCE_ROW_BITS | unitRow;
    }

    /** Returns the first argument of {@link #getSource}. */
    static int getSourceUnit(long source) {
        return (int) (source >>> SOURCE_ROW_BITS);
    }

    /** Returns the second argument of {@link #getSource}. */
    static long getSourceRow(long source) {
        return source & ((1L << SOURCE_ROW_BITS) - 1);
    }

    /** Returns the split that holds a source, with that row as its first row. */
    public static InputSplit findSource(List<UnitRequest> units, long source) {
        long row = getSourceRow(source);
        for (InputSplit split : units.get(getSourceUnit(source)).getSplitsList()) {
            if (row < split.getRowCount()) {
                return split.toBuilder().setFirstRow(split.getFirstRow() + row).build();
            }
            row -= split.getRowCount();
        }
        throw new IllegalArgumentException("no split holds source " + source);
    }

    /** The unit of the phase INSPECT. It adds those of the table's {@code partitionColumns} that a file lacks, and reports no inferred types if the base has the types. */
    public static UnitResult inspectFiles(UnitRequest unit, List<ColumnSchema> partitionColumns, boolean isAppended) {
        UnitResult.Builder result = UnitResult.newBuilder();
        FileColumns previousColumns = FileColumns.getDefaultInstance();
        int prefetchedCount = 0;
        for (InputSplit file : unit.getSplitsList()) {
            while (prefetchedCount < Math.min(unit.getSplitsCount(), result.getFilesCount() + PREFETCHED_FILE_COUNT)) {
                if (getFileVersion(unit.getSplits(prefetchedCount++)).path() instanceof S3Path object) {
                    object.prefetchEnds();
                }
            }
            TableFile input =
                    getFileVersion(file).withSelection(getFile(file).selection().allowAbsentExclusions());
            FileLayout layout = readUnchanged(
                    file, () -> GeometryConverter.inspectColumns(input, TableFiles.inspect(input, isAppended)));
            if (ColumnNames.find(ColumnNames.getNames(partitionColumns), layout.derivedColumn()) >= 0) {
                layout = layout.withoutDerivedColumn();
            }
            List<String> storedNames = ColumnNames.getNames(layout.columns());
            List<ColumnSchema> addedColumns = partitionColumns.stream()
                    .filter(column -> ColumnNames.find(storedNames, column.name()) < 0)
                    .toList();
            FileColumns columns = FileColumns.newBuilder()
                    .setSchema(toEntry(Stream.concat(layout.columns().stream(), addedColumns.stream())
                            .toList()))
                    .addAllUntypedColumns(layout.untypedColumns())
                    .addAllUntypedColumns(ContiguousSet.closedOpen(
                            storedNames.size(), storedNames.size() + (isAppended ? addedColumns.size() : 0)))
                    .putAllTypeErrors(layout.typeErrors())
                    .setDerivedColumn(layout.derivedColumn())
                    .addAllAbsentExclusions(layout.absentExclusions())
                    .build();
            FileInspection.Builder inspection = result.addFilesBuilder();
            if (!columns.equals(previousColumns)) {
                inspection.setColumns(columns);
            }
            previousColumns = columns;
            joinSplits(layout.splits(), unit.getSplitBytes())
                    .forEach(split ->
                            inspection.addSplits(split.addAllPartitionColumns(ColumnNames.getNames(addedColumns))));
        }
        return result.build();
    }

    /** The result has no splits. */
    public static FileLayout toLayout(FileColumns columns) {
        return new FileLayout(
                TableEntries.toSchema(columns.getSchema()).columns(),
                Set.copyOf(columns.getUntypedColumnsList()),
                columns.getTypeErrorsMap(),
                List.of(),
                columns.getDerivedColumn(),
                columns.getAbsentExclusionsList());
    }

    /** Joins consecutive splits until they have {@code splitBytes}, and omits empty ones. */
    private static List<InputSplit.Builder> joinSplits(List<FileSplit> splits, long splitBytes) {
        List<InputSplit.Builder> joined = new ArrayList<>();
        for (FileSplit split : splits) {
            if (joined.isEmpty() || split.startByte() - joined.getLast().getStartByte() >= splitBytes) {
                joined.add(InputSplit.newBuilder()
                        .setFirstRow(split.firstRow())
                        .setStartByte(split.startByte())
                        .setHeaderOffset(split.headerOffset())
                        .setDecimalComma(split.decimalComma())
                        .setDateOrder(split.dateOrder().ordinal()));
            }
            InputSplit.Builder last = joined.getLast();
            last.setRowCount(last.getRowCount() + split.rowCount())
                    .setEndByte(split.endByte())
                    .setRowGroupRowCount(Math.max(last.getRowGroupRowCount(), split.rowGroupRowCount()));
        }
        joined.removeIf(split -> split.getRowCount() == 0);
        return joined;
    }
}

package org.skyshard.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.ColumnNames;
import org.skyshard.ingest.reader.DateOrder;
import org.skyshard.ingest.reader.FileLayout;
import org.skyshard.ingest.reader.FileSplit;
import org.skyshard.ingest.reader.HivePartitions;
import org.skyshard.ingest.reader.TableFile;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.storage.TableEntries;
import org.skyshard.storage.TableEntry;

/** Converts input files and their layouts to and from messages. */
public final class InputSplits {
    private InputSplits() {}

    /** Returns a split without rows that identifies the file's present contents by size and modification time. */
    public static InputSplit describeFile(int table, TableFile file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file.path(), BasicFileAttributes.class);
            return InputSplit.newBuilder()
                    .setTable(table)
                    .setPath(file.path().toString())
                    .setName(file.name())
                    .setFileSize(attributes.size())
                    .setModifiedMillis(attributes.lastModifiedTime().toMillis())
                    .build();
        } catch (IOException e) {
            throw file.createError(
                    "cannot access " + file.path() + "; the coordinator and all workers must see the same files");
        }
    }

    public static void checkUnchanged(InputSplit split) {
        InputSplit present = describeFile(split.getTable(), getFile(split));
        if (present.getFileSize() != split.getFileSize() || present.getModifiedMillis() != split.getModifiedMillis()) {
            throw getFile(split)
                    .createError(
                            "the file changed during the load, or differs between machines in size or modification time");
        }
    }

    public static TableFile getFile(InputSplit split) {
        return new TableFile(Path.of(split.getPath()), split.getName());
    }

    public static FileSplit toFileSplit(InputSplit split) {
        return new FileSplit(
                split.getFirstRow(),
                split.getRowCount(),
                split.getStartByte(),
                split.getEndByte(),
                split.getDecimalComma(),
                DateOrder.values()[split.getDateOrder()],
                split.getColumnar());
    }

    /** See {@link TableFiles#read}. */
    public static void readSplit(InputSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        HivePartitions.readSplit(
                getFile(split), toFileSplit(split), columns, split.getPartitionColumnsList(), consumer);
    }

    /** Returns a message that holds only the columns. */
    public static TableEntry toEntry(List<ColumnSchema> columns) {
        return TableEntries.toEntry(new TableSchema("", TableKind.ATTACHED, "", columns, 0, 0, 0, "", 0, List.of()));
    }

    /** The unit of the phase INSPECT. It adds those of the table's {@code partitionColumns} that the file lacks. */
    public static UnitResult inspectFile(InputSplit file, List<ColumnSchema> partitionColumns) {
        checkUnchanged(file);
        FileLayout layout = TableFiles.inspect(getFile(file));
        UnitResult.Builder result = UnitResult.newBuilder()
                .addAllUntypedColumns(layout.untypedColumns())
                .putAllTypeErrors(layout.typeErrors());
        List<String> storedNames = ColumnNames.getNames(layout.columns());
        List<ColumnSchema> addedColumns = partitionColumns.stream()
                .filter(column -> ColumnNames.find(storedNames, column.name()) < 0)
                .toList();
        result.setFileSchema(toEntry(
                Stream.concat(layout.columns().stream(), addedColumns.stream()).toList()));
        for (FileSplit split : layout.splits()) {
            result.addSplits(file.toBuilder()
                    .addAllPartitionColumns(ColumnNames.getNames(addedColumns))
                    .setFirstRow(split.firstRow())
                    .setRowCount(split.rowCount())
                    .setStartByte(split.startByte())
                    .setEndByte(split.endByte())
                    .setDecimalComma(split.decimalComma())
                    .setDateOrder(split.dateOrder().ordinal())
                    .setColumnar(split.columnar()));
        }
        return result.build();
    }

    /** Restores the layout from the result of {@link #inspectFile}. */
    public static FileLayout toLayout(UnitResult result) {
        return new FileLayout(
                TableEntries.toSchema(result.getFileSchema()).columns(),
                Set.copyOf(result.getUntypedColumnsList()),
                result.getTypeErrorsMap(),
                result.getSplitsList().stream().map(InputSplits::toFileSplit).toList());
    }
}

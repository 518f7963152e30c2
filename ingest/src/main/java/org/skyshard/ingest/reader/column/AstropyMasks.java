package org.skyshard.ingest.reader.column;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;

/**
 * Astropy writes a masked column to Parquet, and on request to FITS and ECSV, without NULLs: {@code x} holds arbitrary
 * values where it is masked, and a column {@code x.mask} of Booleans, or of arrays of them, marks those.
 */
public final class AstropyMasks {
    private static final String SUFFIX = ".mask";

    private final List<ColumnSchema> fileColumns;
    private final List<String> fileNames;
    private final Set<String> maskNames;

    /** A file has masks only if it has astropy's description of serialized columns. */
    public AstropyMasks(List<ColumnSchema> fileColumns, boolean hasAstropyMetadata) {
        this.fileColumns = fileColumns;
        fileNames = ColumnNames.getNames(fileColumns);
        Set<String> names = hasAstropyMetadata ? Set.copyOf(fileNames) : Set.of();
        maskNames = names.stream()
                .map(name -> name + SUFFIX)
                .filter(names::contains)
                .collect(Collectors.toSet());
    }

    /** Returns the file's columns without the masks. */
    public List<ColumnSchema> getDataColumns() {
        return fileColumns.stream()
                .filter(column -> !maskNames.contains(column.name()))
                .toList();
    }

    /** Returns the columns to read from the file: {@code columns}, and then their masks. */
    public List<ColumnSchema> addMasks(List<ColumnSchema> columns) {
        List<ColumnSchema> storedColumns = new ArrayList<>(columns);
        for (int column : findMaskedColumns(columns)) {
            storedColumns.add(fileColumns.get(fileNames.indexOf(getMaskName(columns.get(column)))));
        }
        return storedColumns;
    }

    /** Returns a consumer of the columns of {@link #addMasks}, which passes {@code columns} to {@code consumer}. */
    public Consumer<Batch> createMaskingConsumer(List<ColumnSchema> columns, Consumer<Batch> consumer) {
        int[] maskedColumns = findMaskedColumns(columns);
        List<DataType> storedTypes = ColumnTypes.getTypes(addMasks(columns));
        return batch -> {
            List<ColumnVector> vectors = new ArrayList<>(batch.columns().subList(0, columns.size()));
            int maskIndex = columns.size();
            for (int column : maskedColumns) {
                vectors.set(
                        column,
                        applyMask(
                                vectors.get(column),
                                columns.get(column).type(),
                                batch.getColumn(maskIndex),
                                storedTypes.get(maskIndex++),
                                batch.rowCount()));
            }
            consumer.accept(new Batch(batch.rowCount(), vectors));
        };
    }

    private int[] findMaskedColumns(List<ColumnSchema> columns) {
        return IntStream.range(0, columns.size())
                .filter(column -> !maskNames.isEmpty() && maskNames.contains(getMaskName(columns.get(column))))
                .toArray();
    }

    private String getMaskName(ColumnSchema column) {
        int index = ColumnNames.find(fileNames, column.name());
        return (index < 0 ? column.name() : fileNames.get(index)) + SUFFIX;
    }

    private static ColumnVector applyMask(
            ColumnVector values, DataType type, ColumnVector storedMask, DataType maskType, int rowCount) {
        if (type.isArray() && maskType == DataType.BOOLEAN_ARRAY) {
            return maskElements(values, type, storedMask, rowCount);
        }
        ColumnVector mask = maskType.isArray() ? ArrayText.formatArrays(storedMask, maskType, rowCount) : storedMask;
        ColumnBuilder builder = ColumnBuilder.create(type);
        for (int row = 0; row < rowCount; row++) {
            if (Boolean.TRUE.equals(mask.getObject(row))) {
                builder.appendNull();
            } else if (!type.isArray()
                    && mask.getObject(row) instanceof String flags
                    && values.getObject(row) instanceof String array) {
                builder.appendObject(ArrayText.applyMask(array, flags));
            } else {
                builder.appendRow(values, row);
            }
        }
        return builder.build();
    }

    private static ColumnVector maskElements(ColumnVector values, DataType type, ColumnVector masks, int rowCount) {
        ArrayEncoder masked = new ArrayEncoder(type);
        ArrayView array = new ArrayView(type);
        ArrayView mask = new ArrayView(DataType.BOOLEAN_ARRAY);
        for (int row = 0; row < rowCount; row++) {
            if (!array.selectRow(values, row)) {
                masked.appendNullArray();
                continue;
            }
            mask.selectRow(masks, row);
            BooleanColumn flags = (BooleanColumn) mask.toVector();
            for (int index = 0; index < array.getElementCount(); index++) {
                if (index < mask.getElementCount() && flags.isTrue(index)) {
                    masked.appendNull();
                } else {
                    masked.appendElements(array, index, index + 1);
                }
            }
            masked.finishArray();
        }
        return masked.getVector();
    }
}

package org.skyshard.ingest.reader;

import com.google.common.base.Utf8;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.LayerKind;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.Validity;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.reader.column.ArrayCell;
import org.skyshard.ingest.reader.column.ValueConverter;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * One leaf column of a Parquet file and its conversion to a SQL type. A struct's fields become columns named
 * {@code struct.field}; a list becomes an array, and a list of lists text, such as {@code [[1.0], [2.5]]}.
 */
final class ParquetColumn {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int MAXIMUM_LONG_DIGITS = 18;
    private static final int MAXIMUM_DECIMAL_DIGITS = 38;

    private final dev.hardwood.schema.ColumnSchema leaf;
    private final @Nullable LogicalType logicalType;

    /** DuckDB writes infinity as the largest integer, which in nanoseconds is also pandas' {@code Timestamp.max}. */
    private final boolean isFromDuckDb;

    private ParquetColumn(dev.hardwood.schema.ColumnSchema leaf, boolean isFromDuckDb) {
        this.leaf = leaf;
        this.logicalType = leaf.logicalType();
        this.isFromDuckDb = isFromDuckDb;
    }

    static List<ParquetColumn> describeAll(TableFile file, ParquetFileReader reader) {
        FileSchema schema = reader.getFileSchema();
        for (SchemaNode column : schema.getRootNode().children()) {
            if (containsVariant(column)) {
                throw file.createError("column " + column.name()
                        + " has the Parquet type VARIANT, which is not supported; cast it to JSON or to a scalar type");
            }
        }
        boolean isFromDuckDb =
                String.valueOf(reader.getFileMetaData().createdBy()).startsWith("DuckDB");
        return schema.getColumns().stream()
                .map(leaf -> new ParquetColumn(leaf, isFromDuckDb))
                .toList();
    }

    private static boolean containsVariant(SchemaNode node) {
        return node instanceof SchemaNode.GroupNode group
                && (group.isVariant() || group.children().stream().anyMatch(ParquetColumn::containsVariant));
    }

    String getPath() {
        return leaf.fieldPath().toString();
    }

    String getName() {
        String path = getPath();
        return isRepeated() ? path.replaceAll("\\.(list\\.(element|item)|key_value)(?=\\.|$)", "") : path;
    }

    boolean isUntyped() {
        return logicalType instanceof LogicalType.NullType;
    }

    DataType getType() {
        return getType(leaf.maxRepetitionLevel());
    }

    /** Returns the type of the elements of the outermost list, or the column's type if it is in no list. */
    DataType getElementType() {
        return getType(Math.max(0, leaf.maxRepetitionLevel() - 1));
    }

    private DataType getType(int listDepth) {
        return switch (listDepth) {
            case 0 -> getLeafType();
            case 1 -> getLeafType().getArrayType();
            default -> DataType.VARCHAR;
        };
    }

    private DataType getLeafType() {
        return switch (logicalType) {
            case LogicalType.IntType(int bitWidth, boolean signed) ->
                switch (signed ? bitWidth : 2 * bitWidth) {
                    case 8, 16 -> DataType.SMALLINT;
                    case 32 -> DataType.INTEGER;
                    case 64 -> DataType.BIGINT;
                    default -> DataType.DECIMAL;
                };
            case LogicalType.DecimalType(int scale, int precision) ->
                scale != 0 || precision > MAXIMUM_DECIMAL_DIGITS
                        ? DataType.DOUBLE
                        : precision <= MAXIMUM_LONG_DIGITS ? DataType.BIGINT : DataType.DECIMAL;
            case LogicalType.DateType _, LogicalType.TimestampType _ -> DataType.TIMESTAMP;
            case LogicalType.Float16Type _ -> DataType.REAL;
            case LogicalType.TimeType _ -> DataType.VARCHAR;
            case null, default ->
                switch (leaf.type()) {
                    case BOOLEAN -> DataType.BOOLEAN;
                    case INT32 -> DataType.INTEGER;
                    case INT64 -> DataType.BIGINT;
                    case INT96 -> DataType.TIMESTAMP;
                    case FLOAT -> DataType.REAL;
                    case DOUBLE -> DataType.DOUBLE;
                    case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> DataType.VARCHAR;
                };
        };
    }

    /** Returns the reader's current batch as the target's type. {@code firstRow} locates errors. */
    ColumnVector convert(ColumnReader reader, TableFile file, ColumnSchema target, long firstRow) {
        return convert(reader, file, target, firstRow, _ -> true);
    }

    /** A row that {@code isUsed} rejects may become NULL, and causes no error. */
    ColumnVector convert(ColumnReader reader, TableFile file, ColumnSchema target, long firstRow, IntPredicate isUsed) {
        int rowCount = reader.getRecordCount();
        ColumnVector vector = target.type() == getType() && reader.getLayerCount() == 0 ? wrap(reader, rowCount) : null;
        if (vector != null) {
            return vector;
        }
        ColumnBuilder builder = ColumnBuilder.create(target.type());
        ValueConverter converter = new ValueConverter(file, target, builder);
        int layer = reader.getLayerCount() - 1;
        // Layers above the only repeated one have one item for each row.
        boolean isPlainList = target.type() == getType()
                && target.type().isArray()
                && reader.getLayerKind(layer) == LayerKind.REPEATED;
        int[] offsets = isPlainList ? reader.getLayerOffsets(layer) : new int[0];
        ColumnVector elements = isPlainList && offsets[rowCount] > 0 ? wrap(reader, offsets[rowCount]) : null;
        for (int row = 0; row < rowCount; row++) {
            if (elements != null && offsets[row] < offsets[row + 1]) {
                converter.appendArray(elements, offsets[row], offsets[row + 1], firstRow + row);
            } else {
                converter.append(isUsed.test(row) ? getValue(reader, 0, row) : null, firstRow + row);
            }
        }
        return builder.build();
    }

    /** As {@link #convert}, with a row for each element of the outermost lists. */
    ColumnVector convertElements(ColumnReader reader, TableFile file, ColumnSchema target, long firstRow) {
        int listLayer = findListLayer(reader);
        int rowCount = reader.getLayerOffsets(listLayer)[reader.getRecordCount()];
        ColumnVector vector = rowCount > 0 && leaf.maxRepetitionLevel() == 1 && target.type() == getLeafType()
                ? wrap(reader, rowCount)
                : null;
        if (vector != null) {
            return vector;
        }
        ColumnBuilder builder = ColumnBuilder.create(target.type());
        ValueConverter converter = new ValueConverter(file, target, builder);
        for (int row = 0; row < rowCount; row++) {
            converter.append(getValue(reader, listLayer + 1, row), firstRow + row);
        }
        return builder.build();
    }

    /** Returns the index of each row's first element in the outermost lists of the current batch, and then the element count. */
    static int[] getListOffsets(ColumnReader reader) {
        return Arrays.copyOf(reader.getLayerOffsets(findListLayer(reader)), reader.getRecordCount() + 1);
    }

    private static int findListLayer(ColumnReader reader) {
        int layer = 0;
        while (reader.getLayerKind(layer) != LayerKind.REPEATED) {
            layer++;
        }
        return layer;
    }

    boolean isRepeated() {
        return leaf.maxRepetitionLevel() > 0;
    }

    /** Returns a vector over the reader's arrays, or null if the values need conversion. */
    private @Nullable ColumnVector wrap(ColumnReader reader, int rowCount) {
        Validity validity = reader.getLeafValidity();
        long[] nulls = validity.hasNulls()
                ? Arrays.stream(validity.words()).map(word -> ~word).toArray()
                : null;
        if (logicalType instanceof LogicalType.StringType) {
            return wrapStrings(reader, nulls, rowCount);
        }
        if (logicalType != null && !(logicalType instanceof LogicalType.IntType integer && integer.isSigned())) {
            return null;
        }
        return switch (leaf.type()) {
            case INT32 -> new IntColumn(reader.getInts(), nulls);
            case INT64 -> new LongColumn(reader.getLongs(), nulls);
            case FLOAT -> {
                float[] values = reader.getFloats();
                visitNulls(nulls, rowCount, row -> values[row] = Float.NaN);
                yield new FloatColumn(values);
            }
            case DOUBLE -> {
                double[] values = reader.getDoubles();
                visitNulls(nulls, rowCount, row -> values[row] = Double.NaN);
                yield new DoubleColumn(values);
            }
            default -> null;
        };
    }

    private static ColumnVector wrapStrings(ColumnReader reader, long @Nullable [] nulls, int rowCount) {
        byte[] data = reader.getBinaryValues();
        int[] offsets = reader.getBinaryOffsets();
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        builder.reserve(rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (Bitmaps.isSet(nulls, row)) {
                builder.appendNull();
            } else {
                builder.appendBytes(data, offsets[row], offsets[row + 1] - offsets[row]);
            }
        }
        return builder.build();
    }

    private static void visitNulls(long @Nullable [] nulls, int rowCount, IntConsumer visitor) {
        if (nulls != null) {
            BitSet.valueOf(nulls).get(0, rowCount).stream().forEach(visitor);
        }
    }

    private @Nullable Object getValue(ColumnReader reader, int layer, int index) {
        if (layer == reader.getLayerCount()) {
            return reader.getLeafValidity().isNull(index) ? null : getLeafValue(reader, index);
        }
        if (reader.getLayerValidity(layer).isNull(index)) {
            return null;
        }
        if (reader.getLayerKind(layer) != LayerKind.REPEATED) {
            return getValue(reader, layer + 1, index);
        }
        int[] offsets = reader.getLayerOffsets(layer);
        return ArrayCell.readElements(
                offsets[index + 1] - offsets[index], element -> getValue(reader, layer + 1, offsets[index] + element));
    }

    private Object getLeafValue(ColumnReader reader, int index) {
        return switch (leaf.type()) {
            case BOOLEAN -> reader.getBooleans()[index];
            case INT32 -> convertInteger(reader.getInts()[index]);
            case INT64 -> convertInteger(reader.getLongs()[index]);
            case FLOAT -> reader.getFloats()[index];
            case DOUBLE -> reader.getDoubles()[index];
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
                int[] offsets = reader.getBinaryOffsets();
                yield convertBytes(Arrays.copyOfRange(reader.getBinaryValues(), offsets[index], offsets[index + 1]));
            }
        };
    }

    private boolean isInfinite(long value) {
        return switch (logicalType) {
            case LogicalType.DateType _ -> Math.abs(value) == Integer.MAX_VALUE;
            case LogicalType.TimestampType _ -> Math.abs(value) == Long.MAX_VALUE && isFromDuckDb;
            case null, default -> false;
        };
    }

    private Object convertInteger(long value) {
        if (isInfinite(value)) {
            return value > 0 ? "infinity" : "-infinity";
        }
        return switch (logicalType) {
            case LogicalType.IntType integer
            when !integer.isSigned() ->
                leaf.type() == PhysicalType.INT32
                        ? (Object) toUnsigned((int) value, integer.bitWidth())
                        : new BigInteger(Long.toUnsignedString(value));
            case LogicalType.DecimalType decimal -> BigDecimal.valueOf(value, decimal.scale());
            case LogicalType.DateType _ -> LocalDate.ofEpochDay(value).atStartOfDay();
            case LogicalType.TimestampType timestamp ->
                LocalDate.EPOCH.atStartOfDay().plus(value, getUnit(timestamp.unit()));
            case LogicalType.TimeType time -> convertTime(Duration.of(value, getUnit(time.unit())));
            case null, default -> value;
        };
    }

    /** Some writers extend the highest bit of a narrow value as a sign. */
    private static long toUnsigned(int value, int bitWidth) {
        return value >> (bitWidth - 1) == -1 ? value & ((1L << bitWidth) - 1) : Integer.toUnsignedLong(value);
    }

    /** Fastparquet stores durations as TIME, so a value need not be within one day. */
    private static Object convertTime(Duration time) {
        return time.isNegative() || time.toDays() > 0 ? time : LocalTime.MIDNIGHT.plus(time);
    }

    private Object convertBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        if (leaf.type() == PhysicalType.INT96) {
            return LocalDate.ofEpochDay(buffer.getInt(Long.BYTES) - JULIAN_DAY_OF_EPOCH)
                    .atStartOfDay()
                    .plusNanos(buffer.getLong(0));
        }
        return switch (logicalType) {
            case LogicalType.DecimalType decimal -> new BigDecimal(new BigInteger(bytes), decimal.scale());
            case LogicalType.Float16Type _ -> Float.float16ToFloat(buffer.getShort());
            case LogicalType.IntervalType _ ->
                "P" + buffer.getInt() + "M" + buffer.getInt() + "D"
                        + Duration.ofMillis(Integer.toUnsignedLong(buffer.getInt()))
                                .toString()
                                .substring(1);
            case LogicalType.UuidType _ ->
                new UUID(buffer.order(ByteOrder.BIG_ENDIAN).getLong(), buffer.getLong());
            case null, default ->
                Utf8.isWellFormed(bytes)
                        ? new String(bytes, StandardCharsets.UTF_8)
                        : "0x" + HexFormat.of().formatHex(bytes);
        };
    }

    private static ChronoUnit getUnit(LogicalType.TimeUnit unit) {
        return switch (unit) {
            case MILLIS -> ChronoUnit.MILLIS;
            case MICROS -> ChronoUnit.MICROS;
            case NANOS -> ChronoUnit.NANOS;
        };
    }
}

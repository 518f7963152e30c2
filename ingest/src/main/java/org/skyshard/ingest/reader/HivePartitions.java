package org.skyshard.ingest.reader;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.s3.S3Path;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.column.ValueConverter;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** The columns that a Hive-partitioned table keeps in the names of directories, such as {@code band=g}. */
public final class HivePartitions {
    private static final Set<String> NULL_VALUES = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

    /** These describe the layout of a HATS catalog, not its rows. */
    private static final Set<String> HATS_KEYS = Set.of("Norder", "Dir", "Npix");

    /** The only spelling of a number, so that {@code 007} and {@code 1.10} stay text. */
    private static final Pattern CANONICAL_NUMBER =
            Pattern.compile("-?(0|[1-9][0-9]*)(\\.(0|[0-9]*[1-9]))?([eE][-+][0-9]{1,2})?");

    private HivePartitions() {}

    /**
     * Returns the partition columns of a table's files, with types that hold all their values. A key with one value is
     * skipped if a plain directory follows it in an absolute path, as in {@code /run=5/object/}, or in the path of an appended file.
     * It is never skipped if it is one of {@code baseColumns}, which the table that the files are appended to has.
     */
    public static List<ColumnSchema> findColumns(List<TableFile> files, List<String> baseColumns) {
        Map<String, List<String>> valuesByKey = new LinkedHashMap<>();
        Set<String> innerKeys = new HashSet<>();
        for (TableFile file : files) {
            List<String> directories = getDirectories(file);
            parseValues(directories)
                    .forEach((key, value) -> valuesByKey
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(value));
            innerKeys.addAll(parseValues(directories.reversed().stream()
                            .takeWhile(name -> name.indexOf('=') > 0
                                    || baseColumns.isEmpty()
                                            && !file.name().startsWith("/")
                                            && !S3Path.isUrl(file.name()))
                            .toList())
                    .keySet());
        }
        List<ColumnSchema> columns = new ArrayList<>();
        valuesByKey.forEach((key, values) -> {
            Set<String> distinctValues = new HashSet<>(values);
            if (innerKeys.contains(key)
                    || ColumnNames.find(baseColumns, key) >= 0
                    || distinctValues.size() > 1
                    || values.size() < files.size()) {
                columns.add(new ColumnSchema(
                        key,
                        distinctValues.stream()
                                .map(HivePartitions::inferType)
                                .filter(Objects::nonNull)
                                .reduce(ColumnTypes::widen)
                                .filter(type -> type != DataType.DOUBLE
                                        || distinctValues.stream().allMatch(HivePartitions::isExactDouble))
                                // Only NULLs fit any type of the base.
                                .orElse(
                                        baseColumns.isEmpty()
                                                        || distinctValues.stream()
                                                                .anyMatch(value -> inferType(value) != null)
                                                ? DataType.VARCHAR
                                                : DataType.SMALLINT)));
            }
        });
        return columns;
    }

    /**
     * Has the contract of {@link TableFiles#read}.
     *
     * @param partitionColumns the names of the columns that come from the file's path; one that the path lacks is NULL
     */
    public static void readSplit(
            TableFile file,
            FileSplit split,
            List<ColumnSchema> columns,
            List<String> partitionColumns,
            Consumer<Batch> consumer) {
        Map<String, String> values = parseValues(getDirectories(file));
        List<@Nullable ColumnVector> constants = new ArrayList<>();
        List<ColumnSchema> storedColumns = new ArrayList<>();
        for (ColumnSchema column : columns) {
            int index = ColumnNames.find(partitionColumns, column.name());
            constants.add(index < 0 ? null : convertValue(file, column, values.get(partitionColumns.get(index))));
            if (index < 0) {
                storedColumns.add(column);
            }
        }
        if (storedColumns.isEmpty()) {
            split.emitEmptyBatches(rows -> consumer.accept(insertConstants(rows, constants)));
        } else {
            TableFiles.read(file, split, storedColumns, rows -> consumer.accept(insertConstants(rows, constants)));
        }
    }

    /** Returns the text that the file's path gives to each of the columns; empty if it has none. */
    public static List<String> listValues(TableFile file, List<String> partitionColumns) {
        Map<String, String> values = parseValues(getDirectories(file));
        return partitionColumns.stream()
                .map(column -> values.getOrDefault(column, ""))
                .toList();
    }

    private static ColumnVector convertValue(TableFile file, ColumnSchema column, @Nullable String value) {
        ColumnBuilder builder = ColumnBuilder.create(column.type());
        new ValueConverter(file, column, builder)
                .append(value == null || NULL_VALUES.contains(value) ? null : value, 0);
        return builder.build();
    }

    private static Batch insertConstants(Batch rows, List<@Nullable ColumnVector> constants) {
        Iterator<ColumnVector> stored = rows.columns().iterator();
        List<ColumnVector> columns = new ArrayList<>();
        for (ColumnVector constant : constants) {
            columns.add(
                    constant == null
                            ? stored.next()
                            : Vectors.gather(constant, new int[rows.rowCount()], rows.rowCount()));
        }
        return new Batch(rows.rowCount(), columns);
    }

    private static List<String> getDirectories(TableFile file) {
        List<String> names = Splitter.on('/').splitToList(file.name());
        return names.subList(0, names.size() - 1);
    }

    private static Map<String, String> parseValues(List<String> directories) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String directory : directories) {
            int separator = directory.indexOf('=');
            if (separator > 0) {
                values.put(
                        decodeName(directory.substring(0, separator)), decodeName(directory.substring(separator + 1)));
            }
        }
        if (values.containsKey("Norder")) {
            values.keySet().removeAll(HATS_KEYS);
        }
        return values;
    }

    /** Writers percent-encode special characters, but a plus sign is never a space. */
    private static String decodeName(String text) {
        return URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    private static @Nullable DataType inferType(String value) {
        if (NULL_VALUES.contains(value)) {
            return null;
        }
        DataType type = TextValues.inferType(value);
        return ColumnTypes.isNumeric(type) && !CANONICAL_NUMBER.matcher(value).matches() ? DataType.VARCHAR : type;
    }

    private static boolean isExactDouble(String value) {
        return NULL_VALUES.contains(value)
                || BigDecimal.valueOf(Double.parseDouble(value)).compareTo(new BigDecimal(value)) == 0;
    }
}

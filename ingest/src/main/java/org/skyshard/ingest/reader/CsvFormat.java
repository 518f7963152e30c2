package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;

/** Delimited text. Types are inferred from every row, so a late value never contradicts them. */
final class CsvFormat implements TableFormat {
    /** A number whose comma could be a decimal mark or a thousands separator. */
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[-+]?[1-9][0-9]{0,2},[0-9]{3}");

    /** The type of one column, with a decimal point and with a decimal comma; null until it has a value. */
    private static final class TypeInference {
        private @Nullable DataType pointType;
        private @Nullable DataType commaType;
        private @Nullable String ambiguousNumber;
        private boolean hasDecimalComma;

        void add(String field) {
            if (pointType == DataType.VARCHAR && commaType == DataType.VARCHAR || TextValues.isNullValue(field)) {
                return;
            }
            DataType type = TextValues.inferType(field);
            pointType = pointType == null ? type : ColumnTypes.widen(pointType, type);
            if (type == DataType.VARCHAR && TextValues.isNumber(field.replace(',', '.'))) {
                type = DataType.DOUBLE;
                if (AMBIGUOUS_NUMBER.matcher(field).matches()) {
                    ambiguousNumber = field;
                } else {
                    hasDecimalComma = true;
                }
            }
            commaType = commaType == null ? type : ColumnTypes.widen(commaType, type);
        }
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        try (CsvRows rows = new CsvRows(file)) {
            List<String> names = rows.getNames();
            List<TypeInference> inferences =
                    Stream.generate(TypeInference::new).limit(names.size()).toList();
            long rowCount = 0;
            for (CsvRows.Row row; (row = rows.readRow()) != null; rowCount++) {
                for (int column = 0; column < names.size(); column++) {
                    inferences.get(column).add(row.fields().get(column).strip());
                }
            }
            boolean decimalComma = inferences.stream()
                            .anyMatch(column -> column.commaType == DataType.DOUBLE && column.hasDecimalComma)
                    && inferences.stream().noneMatch(column -> column.pointType == DataType.DOUBLE);
            List<ColumnSchema> columns = new ArrayList<>();
            Set<Integer> untypedColumns = new TreeSet<>();
            for (int column = 0; column < names.size(); column++) {
                TypeInference inference = inferences.get(column);
                if (!decimalComma
                        && inference.commaType == DataType.DOUBLE
                        && inference.ambiguousNumber != null
                        && !inference.hasDecimalComma) {
                    throw file.createError(
                            "column " + names.get(column) + ": the comma in '" + inference.ambiguousNumber
                                    + "' could be a decimal mark or a thousands separator; write numbers without thousands separators, with a decimal point");
                }
                DataType type = decimalComma ? inference.commaType : inference.pointType;
                if (type == null) {
                    untypedColumns.add(column);
                }
                columns.add(new ColumnSchema(names.get(column), type == null ? DataType.DOUBLE : type));
            }
            return new FileLayout(columns, untypedColumns, List.of(FileSplit.createWholeFile(rowCount, decimalComma)));
        }
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        try (CsvRows rows = new CsvRows(file)) {
            int[] indexes = ColumnNames.findAll(file, rows.getNames(), columns);
            RowCollector collector = new RowCollector(file, columns, consumer);
            for (CsvRows.Row row; (row = rows.readRow()) != null; collector.finishRow()) {
                for (int column = 0; column < indexes.length; column++) {
                    String field = row.fields().get(indexes[column]);
                    DataType type = columns.get(column).type();
                    if (field.isEmpty()
                            || type == DataType.VARCHAR
                                    && !row.quoted().get(indexes[column])
                                    && TextValues.isNullText(field)) {
                        collector.append(column, null);
                    } else {
                        collector.append(
                                column,
                                split.decimalComma() && ColumnTypes.isNumeric(type) ? field.replace(',', '.') : field);
                    }
                }
            }
            collector.flush();
        }
    }
}

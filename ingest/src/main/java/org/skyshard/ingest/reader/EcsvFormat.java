package org.skyshard.ingest.reader;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import uk.ac.starlink.ecsv.EcsvColumn;
import uk.ac.starlink.ecsv.EcsvFormatException;
import uk.ac.starlink.ecsv.EcsvMeta;
import uk.ac.starlink.ecsv.SnakeYamlParser;

/**
 * Astropy's Enhanced CSV. STIL parses the header only, because its row reader takes UTF-8 for ASCII and turns malformed
 * values into NULL. An array cell stays as its JSON text.
 */
final class EcsvFormat implements TableFormat {
    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        EcsvMeta header = readHeader(file);
        long rowCount = 0;
        try (CsvRows rows = new CsvRows(file, findNames(file, header))) {
            while (rows.readRow() != null) {
                rowCount++;
            }
        }
        return new FileLayout(
                Arrays.stream(header.getColumns())
                        .map(EcsvFormat::describeColumn)
                        .toList(),
                Set.of(),
                List.of(FileSplit.createWholeFile(rowCount)));
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        try (CsvRows rows = new CsvRows(file, findNames(file, readHeader(file)))) {
            int[] indexes = ColumnNames.findAll(file, rows.getNames(), columns);
            RowCollector collector = new RowCollector(file, split, columns, consumer);
            for (CsvRow row; (row = rows.readRow()) != null; collector.finishRow()) {
                for (int column = 0; column < indexes.length; column++) {
                    String field = row.fields().get(indexes[column]);
                    collector.append(column, field.isEmpty() ? null : field);
                }
            }
            collector.flush();
        }
    }

    /** The names are in the first line that is not a comment. */
    private static CsvHeader findNames(TableFile file, EcsvMeta header) throws IOException {
        Delimiter delimiter = header.getDelimiter() == ',' ? Delimiter.COMMA : Delimiter.SPACES;
        try (BufferedReader text = new BufferedReader(file.openText())) {
            long lineNumber = 1;
            for (String line; (line = text.readLine()) != null; lineNumber++) {
                if (!line.isBlank() && !line.startsWith("#")) {
                    return new CsvHeader(
                            delimiter,
                            CsvRow.parseLine(lineNumber, line, delimiter),
                            List.of(),
                            lineNumber,
                            CsvHeader.SkippedRows.NONE);
                }
            }
        }
        throw file.createError("the file has no header with column names");
    }

    private static EcsvMeta readHeader(TableFile file) throws IOException {
        try (BufferedReader text = new BufferedReader(file.openText())) {
            return new SnakeYamlParser()
                    .parseMeta(text.lines()
                            .takeWhile(line -> line.startsWith("#") || line.isBlank())
                            .filter(line -> line.startsWith("# "))
                            .map(line -> line.substring(2))
                            .dropWhile(line -> line.startsWith("%ECSV"))
                            .toArray(String[]::new));
        } catch (EcsvFormatException e) {
            throw file.createError("invalid ECSV header: " + e.getMessage());
        }
    }

    private static ColumnSchema describeColumn(EcsvColumn<?> column) {
        DataType type = switch (column.getDatatype()) {
            case "bool" -> DataType.BOOLEAN;
            case "int8", "uint8", "int16" -> DataType.SMALLINT;
            case "uint16", "int32" -> DataType.INTEGER;
            case "uint32", "int64" -> DataType.BIGINT;
            case "uint64" -> DataType.DECIMAL;
            case "float16", "float32" -> DataType.REAL;
            case "float64", "float128" -> DataType.DOUBLE;
            default -> DataType.VARCHAR;
        };
        return new ColumnSchema(
                column.getName().strip(),
                type,
                Objects.toString(column.getUnit(), ""),
                Objects.toString(
                        column.getMeta() == null ? null : column.getMeta().get("ucd"), ""),
                Objects.toString(column.getDescription(), ""));
    }
}

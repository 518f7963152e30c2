package org.skyshard.ingest.hats;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.hats.ExportManifest.Table;
import org.skyshard.ingest.manifest.HatsPartition;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.storage.parquet.NestedParquetWriter;

/** A partitioned table with a position, and the child tables that become its nested columns. */
public record HatsSchema(Table parent, List<Table> children, double marginArcsec) {
    static final String INDEX_COLUMN = "_healpix_29";

    /** Returns false if the nested column would have no field, or a load could confuse it or its parent ID with another column, or LSDB could not select a field. */
    static boolean canNest(Table parent, Table child, List<Table> siblings) {
        List<String> names = ColumnNames.getNames(parent.columns());
        int idNameColumn = findIdNameColumn(parent, child);
        return (idNameColumn < 0
                        || idNameColumn == parent.idColumn() && child.columns().size() > 1)
                && !child.name().equalsIgnoreCase(INDEX_COLUMN)
                && ColumnNames.getNames(child.columns()).stream()
                                .filter(child.columns().get(child.idColumn()).name()::equalsIgnoreCase)
                                .count()
                        == 1
                && Stream.concat(Stream.of(child.name()), ColumnNames.getNames(child.columns()).stream())
                        .noneMatch(name -> name.contains("."))
                && Stream.concat(names.stream(), siblings.stream().map(Table::name))
                        .noneMatch(name -> ColumnSelection.matchesColumn(child.name(), name)
                                || ColumnSelection.matchesColumn(name, child.name()));
    }

    /** Returns the parent and then its children. */
    public List<Table> listTables() {
        return Stream.concat(Stream.of(parent), children.stream()).toList();
    }

    /** Returns the index of the parent's own {@link #INDEX_COLUMN}, which it has if it was loaded from HATS, or -1. */
    int findStoredIndexColumn() {
        return ColumnNames.getNames(parent.columns()).indexOf(INDEX_COLUMN);
    }

    /** Returns the columns of {@code parents}. Those in which an older catalog stored its partition get the values of {@code partition}'s path. */
    List<ColumnVector> replacePartitionColumns(Batch parents, HatsPartition partition) {
        List<ColumnVector> columns = new ArrayList<>(parents.columns());
        List<String> names = ColumnNames.getNames(parent.columns());
        Map<String, Long> values = names.containsAll(List.of("Norder", "Npix"))
                ? Map.of("Norder", (long) partition.order(), "Dir", partition.getDirectory(), "Npix", partition.pixel())
                : Map.of();
        for (int index = 0; index < names.size(); index++) {
            Long value = values.get(names.get(index));
            if (value != null) {
                ColumnSchema column = parent.columns().get(index);
                List<List<Object>> rows = Collections.nCopies(parents.rowCount(), List.of(convertValue(column, value)));
                columns.set(
                        index, Batches.fromRows(List.of(column.type()), rows).getColumn(0));
            }
        }
        return columns;
    }

    private Object convertValue(ColumnSchema column, long value) {
        if ((column.type() == DataType.SMALLINT && value == (short) value)
                || (column.type() == DataType.INTEGER && value == (int) value)) {
            return (int) value;
        }
        return switch (column.type()) {
            case BIGINT -> value;
            case DECIMAL -> BigInteger.valueOf(value);
            case VARCHAR -> Long.toString(value);
            default ->
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "HATS needs the column " + column.name() + " for the partition's value " + value + ", but in "
                                + parent.name() + " it has the type " + column.type()
                                + "; load the table with exclude_columns: [Norder, Dir, Npix]");
        };
    }

    /** Returns the elements of {@code columns}, one for each column of {@code child}, without a parent ID that has the name of the parent's ID. */
    <T> List<T> selectFields(Table child, List<T> columns) {
        List<T> fields = new ArrayList<>(columns);
        if (findIdNameColumn(parent, child) >= 0) {
            fields.remove(child.idColumn());
        }
        return fields;
    }

    NestedParquetWriter.Schema toFileSchema() {
        List<ColumnSchema> columns = new ArrayList<>(parent.columns());
        if (findStoredIndexColumn() < 0) {
            columns.addFirst(new ColumnSchema(INDEX_COLUMN, DataType.BIGINT));
        }
        return new NestedParquetWriter.Schema(
                columns,
                children.stream()
                        .map(child -> new NestedParquetWriter.NestedColumn(
                                child.name(), selectFields(child, child.columns())))
                        .toList());
    }

    /** Returns the circle of the margin's radius around a row of the parent. */
    Cone getMarginCone(Batch parents, int row) {
        return new Cone(
                getCoordinate(parents, parent.raColumn(), row),
                getCoordinate(parents, parent.decColumn(), row),
                marginArcsec / 3600);
    }

    private static double getCoordinate(Batch rows, int column, int row) {
        return ((Number) requireNonNull(rows.getColumn(column).getObject(row))).doubleValue();
    }

    /** Returns the index of the parent's column that has the name of the child's parent ID, or -1. */
    private static int findIdNameColumn(Table parent, Table child) {
        return ColumnNames.find(
                ColumnNames.getNames(parent.columns()),
                child.columns().get(child.idColumn()).name());
    }
}

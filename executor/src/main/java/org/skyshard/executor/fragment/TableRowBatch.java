package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * A movable range of a table's rows, as the input of an expression graph. Column indexes are the table's. A column is
 * opened when first requested, and decoded on every request.
 */
public final class TableRowBatch implements RowBatch {
    /** The index of a virtual BIGINT column: the chunk ID in the high half, and the row's index in the low half. */
    static final int ROW_ID_COLUMN = Integer.MAX_VALUE;

    /** From this length on, decoding one parent ID for each run is faster than decoding all. */
    private static final int MINIMUM_MEAN_RUN_LENGTH = 24;

    /** Fewer rows do not repay copying a dictionary. */
    private static final int MINIMUM_CODED_ROW_COUNT = 512;

    /** The results for a larger dictionary would not stay in the cache. */
    private static final int MAXIMUM_ENTRY_COUNT = 1 << 15;

    private final Map<Integer, DictionaryCodes> codesByColumn = new HashMap<>();

    /** The columns without usable codes in the current range, and those for which that holds until the table is detached. */
    private final BitSet uncodedColumns = new BitSet();

    private final BitSet largeDictionaryColumns = new BitSet();

    private final Map<Integer, Optional<CodeMasks>> masksByColumn = new HashMap<>();
    private @Nullable TableData table;
    private long firstRowId;
    private int idColumn;
    private final RowSelection allRows = new RowSelection();
    private @Nullable ColumnReader[] readers = new ColumnReader[0];
    private final BitSet openColumns = new BitSet();
    private int firstRow;
    private @Nullable Runs idRuns;
    private final RowSelection runStarts = new RowSelection();
    private long @Nullable [] runIds;
    private @Nullable RuntimeException failure;
    private long decodeNanos;

    public TableRowBatch(TableData table, int idColumn) {
        this(table, idColumn, 0);
    }

    TableRowBatch(TableData table, int idColumn, long firstRowId) {
        this.firstRowId = firstRowId;
        this.table = table;
        this.idColumn = idColumn;
    }

    /** Moves to another table, and reuses the arrays of the readers so far. */
    public void attachTable(TableData newTable, int newIdColumn, int chunkId) {
        detachTable();
        firstRowId = (long) chunkId << Integer.SIZE;
        table = newTable;
        idColumn = newIdColumn;
    }

    /** Drops the references to the table, and resets the failure and the decoding time. */
    public void detachTable() {
        openColumns.stream().forEach(index -> getReader(index).detach());
        openColumns.clear();
        codesByColumn.clear();
        masksByColumn.clear();
        largeDictionaryColumns.clear();
        table = null;
        failure = null;
        decodeNanos = 0;
    }

    /** @param runs the runs of the ID column, if known */
    public void setRange(int rangeFirstRow, int rowCount, @Nullable Runs runs) {
        firstRow = rangeFirstRow;
        allRows.setAll(rowCount);
        idRuns = runs;
        runIds = null;
        codesByColumn.clear();
        masksByColumn.clear();
        uncodedColumns.and(largeDictionaryColumns);
    }

    /** Returns the table's indexes of the text and array columns that {@code scan} reads. */
    public static List<Integer> findBytesColumns(PlanNode scan) {
        List<Integer> columns = new ArrayList<>(0);
        for (int index = 0; index < scan.getScan().getColumnsCount(); index++) {
            if (PlanTypes.toDataType(scan.getOutputTypes(index)).isBytes()) {
                columns.add(scan.getScan().getColumns(index));
            }
        }
        return columns;
    }

    /** Returns the row count of a range from {@code rangeFirstRow}: {@code maximumRowCount}, or less if its texts or arrays are long. */
    public int limitRowCount(Collection<Integer> bytesColumns, int rangeFirstRow, int maximumRowCount) {
        int rowCount = maximumRowCount;
        for (int column : bytesColumns) {
            int candidateCount = Math.min(rowCount, getTableRowCount() - rangeFirstRow);
            if (candidateCount > 0) {
                rowCount = decodeColumn(column, reader -> reader.limitRowCount(rangeFirstRow, candidateCount));
            }
        }
        return rowCount;
    }

    public int getTableRowCount() {
        return getTable().getRowCount();
    }

    /** Returns the exception that reading a column threw, if any. */
    public @Nullable RuntimeException getFailure() {
        return failure;
    }

    public long getDecodeNanos() {
        return decodeNanos;
    }

    @Override
    public int getRowCount() {
        return allRows.getCount();
    }

    @Override
    public Selection getSelection() {
        return allRows;
    }

    @Override
    public ColumnVector getColumn(int index) {
        return getColumn(index, allRows);
    }

    @Override
    public ColumnVector getColumn(int index, Selection rows) {
        if (index == ROW_ID_COLUMN) {
            long[] rowIds = new long[getRowCount()];
            Arrays.setAll(rowIds, row -> firstRowId + firstRow + row);
            return new LongColumn(rowIds, null);
        }
        return decodeColumn(
                index,
                reader -> rows.getCount() == getRowCount()
                        ? reader.read(firstRow, getRowCount())
                        : reader.readRows(firstRow, getRowCount(), rows.getRows(), rows.getCount()));
    }

    @Override
    public @Nullable DictionaryCodes findDictionaryCodes(int index) {
        DictionaryCodes codes = codesByColumn.get(index);
        if (codes != null
                || index == ROW_ID_COLUMN
                || uncodedColumns.get(index)
                || getRowCount() < MINIMUM_CODED_ROW_COUNT) {
            return codes;
        }
        codes = decodeColumn(index, reader -> Optional.ofNullable(reader.readCodes(firstRow, getRowCount())))
                .orElse(null);
        if (codes == null || codes.entryCount() > MAXIMUM_ENTRY_COUNT) {
            uncodedColumns.set(index);
            largeDictionaryColumns.set(index, codes != null);
            return null;
        }
        codesByColumn.put(index, codes);
        return codes;
    }

    @Override
    public @Nullable CodeMasks findCodeMasks(int index) {
        if (index == ROW_ID_COLUMN || getRowCount() < MINIMUM_CODED_ROW_COUNT) {
            return null;
        }
        return masksByColumn
                .computeIfAbsent(
                        index,
                        _ -> decodeColumn(
                                index, reader -> Optional.ofNullable(reader.readCodeMasks(firstRow, getRowCount()))))
                .orElse(null);
    }

    private <T> T decodeColumn(int index, Function<ColumnReader, T> decoder) {
        long startNanos = System.nanoTime();
        try {
            return decoder.apply(getReader(index));
        } catch (RuntimeException exception) {
            failure = exception;
            throw exception;
        } catch (Error error) {
            // Other queries go on with this batch, and the reader may be in the middle of a page.
            if (index < readers.length) {
                readers[index] = null;
                openColumns.clear(index);
            }
            throw error;
        } finally {
            decodeNanos += System.nanoTime() - startNanos;
        }
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        return index == idColumn ? idRuns : null;
    }

    @Override
    public long @Nullable [] findRunValues(int index) {
        Runs runs = getRuns(index);
        if (runs == null || runs.count() * MINIMUM_MEAN_RUN_LENGTH > getRowCount()) {
            return null;
        }
        if (runIds == null) {
            runStarts.setRows(runs.offsets(), runs.count(), getRowCount());
            if (getColumn(index, runStarts) instanceof LongColumn ids) {
                runIds = ((LongColumn) Vectors.gather(ids, runs.offsets(), runs.count())).values();
            }
        }
        return runIds;
    }

    private ColumnReader getReader(int index) {
        if (index >= readers.length) {
            readers = Arrays.copyOf(readers, 2 * index + 1);
        }
        ColumnReader reader = readers[index];
        if (reader == null || !openColumns.get(index)) {
            reader = reader == null ? getTable().openColumn(index) : getTable().reopenColumn(index, reader);
            readers[index] = reader;
            openColumns.set(index);
        }
        return reader;
    }

    private TableData getTable() {
        return Objects.requireNonNull(table, "the batch is detached");
    }
}

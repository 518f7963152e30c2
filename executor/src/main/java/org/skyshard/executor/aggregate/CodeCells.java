package org.skyshard.executor.aggregate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.CellBatch;
import org.skyshard.executor.aggregate.accumulator.CellGroups;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.hash.KeyCells;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.DictionaryFunctions;
import org.skyshard.executor.operator.RowBatch;

/**
 * Uses the dictionary codes of a column as cells if that column determines all keys, as a visit's ID determines its attributes.
 * The keys are then evaluated and looked up once for each code that a selected row has, and never for a row.
 */
final class CodeCells {
    /** With fewer rows for each inserted code, draining the sums of the codes costs more than packing saves. */
    private static final int MINIMUM_ROWS_PER_CODE = 16;

    /** The number of inserted codes to which {@link #MINIMUM_ROWS_PER_CODE} does not apply. */
    private static final int INITIAL_CODE_COUNT = 4096;

    private final List<Integer> keyColumns;
    private final CachedGroupTable table;
    private final Runnable groupReserver;
    private @Nullable ColumnVector packedEntries;
    private @Nullable CellGroups cellGroups;
    private long packedRowCount;
    private long packedCodeCount;

    /** @param groupReserver resizes the accumulators for all groups of {@code table} */
    CodeCells(List<Integer> keyColumns, CachedGroupTable table, Runnable groupReserver) {
        this.keyColumns = keyColumns;
        this.table = table;
        this.groupReserver = groupReserver;
    }

    /** @param packsSums false if the rows must be aggregated by {@link CellBatch#resolveGroupIds} */
    record CodeBatch(int[] codes, CellBatch cells, boolean packsSums) {}

    /** Returns null if no encoded column determines the keys, or the dense cache of the table is faster. */
    @Nullable
    CodeBatch assignCells(RowBatch batch, boolean prefersPacking, ArrayLease lease) {
        DictionaryFunctions keys = batch instanceof DictionaryFunctions.Source source
                ? source.findDictionaryFunctions(keyColumns, table.getGroupCount() > 0 && !table.hasDenseCache())
                : null;
        if (keys == null) {
            return null;
        }
        DictionaryCodes dictionary = keys.codes();
        InputRows rows = InputRows.createFromSelection(batch.getSelection(), batch.getRowCount());
        // A smaller batch with the same dictionary is packed too, since changing the cells drains their sums.
        boolean packsSums = prefersPacking
                && packedCodeCount <= INITIAL_CODE_COUNT + packedRowCount / MINIMUM_ROWS_PER_CODE
                && (dictionary.entries() == packedEntries
                        || dictionary.entryCount() <= CellBatch.getCellLimit(rows.getCount()));
        if (packsSums) {
            packedEntries = dictionary.entries();
            packedRowCount += rows.getCount();
        } else if (table.hasDenseCache()) {
            return null;
        }
        int[] codes = rows.gatherValues(dictionary.codes(), lease.takeInts(rows.getCount()));
        KeyCells cells = new KeyCells(codes, dictionary.entryCount(), dictionary.entries());
        if (cellGroups == null || !cellGroups.hasDomain(cells)) {
            cellGroups = new CellGroups(cells);
        }
        CellGroups.KeyInserter inserter = (positions, count) -> {
            packedCodeCount += packsSums ? count : 0;
            return insertCodes(
                    keys, Indexes.gatherElements(codes, positions, count, lease.takeInts(count)), count, lease);
        };
        return new CodeBatch(codes, CellBatch.createFromCells(cells, rows.getCount(), cellGroups, inserter), packsSums);
    }

    long getRetainedBytes() {
        return cellGroups == null ? 0 : cellGroups.getRetainedBytes();
    }

    /** Returns the groups of the first {@code count} codes. */
    private int[] insertCodes(DictionaryFunctions keys, int[] codes, int count, ArrayLease lease) {
        ColumnVector newEntries = lease.gatherColumn(keys.codes().entries(), codes, count);
        int[] groupIds = lease.takeInts(count);
        table.insertRows(
                keys.evaluator().evaluateEntries(newEntries, count), Indexes.getIdentity(count), count, groupIds);
        groupReserver.run();
        return groupIds;
    }
}

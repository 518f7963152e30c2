package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/** Numbers distinct integer or VARCHAR IDs in the order of their insertion. For one thread. */
final class IdTable {
    static final int ABSENT = -1;

    private final Long2IntOpenHashMap integers = new Long2IntOpenHashMap();
    private final Object2IntOpenHashMap<String> strings = new Object2IntOpenHashMap<>();

    IdTable() {
        integers.defaultReturnValue(ABSENT);
        strings.defaultReturnValue(ABSENT);
    }

    /** Returns a table of the sentinel IDs of a child table. */
    static IdTable collectSentinelIds(TableSchema table) {
        IdTable ids = new IdTable();
        for (String id : table.sentinelIds()) {
            if (table.columns().get(table.idColumn()).type() == DataType.VARCHAR) {
                ids.strings.putIfAbsent(id, ids.getSize());
            } else {
                ids.integers.putIfAbsent(Long.parseLong(id), ids.getSize());
            }
        }
        return ids;
    }

    boolean containsId(ColumnVector ids, int row) {
        return getSize() > 0 && find(ids, row) != ABSENT;
    }

    /** {@code id} has the form of {@link TableSchema#sentinelIds}. */
    boolean containsText(String id, boolean isVarchar) {
        return isVarchar ? strings.containsKey(id) : integers.containsKey(Long.parseLong(id));
    }

    /** Returns the type of the builder that {@link #appendId} needs for the table's IDs or parent IDs. */
    static DataType getIdType(TableSchema table) {
        return table.columns().get(table.idColumn()).type() == DataType.VARCHAR ? DataType.VARCHAR : DataType.BIGINT;
    }

    int getSize() {
        return integers.size() + strings.size();
    }

    /** Returns the number of a non-NULL ID; that of a new ID is the previous size. */
    int add(ColumnVector ids, int row) {
        int size = getSize();
        int number = ids instanceof BytesColumn text
                ? strings.putIfAbsent(getString(text, row), size)
                : integers.putIfAbsent(getInteger(ids, row), size);
        return number == ABSENT ? size : number;
    }

    /** Returns {@link #ABSENT} for NULL and for an ID that was not added. */
    int find(ColumnVector ids, int row) {
        if (ids.isNull(row)) {
            return ABSENT;
        }
        return ids instanceof BytesColumn text
                ? strings.getInt(getString(text, row))
                : integers.get(getInteger(ids, row));
    }

    /** Appends an ID to a builder of type BIGINT or VARCHAR. */
    static void appendId(ColumnVector ids, int row, ColumnBuilder target) {
        if (ids instanceof BytesColumn) {
            target.appendRow(ids, row);
        } else {
            target.appendLong(getInteger(ids, row));
        }
    }

    private static long getInteger(ColumnVector ids, int row) {
        return ids instanceof LongColumn longs ? longs.values()[row] : ((IntColumn) ids).values()[row];
    }

    private static String getString(BytesColumn ids, int row) {
        return ids.dictionary().getString(ids.codes()[row]);
    }
}

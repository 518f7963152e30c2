package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.skyshard.common.DataType;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.io.SpillableArray;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.release.IdKeys;

/** Numbers distinct integer or VARCHAR IDs in the order of their insertion. For one thread. */
final class IdTable implements AutoCloseable {
    static final int ABSENT = -1;

    private static final int SLOT_BYTES = 3 * Integer.BYTES;
    private static final int MINIMUM_SLOT_COUNT = 16;

    private final SpillAllocator allocator;

    /** Open addressing. A slot has both halves of the ID's key, which identifies an integer, and its number plus 1. */
    private SpillableArray slots;

    private final SpillableArray texts;
    private final SpillableArray textEndOffsets;
    private int size;

    /** For IDs whose number the caller bounds. */
    IdTable() {
        this(SpillAllocator.createInHeap());
    }

    IdTable(SpillAllocator allocator) {
        this.allocator = allocator;
        slots = new SpillableArray(allocator);
        slots.appendZeros(MINIMUM_SLOT_COUNT * SLOT_BYTES);
        texts = new SpillableArray(allocator);
        textEndOffsets = new SpillableArray(allocator);
        textEndOffsets.appendLong(0);
    }

    /** Returns a table of the sentinel IDs of a child table. */
    static IdTable collectSentinelIds(TableSchema table) {
        IdTable ids = new IdTable();
        for (String id : table.sentinelIds()) {
            ids.add(createColumn(id, getIdType(table) == DataType.VARCHAR), 0);
        }
        return ids;
    }

    boolean containsId(ColumnVector ids, int row) {
        return getSize() > 0 && find(ids, row) != ABSENT;
    }

    /** As {@link #find}, for an {@code id} in the form of {@link TableSchema#sentinelIds}. */
    int findText(String id, boolean isVarchar) {
        return find(createColumn(id, isVarchar), 0);
    }

    /** Returns the type of the builder that {@link #appendId} needs for the table's IDs or parent IDs. */
    static DataType getIdType(TableSchema table) {
        return table.columns().get(table.idColumn()).type() == DataType.VARCHAR ? DataType.VARCHAR : DataType.BIGINT;
    }

    int getSize() {
        return size;
    }

    /** Returns the number of a non-NULL ID; that of a new ID is the previous size. */
    int add(ColumnVector ids, int row) {
        long key = IdKeys.getKey(ids, row);
        long slot = findSlot(key, ids, row);
        if (getNumber(slots, slot) != ABSENT) {
            return getNumber(slots, slot);
        }
        setSlot(slot, key, size++);
        if (ids instanceof BytesColumn(int[] codes, BytesDictionary dictionary)) {
            texts.appendBytes(dictionary.data(), dictionary.offsets()[codes[row]], dictionary.getLength(codes[row]));
            textEndOffsets.appendLong(texts.getByteCount());
        }
        if (4L * size > 3 * getSlotCount()) {
            growSlots();
        }
        return size - 1;
    }

    /** Returns {@link #ABSENT} for NULL and for an ID that was not added. */
    int find(ColumnVector ids, int row) {
        return size == 0 || ids.isNull(row) ? ABSENT : getNumber(slots, findSlot(IdKeys.getKey(ids, row), ids, row));
    }

    @Override
    public void close() {
        slots.close();
        texts.close();
        textEndOffsets.close();
    }

    /** Returns the slot of the ID, or the empty one where it belongs. */
    private long findSlot(long key, ColumnVector ids, int row) {
        long mask = getSlotCount() - 1;
        for (long slot = getFirstSlot(key); ; slot = (slot + 1) & mask) {
            int number = getNumber(slots, slot);
            if (number == ABSENT
                    || getKey(slots, slot) == key
                            && (!(ids instanceof BytesColumn text) || hasText(number, text, row))) {
                return slot;
            }
        }
    }

    /** Keys are mixed again, because those of one ID partition share bits. */
    private long getFirstSlot(long key) {
        return HashCommon.mix(key) & (getSlotCount() - 1);
    }

    private boolean hasText(int number, BytesColumn ids, int row) {
        byte[] text = texts.copyBytes(textEndOffsets.getLong(number), textEndOffsets.getLong(number + 1L));
        int code = ids.codes()[row];
        int offset = ids.dictionary().offsets()[code];
        return Arrays.equals(
                text,
                0,
                text.length,
                ids.dictionary().data(),
                offset,
                offset + ids.dictionary().getLength(code));
    }

    private void growSlots() {
        try (SpillableArray oldSlots = slots) {
            slots = new SpillableArray(allocator);
            slots.appendZeros(2 * oldSlots.getByteCount());
            for (long oldSlot = 0; oldSlot < oldSlots.getByteCount() / SLOT_BYTES; oldSlot++) {
                int number = getNumber(oldSlots, oldSlot);
                if (number != ABSENT) {
                    long key = getKey(oldSlots, oldSlot);
                    long slot = getFirstSlot(key);
                    while (getNumber(slots, slot) != ABSENT) {
                        slot = (slot + 1) & (getSlotCount() - 1);
                    }
                    setSlot(slot, key, number);
                }
            }
        }
    }

    private long getSlotCount() {
        return slots.getByteCount() / SLOT_BYTES;
    }

    private static int getNumber(SpillableArray slots, long slot) {
        return slots.getInt(3 * slot + 2) - 1;
    }

    private static long getKey(SpillableArray slots, long slot) {
        return (long) slots.getInt(3 * slot) << Integer.SIZE | Integer.toUnsignedLong(slots.getInt(3 * slot + 1));
    }

    private void setSlot(long slot, long key, int number) {
        slots.setInt(3 * slot, (int) (key >>> Integer.SIZE));
        slots.setInt(3 * slot + 1, (int) key);
        slots.setInt(3 * slot + 2, number + 1);
    }

    private static ColumnVector createColumn(String id, boolean isVarchar) {
        ColumnBuilder column = ColumnBuilder.create(isVarchar ? DataType.VARCHAR : DataType.BIGINT);
        column.appendObject(isVarchar ? id : (Object) Long.parseLong(id));
        return column.build();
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
}

package org.skyshard.common.chunk;

import org.skyshard.common.vector.ColumnVector;

/**
 * Rows of a numeric column without NULLs, as indexes into a dictionary.
 *
 * @param entries immutable, so results may be cached by its identity. Entries may repeat, and some may belong to no row.
 */
@SuppressWarnings("ArrayRecordComponent")
public record DictionaryCodes(int[] codes, ColumnVector entries, int entryCount) {}

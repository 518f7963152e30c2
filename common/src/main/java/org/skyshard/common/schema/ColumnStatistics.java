package org.skyshard.common.schema;

/**
 * Statistics of one column over a whole table.
 *
 * @param nullCount exact
 * @param minimum the least value converted to double; negative infinity if unknown
 * @param maximum the greatest value converted to double; positive infinity if unknown
 * @param distinctCount an estimate; the row count if unknown
 * @param byteCount the stored size of one replica
 */
public record ColumnStatistics(long nullCount, double minimum, double maximum, long distinctCount, long byteCount) {}

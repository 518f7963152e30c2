package org.skyshard.common.io;

/** The purpose of a disk request. The classes with waiting requests share a disk in proportion to their weights. */
public enum IoClass {
    /** Never waits; the other classes give up the capacity that it uses. */
    LOOKUP(Integer.MAX_VALUE),
    /** A read for which a scan thread waits. */
    SCAN_DEMAND(32),
    /** A scan's read-ahead. */
    SCAN(16),
    /** Spill files, partial results and shuffles. */
    TEMPORARY(16),
    RESULT(16),
    REPAIR(8),
    LOAD(4),
    SCRUB(1);

    final int weight;

    IoClass(int weight) {
        this.weight = weight;
    }
}

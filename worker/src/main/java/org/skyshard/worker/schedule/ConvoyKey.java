package org.skyshard.worker.schedule;

/**
 * Requests with equal keys may share chunk reads.
 *
 * @param lineage equal for the releases that may share files
 * @param sliceTable without the name of its catalog
 * @param readsChildren separates the short passes over a partitioned table from those over its much larger children
 * @param wide separates the requests for hundreds of columns, whose decoding alone would delay the others
 * @param expensive selects the second set of scan threads, for slices that are too long to share threads with others
 * @param user the user of expensive requests, which share no chunk read with another user's; otherwise empty
 * @param tier how often the requests were split off as outliers; negative and unique for a request that shares nothing
 */
public record ConvoyKey(
        String lineage,
        String sliceTable,
        boolean readsChildren,
        boolean wide,
        boolean expensive,
        String user,
        int tier,
        Kind kind) {
    /** All kinds but the first need little of the disk, and do not wait for a pass over all columns. */
    public enum Kind {
        MAIN,
        /** See {@link NarrowRequests}. */
        NARROW,
        /** The scans of a small part of the sky. */
        REGIONAL,
        /** The scans that find most of their bytes in the page cache. */
        CACHED
    }

    public ConvoyKey(
            String lineage, String sliceTable, boolean readsChildren, boolean wide, boolean expensive, int tier) {
        this(lineage, sliceTable, readsChildren, wide, expensive, "", tier, Kind.MAIN);
    }

    /** Returns one key for all requests that share nothing and differ in no other way. */
    public ConvoyKey mergeUnsharedTiers() {
        return withTier(Math.max(tier, -1));
    }

    boolean isUnshared() {
        return tier < 0;
    }

    /** Returns whether most scans of a table run in such a convoy, so that its load should determine the chunks' owners. */
    boolean isRegular() {
        return tier == 0 && !wide && !expensive && (kind == Kind.MAIN || kind == Kind.CACHED);
    }

    int getThreadSetIndex() {
        return expensive ? 1 : 0;
    }

    ConvoyKey withTier(int newTier) {
        return new ConvoyKey(lineage, sliceTable, readsChildren, wide, expensive, user, newTier, kind);
    }

    public ConvoyKey withKind(Kind newKind) {
        return new ConvoyKey(lineage, sliceTable, readsChildren, wide, expensive, user, tier, newKind);
    }
}

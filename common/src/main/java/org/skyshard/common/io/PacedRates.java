package org.skyshard.common.io;

/** The limits at which a process paces its reads of one disk, for each second. Both are 0 if it does not. */
public record PacedRates(long bytes, long operations) {
    public static final PacedRates NONE = new PacedRates(0, 0);
}

package org.skyshard.executor.api;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/** The mutable operators of a fragment. One thread uses it at a time; successive calls may use different threads. */
public interface FragmentInstance extends AutoCloseable {
    /** Runs one unit of a SINGLE (unit 0) or PARTITIONS stage, and throws on failure. */
    void executeUnit(int unit);

    /** Emits the state of the folding operators. The output is then complete for all units and slices executed. */
    void flush();

    /** Returns true if {@link #flushInto} can reduce the output. */
    boolean hasMergeableState();

    /**
     * As {@link #flush}, but merges aggregate states into another instance of the fragment with the same sink, which the calling
     * thread also owns. Returns false if the two had too few groups in common, and the remaining states went to the sink.
     */
    boolean flushInto(FragmentInstance target);

    /** Returns the failure that {@link SharedScan} caught for this instance. Its output is then invalid. */
    @Nullable
    SkyshardException getFailure();

    /** Returns the time spent on this instance in shared scans, including its share of shared work. */
    long getExecutionNanos();

    @Override
    void close();
}

package org.skyshard.executor.api;

/** A compiled stage on one node. Thread-safe. Holds what its instances share, such as broadcast join tables. */
public interface Fragment extends AutoCloseable {
    /** Reads the GATHER inputs and replicated tables that all instances share. Call it once, before any instance. */
    void prepare();

    /** All instances together execute each row of a chunk at most once. A retry needs a new fragment. */
    FragmentInstance createInstance(OutputSink sink);

    @Override
    void close();
}

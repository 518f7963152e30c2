package org.skyshard.ingest.partition;

/** Receives ID index entries in key order. */
public interface IndexSink {
    void addEntry(long key, int chunk, int row);
}

package org.skyshard.testing.fuzz;

import java.util.List;

/** The system under test, loaded with one catalog. Thread-safe. */
public interface FuzzEngine extends AutoCloseable {
    /** Returns Java values or CSV text, and throws if the query fails. */
    List<? extends List<?>> executeQuery(String sql);

    /** As {@link #executeQuery}. An engine whose clients share no passes also runs {@code concurrentSql} in the query's passes. */
    default List<? extends List<?>> executeSharedQuery(String sql, List<String> concurrentSql) {
        return executeQuery(sql);
    }

    /** Returns how many queries to keep in progress, given the threads that the reference database uses. */
    default int getClientCount(int threadCount) {
        return threadCount;
    }

    @Override
    default void close() {}

    /** Loads a catalog, with a chunk size and other settings that the seed determines. */
    interface Factory {
        FuzzEngine open(FuzzCatalog catalog, ReferenceDatabase reference, long seed) throws Exception;
    }
}

package org.skyshard.executor.api;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.MapMaker;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.TableData;

/**
 * The decoded columns and key indexes of replicated tables, and the compiled models, which all queries on a node share. A value that is in use is
 * reserved once, however many queries use it. The others are evictable. Thread-safe.
 */
public final class DimensionCache {
    private static final long STANDALONE_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** For code that runs outside a node. */
    static final DimensionCache STANDALONE =
            new DimensionCache(new MemoryBudget(STANDALONE_BYTES, null), STANDALONE_BYTES);

    private final MemoryBudget memory;
    /** A key that referred to its table would keep the table's files open. */
    private final Map<TableData, Object> tableTokens = new MapMaker().weakKeys().makeMap();
    /** Guarded by this cache's lock, as are the entries' {@code leaseCount}s. */
    private final Map<Key, Entry> leasedEntries = new HashMap<>();

    private final Cache<Key, Entry> idleEntries;

    @FunctionalInterface
    public interface Loader<T> {
        /**
         * Returns null if memory is refused.
         *
         * @param tryResize sets the reserved bytes, or returns false. Its last call gives the size of the value.
         */
        @Nullable
        T loadValue(LongPredicate tryResize);
    }

    private record Key(Object tableToken, int columnIndex, Class<?> type) {}

    private final class Entry {
        final Key key;
        int leaseCount;
        volatile long byteCount;
        volatile @Nullable Object value;

        Entry(Key key) {
            this.key = key;
        }

        synchronized @Nullable Object loadValue(Loader<?> loader) {
            try {
                if (value == null) {
                    value = loader.loadValue(this::tryResize);
                }
                return value;
            } finally {
                if (value == null) {
                    var _ = tryResize(0);
                }
            }
        }

        private boolean tryResize(long bytes) {
            if (bytes <= byteCount) {
                memory.release(byteCount - bytes);
            } else if (!memory.tryReserve(bytes - byteCount)) {
                return false;
            }
            byteCount = bytes;
            return true;
        }
    }

    /** The values that one fragment uses. For one thread. */
    public final class Lease implements AutoCloseable {
        private final List<Entry> entries = new ArrayList<>();

        /** Returns the value of {@code type} for a column, which stays reserved until the lease is closed, or null if it does not fit. */
        public <T> @Nullable T acquireValue(TableData table, int columnIndex, Class<T> type, Loader<T> loader) {
            return acquireValue(
                    new Key(tableTokens.computeIfAbsent(table, _ -> new Object()), columnIndex, type), type, loader);
        }

        /** As the other overload, for a value that the hash of its content identifies. */
        public <T> @Nullable T acquireValue(String hash, Class<T> type, Loader<T> loader) {
            return acquireValue(new Key(hash, 0, type), type, loader);
        }

        private <T> @Nullable T acquireValue(Key key, Class<T> type, Loader<T> loader) {
            Entry entry = acquireEntry(key);
            if (entry == null) {
                return null;
            }
            entries.add(entry);
            return type.cast(entry.loadValue(loader));
        }

        @Override
        public void close() {
            entries.forEach(DimensionCache.this::releaseEntry);
            entries.clear();
        }
    }

    /** @param memory holds the values that are in use */
    public DimensionCache(MemoryBudget memory, long maximumIdleBytes) {
        this.memory = memory;
        idleEntries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maximumIdleBytes)
                .<Key, Entry>weigher((_, entry) -> Ints.saturatedCast(Math.max(1, entry.byteCount)))
                .build();
    }

    public Lease openLease() {
        return new Lease();
    }

    /** Returns the limit of the values that are in use. */
    public long getLimitBytes() {
        return memory.getLimitBytes();
    }

    /** Returns the evictable values, whose weights are bytes. */
    public Cache<?, ?> getIdleEntries() {
        return idleEntries;
    }

    private synchronized @Nullable Entry acquireEntry(Key key) {
        Entry entry = leasedEntries.get(key);
        if (entry == null) {
            entry = idleEntries.getIfPresent(key);
            if (entry == null) {
                entry = new Entry(key);
            } else if (memory.tryReserve(entry.byteCount)) {
                idleEntries.invalidate(key);
            } else {
                return null;
            }
            leasedEntries.put(key, entry);
        }
        entry.leaseCount++;
        return entry;
    }

    private synchronized void releaseEntry(Entry entry) {
        if (--entry.leaseCount == 0) {
            leasedEntries.remove(entry.key);
            if (entry.value != null) {
                idleEntries.put(entry.key, entry);
                memory.release(entry.byteCount);
            }
        }
    }
}

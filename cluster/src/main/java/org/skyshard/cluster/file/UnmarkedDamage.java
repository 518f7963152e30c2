package org.skyshard.cluster.file;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The damaged files of a worker whose markers a read-only or full disk has refused. Thread-safe. */
public final class UnmarkedDamage {
    /** Bounds the metadata members' memory, and the size of the listing. */
    private static final int MAXIMUM_STORED_COUNT = 2000;

    /** Keeps the names for the worker's next process. */
    public interface NameStore {
        Collection<String> listNames();

        void addName(String name);

        void removeName(String name);
    }

    private final Set<String> names = ConcurrentHashMap.newKeySet();
    private volatile @Nullable NameStore store;

    /** Adds the names that earlier processes have stored, and removes those that {@code mayExist} rejects. */
    public UnmarkedDamage loadNames(NameStore nameStore, Predicate<String> mayExist) {
        store = nameStore;
        for (String name : nameStore.listNames()) {
            names.add(name);
            if (!mayExist.test(name)) {
                removeFile(name);
            }
        }
        return this;
    }

    public boolean containsFile(String name) {
        return names.contains(name);
    }

    public void addFile(String name) {
        NameStore current = store;
        if (names.add(name) && names.size() <= MAXIMUM_STORED_COUNT && current != null) {
            current.addName(name);
        }
    }

    public void removeFile(String name) {
        NameStore current = store;
        if (names.remove(name) && current != null) {
            current.removeName(name);
        }
    }
}

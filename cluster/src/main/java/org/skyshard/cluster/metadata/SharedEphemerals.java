package org.skyshard.cluster.metadata;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Implements {@link MetadataStore#holdEphemeralChild}: one reference-counted entry for each directory. Thread-safe. */
final class SharedEphemerals implements Subscription {
    /** The transaction that ends a session lists these paths, and must stay below {@link ZooKeeperProperties#MAX_RECORD_BYTES}. */
    static final int MAX_PATH_CHARACTERS = 8 << 20;

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

    /** Its monitor orders the requests for one path; the map's monitor guards {@code holderCount}. */
    private static final class Entry {
        final String path;
        int holderCount;

        Entry(String path) {
            this.path = path;
        }
    }

    private final ZooKeeperStore store;
    private final String childName = UUID.randomUUID().toString();
    private final AtomicBoolean reconnected = new AtomicBoolean();

    /** Includes the entries without holders that could not be deleted yet. Guards the other mutable fields too. */
    private final Map<String, Entry> entries = new HashMap<>();

    private long pathCharacterCount;
    private @Nullable BackgroundTask repairTask;

    SharedEphemerals(ZooKeeperStore store) {
        this.store = store;
    }

    Subscription holdChild(String directory) {
        String path = directory + "/" + childName;
        Entry entry;
        boolean mayExist;
        synchronized (entries) {
            mayExist = entries.containsKey(path);
            entry = entries.computeIfAbsent(path, this::createEntry);
            entry.holderCount++;
        }
        AtomicBoolean released = new AtomicBoolean();
        Subscription holder = () -> {
            if (!released.getAndSet(true) && removeHolder(entry)) {
                try {
                    updateEntry(entry);
                } catch (SkyshardException _) {
                    // The repair task deletes it.
                }
            }
        };
        try {
            // Like the creation of an entry, this makes the caller's next reads current.
            if (mayExist) {
                store.awaitWriteBarrier();
            }
            updateEntry(entry);
            return holder;
        } catch (RuntimeException failure) {
            removeHolder(entry);
            throw failure;
        }
    }

    /** Does not block. The session may have expired, and its entries with it. */
    void reportConnection() {
        reconnected.set(true);
        synchronized (entries) {
            if (repairTask != null) {
                repairTask.requestRun();
            }
        }
    }

    @Override
    public void close() {
        BackgroundTask task;
        synchronized (entries) {
            task = repairTask;
        }
        if (task != null) {
            task.close();
        }
    }

    private Entry createEntry(String path) {
        if (pathCharacterCount + path.length() > MAX_PATH_CHARACTERS) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "this node's queries already pin " + entries.size()
                            + " different results, which is the limit; retry when some have finished");
        }
        if (repairTask == null) {
            repairTask = new BackgroundTask("ephemeral-entries", RETRY_INTERVAL, this::repairEntries);
            repairTask.start();
        }
        pathCharacterCount += path.length();
        return new Entry(path);
    }

    /** Returns whether it was the last one. */
    private boolean removeHolder(Entry entry) {
        synchronized (entries) {
            return --entry.holderCount == 0;
        }
    }

    /** Creates the entry in this session if it has a holder, and otherwise deletes it. */
    private void updateEntry(Entry entry) {
        synchronized (entry) {
            boolean isHeld;
            synchronized (entries) {
                if (entries.get(entry.path) != entry) {
                    return;
                }
                isHeld = entry.holderCount > 0;
            }
            if (isHeld) {
                var _ = store.createEphemeral(entry.path, new byte[0], _ -> true);
                return;
            }
            try {
                store.commit(new MetadataOperation.Delete(entry.path, MetadataOperation.ANY_VERSION));
            } catch (CommitConflictException _) {
                // It ended with its session, or was never created.
            }
            synchronized (entries) {
                if (entry.holderCount == 0) {
                    entries.remove(entry.path);
                    pathCharacterCount -= entry.path.length();
                }
            }
        }
    }

    private void repairEntries() {
        boolean includesHeld = reconnected.getAndSet(false);
        List<Entry> affected;
        synchronized (entries) {
            affected = entries.values().stream()
                    .filter(entry -> includesHeld || entry.holderCount == 0)
                    .toList();
        }
        try {
            affected.forEach(this::updateEntry);
        } catch (RuntimeException failure) {
            reconnected.compareAndSet(false, includesHeld);
            throw failure;
        }
    }
}

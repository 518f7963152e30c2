package org.skyshard.cluster.metadata;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.Subscription;

/**
 * A replicated tree of small versioned entries. Thread-safe.
 *
 * <p>Writes are linearizable and durable on a quorum when they return. Reads see this client's own writes, but may miss
 * the latest writes of others unless {@link #awaitWriteBarrier} precedes them. Each method waits a few seconds for a
 * connection and then fails with UNAVAILABLE. Keep a directory under 10,000 children. The paths {@code /barrier}, {@code /nodes},
 * {@code /releases} and {@code /cluster} belong to this module.
 */
public interface MetadataStore {
    /** The limit on the total size of the paths and data of one commit. */
    int MAX_COMMIT_BYTES = 900_000;

    /** The heap that an entry takes on a member, besides its path and data. */
    int ENTRY_OVERHEAD_BYTES = 400;

    /**
     * Returns the bytes of the members' heap, up to {@code maximumBytes}, by which the subtree at {@code path} may grow without
     * displacing others. Commits do not enforce it. It is {@code maximumBytes} if no member tells.
     */
    default long fetchQuota(String path, long maximumBytes) {
        return maximumBytes;
    }

    Optional<VersionedValue> getValue(String path);

    /**
     * Returns whether a restore or a forced start lies between an entry's creation and its last update, so that acknowledged versions
     * of it may have been replaced by others.
     */
    default boolean spansRecovery(String path) {
        return false;
    }

    /**
     * Returns the random numbers that identify the processes of a majority of the members, or of all that answer if none of those is in
     * {@code knownIncarnations}.
     */
    default Set<Long> fetchIncarnations(Set<Long> knownIncarnations) {
        return Set.of(0L);
    }

    /** Returns a number that changes when this client replaces an expired session. Sends no request. */
    default long getSessionIndex() {
        return 0;
    }

    /** Returns the store's identity, which a restore changes. */
    default long fetchStoreId() {
        return StoreIdentity.UNUSED;
    }

    /** Returns the sorted names of the children, or an empty list if {@code path} does not exist. */
    List<String> listChildren(String path);

    /** Returns the data of the children of {@code path}, each of which must be under 1 kB. */
    default List<byte[]> readChildren(String path) {
        return Lists.partition(listChildren(path), 500).stream()
                .flatMap(names -> readValues(Lists.transform(names, name -> path + "/" + name)).values().stream())
                .map(VersionedValue::data)
                .toList();
    }

    /** Returns the data of those of {@code paths} that exist, in their order, with one request. */
    default Map<String, VersionedValue> readValues(List<String> paths) {
        Map<String, VersionedValue> values = new LinkedHashMap<>();
        paths.forEach(path -> getValue(path).ifPresent(value -> values.put(path, value)));
        return values;
    }

    /**
     * Applies all operations or none. A commit is never resent, so a conflict is never caused by its own first attempt.
     * Any exception other than {@link UnknownCommitOutcomeException} means that nothing was applied.
     *
     * @throws CommitConflictException if a precondition is false
     * @throws UnknownCommitOutcomeException if the connection was lost after the commit was sent
     */
    void commit(List<MetadataOperation> operations);

    default void commit(MetadataOperation... operations) {
        commit(List.of(operations));
    }

    /** Performs a quorum write, after which reads see every commit that was acknowledged before this call. */
    void awaitWriteBarrier();

    /**
     * Calls {@code listener} with the changed path whenever {@code path} or a descendant is created, updated or deleted.
     * After a reconnection, changes may have been missed, and it is called with {@code path} itself. Calls for one watch
     * are sequential, on a thread that may block.
     */
    Subscription watchSubtree(String path, Consumer<String> listener);

    /**
     * Creates an entry that disappears when this client's session expires or the result is closed. It is not recreated
     * after an expiry.
     *
     * @throws CommitConflictException if another session owns the path
     */
    Subscription createEphemeral(String path, byte[] data);

    /**
     * Keeps an ephemeral child in {@code directory} until the result is closed, and acts as a write barrier. The callers of one client
     * may share the child. It is created again after a session expiry, and a failed deletion is repeated.
     */
    default Subscription holdEphemeralChild(String directory) {
        return createEphemeral(directory + "/" + UUID.randomUUID(), new byte[0]);
    }
}

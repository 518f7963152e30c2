package org.skyshard.coordinator.job;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;

/** A metadata store that loses a fifth of its commits' requests or replies. */
final class SimulatedMetadataStore implements MetadataStore {
    int readCount;
    boolean losesMessages = true;
    Consumer<String> readListener = _ -> {};
    private Consumer<String> watchListener = _ -> {};
    private final Random random;
    private volatile TreeMap<String, VersionedValue> values = new TreeMap<>();

    SimulatedMetadataStore(Random random) {
        this.random = random;
    }

    @Override
    public Optional<VersionedValue> getValue(String path) {
        readCount++;
        readListener.accept(path);
        return Optional.ofNullable(values.get(path));
    }

    @Override
    public List<String> listChildren(String path) {
        return values.keySet().stream()
                .filter(key -> key.startsWith(path + "/"))
                .map(key -> key.substring(path.length() + 1).split("/")[0])
                .distinct()
                .toList();
    }

    @Override
    public synchronized void commit(List<MetadataOperation> operations) {
        int outcome = losesMessages ? random.nextInt(10) : -1;
        if (outcome == 0) {
            throw new UnknownCommitOutcomeException("the request was lost", null);
        }
        TreeMap<String, VersionedValue> changed = new TreeMap<>(values);
        for (MetadataOperation operation : operations) {
            VersionedValue old = changed.get(operation.path());
            boolean valid = switch (operation) {
                case MetadataOperation.Create create ->
                    changed.put(create.path(), new VersionedValue(create.data(), 0)) == null;
                case MetadataOperation.Update update ->
                    hasVersion(
                            changed.put(update.path(), new VersionedValue(update.data(), old.version() + 1)),
                            update.expectedVersion());
                case MetadataOperation.Delete delete ->
                    hasVersion(changed.remove(delete.path()), delete.expectedVersion());
                case MetadataOperation.Check check -> hasVersion(old, check.expectedVersion());
            };
            if (!valid) {
                throw new CommitConflictException(operations.indexOf(operation), operation.path());
            }
        }
        values = changed;
        operations.forEach(operation -> watchListener.accept(operation.path()));
        if (outcome == 1) {
            throw new UnknownCommitOutcomeException("the reply was lost", null);
        }
    }

    private static boolean hasVersion(VersionedValue value, int version) {
        return value != null && (version == MetadataOperation.ANY_VERSION || value.version() == version);
    }

    @Override
    public void awaitWriteBarrier() {}

    @Override
    public Subscription watchSubtree(String path, Consumer<String> listener) {
        watchListener = changedPath -> {
            if (changedPath.startsWith(path + "/")) {
                listener.accept(changedPath);
            }
        };
        return () -> watchListener = _ -> {};
    }

    @Override
    public Subscription createEphemeral(String path, byte[] data) {
        throw new UnsupportedOperationException();
    }
}

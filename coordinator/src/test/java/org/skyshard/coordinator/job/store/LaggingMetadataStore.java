package org.skyshard.coordinator.job.store;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;

/** A client of a shared store whose reads see only what was committed up to its own latest write. */
final class LaggingMetadataStore implements MetadataStore {
    private final Map<String, VersionedValue> committedValues;
    private volatile Map<String, VersionedValue> visibleValues = Map.of();
    final AtomicInteger barrierCount = new AtomicInteger();
    final AtomicInteger readCount = new AtomicInteger();

    LaggingMetadataStore(Map<String, VersionedValue> committedValues) {
        this.committedValues = committedValues;
    }

    @Override
    public Optional<VersionedValue> getValue(String path) {
        Optional<VersionedValue> value = Optional.ofNullable(visibleValues.get(path));
        readCount.incrementAndGet();
        return value;
    }

    /** Applies only the last operation, which is that of the job's record. */
    @Override
    public void commit(List<MetadataOperation> operations) {
        MetadataOperation operation = operations.getLast();
        if (operation instanceof MetadataOperation.Update update) {
            if (committedValues.get(update.path()).version() != update.expectedVersion()) {
                throw new CommitConflictException(0, update.path());
            }
            committedValues.put(update.path(), new VersionedValue(update.data(), update.expectedVersion() + 1));
        } else {
            committedValues.put(operation.path(), new VersionedValue(((MetadataOperation.Create) operation).data(), 0));
        }
        visibleValues = Map.copyOf(committedValues);
    }

    @Override
    public void awaitWriteBarrier() {
        barrierCount.incrementAndGet();
        visibleValues = Map.copyOf(committedValues);
    }

    @Override
    public List<String> listChildren(String path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Subscription watchSubtree(String path, Consumer<String> listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Subscription createEphemeral(String path, byte[] data) {
        throw new UnsupportedOperationException();
    }
}

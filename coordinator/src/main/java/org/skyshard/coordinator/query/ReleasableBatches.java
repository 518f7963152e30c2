package org.skyshard.coordinator.query;

import com.google.common.collect.ForwardingList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;

/** The batches of a stored upload. Once they are released, each access reads them again. Thread-safe. */
public final class ReleasableBatches extends ForwardingList<Batch> {
    private final Supplier<List<Batch>> reader;
    private volatile @Nullable List<Batch> batches;

    public ReleasableBatches(List<Batch> batches, Supplier<List<Batch>> reader) {
        this.batches = batches;
        this.reader = reader;
    }

    public void releaseBatches() {
        batches = null;
    }

    boolean isReleased() {
        return batches == null;
    }

    @Override
    protected List<Batch> delegate() {
        List<Batch> retained = batches;
        return retained == null ? reader.get() : retained;
    }
}

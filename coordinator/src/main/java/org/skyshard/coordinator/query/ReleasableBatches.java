package org.skyshard.coordinator.query;

import com.google.common.collect.ForwardingList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;

/** The batches of a stored upload. Once they are released, each access reads them again. Thread-safe. */
public final class ReleasableBatches extends ForwardingList<Batch> {
    /** Retaining a request's uploads up to this size costs less than reading them again. */
    public static final long MAXIMUM_RETAINED_BYTES = 1 << 20;

    private final Supplier<List<Batch>> reader;
    private final Runnable releaseListener;
    private volatile @Nullable List<Batch> batches;

    public ReleasableBatches(List<Batch> batches, Supplier<List<Batch>> reader, Runnable releaseListener) {
        this.releaseListener = releaseListener;
        this.batches = batches;
        this.reader = reader;
    }

    public synchronized void releaseBatches() {
        if (batches != null) {
            batches = null;
            releaseListener.run();
        }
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

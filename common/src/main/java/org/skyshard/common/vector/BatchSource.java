package org.skyshard.common.vector;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream of batches for one thread. The caller may retain each batch, and must not modify it. */
public interface BatchSource extends AutoCloseable {
    /** Returns the next batch, or null at the end. A failure is an exception, never an early end. */
    @Nullable
    Batch readBatch();

    @Override
    default void close() {}

    static BatchSource of(List<Batch> batches) {
        Iterator<Batch> iterator = batches.iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    /** Takes each of {@code sources} when the previous one has ended, and closes it. */
    static BatchSource concatenate(Iterator<BatchSource> sources) {
        return new BatchSource() {
            private BatchSource current = () -> null;

            @Override
            public @Nullable Batch readBatch() {
                Batch batch;
                while ((batch = current.readBatch()) == null && sources.hasNext()) {
                    close();
                    current = sources.next();
                }
                return batch;
            }

            @Override
            public void close() {
                current.close();
                current = () -> null;
            }
        };
    }
}

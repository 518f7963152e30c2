package org.skyshard.cluster.file;

import java.io.OutputStream;
import java.util.function.BooleanSupplier;

/** An output stream to a file that is invisible until committed. Closing without a commit discards it. Not buffered. */
public abstract class PendingFile extends OutputStream {
    /** Makes the file durable and visible: fsync, rename, directory fsync. An existing file is replaced atomically. */
    public final FileInfo commit() {
        return commit(() -> false);
    }

    /** As {@link #commit()}, but throws CANCELLED if {@code isCancelled} holds after the sync, before the file gets its name. */
    public abstract FileInfo commit(BooleanSupplier isCancelled);

    @Override
    public abstract void close();
}

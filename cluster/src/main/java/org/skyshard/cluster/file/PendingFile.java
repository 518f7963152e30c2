package org.skyshard.cluster.file;

import java.io.OutputStream;

/** An output stream to a file that is invisible until committed. Closing without a commit discards it. Not buffered. */
public abstract class PendingFile extends OutputStream {
    /** Makes the file durable and visible: fsync, rename, directory fsync. An existing file is replaced atomically. */
    public abstract FileInfo commit();

    @Override
    public abstract void close();
}

package org.skyshard.cluster.transfer;

import java.io.InputStream;

/** An input stream that is defined by its bulk read. */
abstract class BulkInputStream extends InputStream {
    /** Reads between 1 and {@code length} bytes, or returns -1 at the end. */
    abstract int readBytes(byte[] buffer, int offset, int length);

    @Override
    public final int read() {
        byte[] single = new byte[1];
        return readBytes(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public final int read(byte[] buffer, int offset, int length) {
        return length == 0 ? 0 : readBytes(buffer, offset, length);
    }

    @Override
    public abstract void close();
}

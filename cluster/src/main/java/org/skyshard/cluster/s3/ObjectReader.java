package org.skyshard.cluster.s3;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads one version of an object. It keeps the start, which the detection of a format reads many times, or all of a small object. Thread-safe. */
final class ObjectReader {
    private static final int PREFIX_BYTES = 64 << 10;

    private final S3Object object;
    private final int prefixBytes;
    private byte @Nullable [] prefix;

    ObjectReader(S3Object object) {
        this.object = object;
        prefixBytes = object.size() <= RangeReader.PREFERRED_RANGE_BYTES ? (int) object.size() : PREFIX_BYTES;
    }

    S3Object getObject() {
        return object;
    }

    void readRange(long offset, ByteBuffer target) throws IOException {
        int copiedBytes = Math.clamp(prefixBytes - offset, 0, target.remaining());
        if (copiedBytes > 0) {
            target.put(readPrefix(), (int) offset, copiedBytes);
        }
        S3Store.getInstance().getReader().readRange(object, offset + copiedBytes, target);
    }

    private synchronized byte[] readPrefix() throws IOException {
        if (prefix == null) {
            byte[] bytes = new byte[prefixBytes];
            S3Store.getInstance().getReader().readRange(object, 0, ByteBuffer.wrap(bytes));
            prefix = bytes;
        }
        return prefix;
    }
}

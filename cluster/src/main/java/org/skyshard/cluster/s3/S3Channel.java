package org.skyshard.cluster.s3;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;

/** Reads one version of an object. The ranges grow while the reads are sequential. For one thread. */
final class S3Channel implements SeekableByteChannel {
    private final ObjectReader reader;
    private final S3Object object;

    /** The bytes from {@link #position}. */
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private long position;
    private long sequentialBytes;
    private boolean isOpen = true;

    S3Channel(ObjectReader reader) {
        this.reader = reader;
        object = reader.getObject();
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        if (position >= object.size()) {
            return -1;
        }
        if (!buffer.hasRemaining()) {
            int rangeBytes = (int) Math.min(
                    Math.max(target.remaining(), sequentialBytes),
                    Math.min(RangeReader.PREFERRED_RANGE_BYTES, object.size() - position));
            ByteBuffer range = rangeBytes <= buffer.capacity() ? buffer.duplicate() : ByteBuffer.allocate(rangeBytes);
            reader.readRange(position, range.clear().limit(rangeBytes));
            buffer = range.flip();
            sequentialBytes += rangeBytes;
        }
        int byteCount = Math.min(target.remaining(), buffer.remaining());
        target.put(buffer.slice(buffer.position(), byteCount));
        position(position + byteCount);
        return byteCount;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public SeekableByteChannel position(long newPosition) {
        long distance = newPosition - position;
        if (distance >= 0 && distance <= buffer.remaining()) {
            buffer.position(buffer.position() + (int) distance);
        } else {
            buffer.limit(0);
            sequentialBytes = 0;
        }
        position = newPosition;
        return this;
    }

    @Override
    public long size() {
        return object.size();
    }

    @Override
    public int write(ByteBuffer source) {
        throw new NonWritableChannelException();
    }

    @Override
    public SeekableByteChannel truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public void close() {
        isOpen = false;
    }
}

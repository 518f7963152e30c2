package org.skyshard.cluster.archive;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.skyshard.cluster.s3.S3Object;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** An archive under a prefix of the {@link S3Store}. */
final class S3ArchiveStore implements ArchiveStore {
    static final String SCHEME = "s3://";

    private static final Pattern LOCATION =
            Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{1,254}(/(?!\\.\\.?(/|$))[^/?#\\p{Cntrl}]{1,255}){0,32}");
    private static final int RANGE_BYTES = 256 << 20;
    private static final int BUFFER_BYTES = 256 << 10;

    private final String location;

    S3ArchiveStore(String location) {
        this.location = CharMatcher.is('/').trimTrailingFrom(location);
        if (!LOCATION.matcher(this.location).matches()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the archive's URL must be s3://BUCKET/PREFIX, without credentials, a port, a query, or empty or relative segments");
        }
    }

    @Override
    public String getUrl() {
        return SCHEME + location;
    }

    @Override
    public Map<String, ObjectState> listObjects(String directory) throws IOException {
        Map<String, ObjectState> objects = new HashMap<>();
        S3Store.getInstance()
                .visitObjects(
                        location + "/" + directory,
                        (name, sizeBytes, time) -> objects.put(
                                name.substring(location.length() + 1),
                                new ObjectState(sizeBytes, time.toEpochMilli())));
        return objects;
    }

    @Override
    public void readObject(String key, OutputStream output) throws IOException {
        S3Store store = S3Store.getInstance();
        S3Object object = store.describeObject(location + "/" + key);
        CountingOutputStream counter = new CountingOutputStream(output);
        byte[] buffer = new byte[Math.clamp(object.size(), 1, BUFFER_BYTES)];
        while (counter.getCount() < object.size()) {
            long start = counter.getCount();
            long end = Math.min(object.size(), start + RANGE_BYTES);
            store.readRange(object, start, (int) (end - start), body -> {
                // A repeated request starts again at the range's start.
                body.skipNBytes(counter.getCount() - start);
                while (counter.getCount() < end) {
                    int byteCount = (int) Math.min(buffer.length, end - counter.getCount());
                    ByteStreams.readFully(body, buffer, 0, byteCount);
                    counter.write(buffer, 0, byteCount);
                }
            });
        }
    }

    @Override
    public void writeObject(String key, long sizeBytes, S3Store.BodyOpener opener) throws IOException {
        S3Store.getInstance().putObject(location + "/" + key, sizeBytes, opener);
    }
}

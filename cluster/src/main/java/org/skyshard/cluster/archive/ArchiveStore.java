package org.skyshard.cluster.archive;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The objects under one archive URL, by keys such as {@code files/3f81/object/rows/0.parquet}. It has no operation that deletes. A missing object is
 * a {@link NoSuchFileException}. Thread-safe.
 */
public interface ArchiveStore {
    /** {@code modificationMillis} is from the store's clock. */
    record ObjectState(long sizeBytes, long modificationMillis) {}

    /** Fails with INVALID_INPUT for a malformed URL, which the message does not quote, since it may contain a secret. */
    static ArchiveStore openStore(String url) {
        if (url.regionMatches(true, 0, S3ArchiveStore.SCHEME, 0, S3ArchiveStore.SCHEME.length())) {
            return new S3ArchiveStore(url.substring(S3ArchiveStore.SCHEME.length()));
        }
        if (url.regionMatches(true, 0, "file:", 0, "file:".length())) {
            return new FileArchiveStore(url);
        }
        throw new SkyshardException(
                ErrorCode.INVALID_INPUT, "the archive's URL must be s3://BUCKET/PREFIX or file:///DIRECTORY");
    }

    /** Returns the URL in its normal form, without a trailing slash. */
    String getUrl();

    /** Returns the objects under {@code directory} by key; none if it does not exist. */
    Map<String, ObjectState> listObjects(String directory) throws IOException;

    void readObject(String key, OutputStream output) throws IOException;

    /** Creates or replaces an object atomically and durably. */
    void writeObject(String key, long sizeBytes, S3Store.BodyOpener opener) throws IOException;

    default byte[] readBytes(String key) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        readObject(key, output);
        return output.toByteArray();
    }

    default void writeBytes(String key, byte[] data) throws IOException {
        writeObject(
                key, data.length, offset -> new ByteArrayInputStream(data, (int) offset, data.length - (int) offset));
    }

    /** Converts a failure of this store's methods. */
    default SkyshardException convertFailure(IOException failure) {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE, "cannot access the archive " + getUrl() + ": " + failure, failure);
    }
}

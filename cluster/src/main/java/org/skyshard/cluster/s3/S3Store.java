package org.skyshard.cluster.s3;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The object store of this process. A location is {@code BUCKET/KEY}. An outage that outlasts the retries is UNAVAILABLE, and never an
 * {@link IOException}, which {@code Files.exists} would report as a missing file. The SDK is loaded at the first request. Thread-safe.
 */
public final class S3Store implements RangeReader {
    public interface BodyConsumer {
        void acceptBody(InputStream body) throws IOException;
    }

    private static volatile S3Store instance = new S3Store(Settings.EMPTY);

    private final Supplier<S3Client> client;
    private volatile RangeReader reader = this;

    private S3Store(Settings settings) {
        client = Suppliers.memoize(() -> S3Clients.createClient(settings));
    }

    public static void configureInstance(Settings settings) {
        instance = new S3Store(settings);
    }

    public static S3Store getInstance() {
        return instance;
    }

    /** Makes every {@link S3Path} read through {@code cache}. */
    public void setCache(RangeReader cache) {
        reader = cache;
    }

    RangeReader getReader() {
        return reader;
    }

    /** Returns the present version of an object. */
    S3Object describeObject(String location) throws IOException {
        HeadObjectResponse response = sendRequest(
                location,
                () -> client.get()
                        .headObject(
                                request -> request.bucket(getBucket(location)).key(getKey(location))));
        return new S3Object(location, response.contentLength(), removeQuotes(response.eTag()));
    }

    /** Returns whether a key starts with the location {@code directory} and a slash. */
    boolean containsObjects(String directory) throws IOException {
        ListObjectsV2Response page = sendRequest(
                directory,
                () -> client.get()
                        .listObjectsV2(createListRequest(directory).maxKeys(1).build()));
        return !page.contents().isEmpty() || Boolean.TRUE.equals(page.isTruncated());
    }

    /** Reads all pages of a listing. */
    S3Listing listObjects(String directory, boolean isRecursive) throws IOException {
        String bucket = getBucket(directory);
        NavigableMap<String, S3Object> objects = new TreeMap<>();
        ListObjectsV2Request request =
                createListRequest(directory).delimiter(isRecursive ? null : "/").build();
        return sendRequest(directory, () -> {
            for (ListObjectsV2Response page : client.get().listObjectsV2Paginator(request)) {
                page.contents().forEach(entry -> {
                    String location = bucket + "/" + entry.key();
                    objects.put(location, new S3Object(location, entry.size(), removeQuotes(entry.eTag())));
                });
                page.commonPrefixes().forEach(entry -> {
                    String location = bucket + "/" + entry.prefix();
                    objects.put(location, new S3Object(location, 0, ""));
                });
            }
            return new S3Listing(directory, isRecursive, objects);
        });
    }

    @Override
    public void readRange(S3Object object, long offset, ByteBuffer target) throws IOException {
        if (target.hasRemaining()) {
            readRange(
                    object,
                    offset,
                    target.remaining(),
                    body -> ByteStreams.readFully(
                            body, target.array(), target.arrayOffset() + target.position(), target.remaining()));
            target.position(target.limit());
        }
    }

    /**
     * Passes {@code byteCount} bytes to {@code consumer}, and again from their start after it has thrown an {@link IOException}.
     * Fails with INVALID_INPUT if the store has another version than {@code object}.
     */
    public void readRange(S3Object object, long offset, int byteCount, BodyConsumer consumer) throws IOException {
        String range = offset + "-" + (offset + byteCount - 1);
        GetObjectRequest request = GetObjectRequest.builder()
                .bucket(getBucket(object.location()))
                .key(getKey(object.location()))
                .range("bytes=" + range)
                .ifMatch('"' + object.entityTag() + '"')
                .build();
        try {
            var _ = sendRequest(
                    object.location(),
                    () -> client.get().getObject(request, (response, body) -> {
                        try {
                            checkResponse(object, range, byteCount, response);
                            consumer.acceptBody(body);
                            return response;
                        } catch (IOException e) {
                            body.abort();
                            throw RetryableException.create("the response ended early", e);
                        } catch (RuntimeException e) {
                            body.abort();
                            throw e;
                        }
                    }));
        } catch (NoSuchFileException _) {
            throw createChangeError(object.location());
        }
    }

    /** Not every store implements {@code If-Match}. */
    private static void checkResponse(S3Object object, String range, int byteCount, GetObjectResponse response) {
        if (!removeQuotes(response.eTag()).equals(object.entityTag())) {
            throw createChangeError(object.location());
        }
        boolean isExpectedRange = response.contentRange() == null
                ? byteCount == object.size()
                : response.contentRange().equals("bytes " + range + "/" + object.size());
        if (!isExpectedRange) {
            throw createError(
                    ErrorCode.UNAVAILABLE,
                    object.location(),
                    "the object store sent the range " + response.contentRange() + " instead of " + range);
        }
    }

    private static ListObjectsV2Request.Builder createListRequest(String directory) {
        return ListObjectsV2Request.builder().bucket(getBucket(directory)).prefix(getKey(directory + "/"));
    }

    /** Errors include only the code of the store's error document, whose message may quote the request's signature. */
    private static <T> T sendRequest(String location, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (S3Exception e) {
            String code =
                    e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
            String reply = "the object store replied with status " + e.statusCode() + (code == null ? "" : ", " + code);
            switch (e.statusCode()) {
                case 404 -> throw new NoSuchFileException(S3Path.SCHEME + location, null, reply);
                case 401, 403 -> throw new AccessDeniedException(S3Path.SCHEME + location, null, reply);
                case 412, 416 -> throw createChangeError(location);
                case 301, 307, 400 ->
                    throw createError(
                            "RequestTimeout".equals(code) ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_INPUT,
                            location,
                            reply + "; check s3.endpoint, s3.region, s3.path_style and the credentials");
                default -> throw createError(ErrorCode.UNAVAILABLE, location, reply);
            }
        } catch (SdkException e) {
            Throwable cause = Throwables.getRootCause(e);
            for (Throwable candidate : Throwables.getCausalChain(e)) {
                Throwables.throwIfInstanceOf(candidate, SkyshardException.class);
            }
            throw createError(
                    Thread.currentThread().isInterrupted() ? ErrorCode.CANCELLED : ErrorCode.UNAVAILABLE,
                    location,
                    "the request to the object store failed: "
                            + Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
        }
    }

    private static SkyshardException createChangeError(String location) {
        return createError(ErrorCode.INVALID_INPUT, location, "the object was changed or deleted during the load");
    }

    private static SkyshardException createError(ErrorCode code, String location, String problem) {
        return new SkyshardException(code, S3Path.SCHEME + location + ": " + problem);
    }

    private static String getBucket(String location) {
        return location.split("/", 2)[0];
    }

    private static String getKey(String location) {
        return location.substring(location.indexOf('/') + 1);
    }

    private static String removeQuotes(@Nullable String entityTag) {
        return CharMatcher.is('"').trimFrom(Strings.nullToEmpty(entityTag));
    }
}

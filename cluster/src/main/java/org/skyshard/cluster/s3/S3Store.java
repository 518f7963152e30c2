package org.skyshard.cluster.s3;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import com.google.common.io.Closer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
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

    public interface ObjectVisitor {
        void visitObject(String location, long sizeBytes, Instant modificationTime);
    }

    /** Opens the bytes of an upload from an offset on. */
    public interface BodyOpener {
        InputStream openBody(long offset) throws IOException;
    }

    private static final long MINIMUM_PART_BYTES = 64 << 20;
    private static final int MAXIMUM_PART_COUNT = 10_000;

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
    public S3Object describeObject(String location) throws IOException {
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

    /** Passes each object under {@code directory} to {@code visitor}, without keeping the listing in memory. */
    public void visitObjects(String directory, ObjectVisitor visitor) throws IOException {
        var _ = sendRequest(directory, () -> {
            client.get()
                    .listObjectsV2Paginator(createListRequest(directory).build())
                    .contents()
                    .forEach(entry -> visitor.visitObject(
                            getBucket(directory) + "/" + entry.key(), entry.size(), entry.lastModified()));
            return directory;
        });
    }

    /** Creates or replaces an object atomically. A large one is sent in parts, each of which is retried by itself. */
    public void putObject(String location, long sizeBytes, BodyOpener opener) throws IOException {
        String bucket = getBucket(location);
        String key = getKey(location);
        long partBytes = Math.max(MINIMUM_PART_BYTES, Math.ceilDiv(sizeBytes, MAXIMUM_PART_COUNT));
        if (sizeBytes <= partBytes) {
            var _ = sendBody(
                    location,
                    opener,
                    0,
                    sizeBytes,
                    body -> client.get()
                            .putObject(request -> request.bucket(bucket).key(key), body));
            return;
        }
        String uploadId = sendRequest(
                        location,
                        () -> client.get()
                                .createMultipartUpload(
                                        request -> request.bucket(bucket).key(key)))
                .uploadId();
        try {
            List<CompletedPart> parts = new ArrayList<>();
            for (long offset = 0; offset < sizeBytes; offset += partBytes) {
                int number = parts.size() + 1;
                String entityTag = sendBody(
                                location,
                                opener,
                                offset,
                                Math.min(partBytes, sizeBytes - offset),
                                body -> client.get()
                                        .uploadPart(
                                                request -> request.bucket(bucket)
                                                        .key(key)
                                                        .uploadId(uploadId)
                                                        .partNumber(number),
                                                body))
                        .eTag();
                parts.add(CompletedPart.builder()
                        .partNumber(number)
                        .eTag(entityTag)
                        .build());
            }
            var _ = sendRequest(
                    location,
                    () -> client.get()
                            .completeMultipartUpload(request -> request.bucket(bucket)
                                    .key(key)
                                    .uploadId(uploadId)
                                    .multipartUpload(upload -> upload.parts(parts))));
        } catch (IOException | SkyshardException failure) {
            try {
                var _ = sendRequest(
                        location,
                        () -> client.get()
                                .abortMultipartUpload(request ->
                                        request.bucket(bucket).key(key).uploadId(uploadId)));
            } catch (IOException | SkyshardException abortFailure) {
                failure.addSuppressed(abortFailure);
            }
            throw failure;
        }
    }

    /** The SDK opens a stream for each attempt, and does not close all of them. */
    private static <T> T sendBody(
            String location, BodyOpener opener, long offset, long byteCount, Function<RequestBody, T> request)
            throws IOException {
        try (Closer streams = Closer.create()) {
            ContentStreamProvider provider = () -> {
                try {
                    return ByteStreams.limit(streams.register(opener.openBody(offset)), byteCount);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
            return sendRequest(
                    location,
                    () -> request.apply(
                            RequestBody.fromContentProvider(provider, byteCount, "application/octet-stream")));
        }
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

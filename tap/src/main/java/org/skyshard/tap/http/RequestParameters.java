package org.skyshard.tap.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.http.MultiPartConfig;
import org.eclipse.jetty.http.MultiPartFormData;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.FormFields;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.rpc.DiskBoundCalls;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/** The parameters of a request's query string and form body, by upper-case name, and its uploaded files. */
public final class RequestParameters {
    /** The limit on a URL-encoded or JSON body, and on each multipart field that is not a file. */
    public static final int MAX_TEXT_BYTES = 16 << 20;

    private static final int MAX_FIELD_COUNT = 256;
    private static final int MAX_MEMORY_PART_BYTES = 256 << 10;

    /** For a body that is larger or of unknown length, each of whose parts may have this size. */
    private static final int MAX_MEMORY_PART_BYTES_IN_LARGE_BODY = 16 << 10;

    /** A parameter is held in the parser's growing buffer, and then as a string. */
    private static final int TEXT_COPY_COUNT = 3;

    private static final Pattern UPLOAD_PART_NAME = Pattern.compile(",\\s*param:([^;]*)");

    private final Map<String, List<String>> values = new LinkedHashMap<>();

    /** Multipart parameters are decoded on first use, because an unknown one may be any file. */
    private final ListMultimap<String, MultiPart.Part> undecodedParts = ArrayListMultimap.create();

    private final List<BufferBudget.Reservation> reservations = new ArrayList<>(0);
    private final BufferBudget textMemory;
    private final String user;
    private final LongFunction<AdmissionQueue.@Nullable Ticket> textReservation;
    private MultiPartFormData.@Nullable Parts parts;
    private long decodedPartBytes;
    private boolean hasBodyReservation;

    /** {@code textReservation} receives the length of a form or a part before it is read into memory, and may block. */
    RequestParameters(
            Request request,
            RequestSettings settings,
            String user,
            LongFunction<AdmissionQueue.@Nullable Ticket> textReservation) {
        this.textReservation = textReservation;
        this.user = user;
        textMemory = settings.textMemory();
        String contentType = String.valueOf(request.getHeaders().get(HttpHeader.CONTENT_TYPE));
        boolean isMultipart = contentType.regionMatches(true, 0, "multipart/form-data", 0, 19);
        long maxBytes = isMultipart ? settings.maxUploadBytes() : MAX_TEXT_BYTES;
        if (request.getLength() > maxBytes) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request has " + request.getLength() + " bytes; the limit for "
                            + (isMultipart ? "uploads (max_upload_bytes)" : "forms") + " is " + maxBytes);
        }
        BodyEncodings.checkRequest(request.getHeaders());
        try {
            // Jetty refuses an invalid percent-encoded byte, but replaces an invalid raw one.
            if (Strings.nullToEmpty(request.getHttpURI().getQuery()).contains("\ufffd")) {
                throw new IllegalArgumentException("the URL has bytes that are not UTF-8");
            }
            addFields(Request.extractQueryParameters(request));
            if (isMultipart) {
                readParts(request, contentType, settings);
            } else {
                readForm(request, settings.stallTimeout());
            }
        } catch (IOException | RuntimeException e) {
            releaseParts();
            checkDiskSpace(e);
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "cannot read the request's parameters: "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    /** Fails with RESOURCE_EXHAUSTED if {@code failure}, of writing an upload to a temporary file, shows a full or unwritable disk. */
    private static void checkDiskSpace(Exception failure) {
        Throwable cause = Throwables.getRootCause(failure);
        boolean isFull = LocalFileStore.isDiskFull(cause);
        if (isFull || cause instanceof FileSystemException) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "this coordinator's disk " + (isFull ? "has no space for" : "cannot store")
                            + " the upload; repeat the request later or on another coordinator",
                    failure);
        }
    }

    /** Returns the value of a parameter, or null. Repeating it with another value is an error. */
    public @Nullable String getValue(String upperCaseName) {
        List<String> list = getValues(upperCaseName);
        if (list.size() > 1 && Collections.frequency(list, list.getFirst()) != list.size()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "parameter " + upperCaseName + " has several different values");
        }
        return list.isEmpty() ? null : list.getFirst();
    }

    public List<String> getValues(String upperCaseName) {
        for (MultiPart.Part part : undecodedParts.removeAll(upperCaseName)) {
            addValue(upperCaseName, decodePart(part));
        }
        return values.getOrDefault(upperCaseName, List.of());
    }

    /** Decodes the only parameter that may be long, after which no other waits for memory that lasts until the request ends. */
    public void finishReservations() {
        var _ = getValues("QUERY");
        hasBodyReservation = true;
    }

    private String decodePart(MultiPart.Part part) {
        BodyEncodings.checkPart(part);
        decodedPartBytes += part.getLength();
        if (decodedPartBytes > MAX_TEXT_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "with " + part.getName() + ", the parameters have " + decodedPartBytes + " bytes; the limit is "
                            + MAX_TEXT_BYTES);
        }
        if (!hasBodyReservation) {
            var _ = textReservation.apply(part.getLength());
        }
        try (BufferBudget.Reservation _ = textMemory.reserveBytes(user, TEXT_COPY_COUNT * part.getLength())) {
            return UTF_8.newDecoder().decode(StoredParts.readPart(part)).toString();
        } catch (CharacterCodingException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "parameter " + part.getName() + " is not valid UTF-8", e);
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }

    /** Returns the multipart part with exactly this name. It is valid until the route handler returns. */
    public MultiPart.@Nullable Part getPart(String name) {
        MultiPart.Part part = parts == null ? null : parts.getFirst(name);
        if (part != null) {
            BodyEncodings.checkPart(part);
        }
        return part;
    }

    /** Returns the bytes of all multipart parts. */
    public long getPartBytes() {
        return parts == null
                ? 0
                : Streams.stream(parts).mapToLong(MultiPart.Part::getLength).sum();
    }

    void releaseParts() {
        if (parts != null) {
            StoredParts.closeParts(parts);
        }
        reservations.forEach(BufferBudget.Reservation::close);
    }

    private void readForm(Request request, Duration stallTimeout) throws IOException {
        Charset charset = FormFields.getFormEncodedCharset(request);
        if (charset == null) {
            return;
        }
        Content.Source body = request;
        long length = request.getLength();
        if (length < 0) {
            // The first bytes show whether a form of unknown length needs a reservation.
            InputStream stream = Content.Source.asInputStream(request);
            int maxUnreservedLength = BufferBudget.MAX_UNRESERVED_BYTES / TEXT_COPY_COUNT;
            byte[] start = stream.readNBytes(maxUnreservedLength);
            length = start.length < maxUnreservedLength ? start.length : MAX_TEXT_BYTES;
            body = Content.Source.from(new SequenceInputStream(new ByteArrayInputStream(start), stream));
        }
        AdmissionQueue.Ticket textTicket = textReservation.apply(length);
        // A reservation that lasted through a queued scan would block other users' forms.
        try (BufferBudget.Reservation reservation = textMemory.reserveBytes(user, TEXT_COPY_COUNT * length);
                Subscription _ = StalledBodies.watchBody(request, reservation, stallTimeout);
                Subscription _ = StalledBodies.watchText(request, textTicket, stallTimeout)) {
            addFields(FormFields.getFields(body, request, charset, MAX_FIELD_COUNT, MAX_TEXT_BYTES));
        }
    }

    private void readParts(Request request, String contentType, RequestSettings settings) throws IOException {
        long length = request.getLength();
        Subscription stallWatch = () -> {};
        boolean inMemory = length >= 0 && length <= MAX_MEMORY_PART_BYTES;
        if (inMemory) {
            // The body, and the parameters that are decoded from it.
            stallWatch = StalledBodies.watchText(request, textReservation.apply(2 * length), settings.stallTimeout());
            hasBodyReservation = true;
        }
        if (length > MAX_MEMORY_PART_BYTES
                && length <= settings.bodyMemory().getTotalBytes()
                && DiskBoundCalls.executeCall(
                        () -> settings.temporaryDirectory().toFile().getUsableSpace() < 2 * length
                                || !Files.isWritable(settings.temporaryDirectory()))) {
            reservations.add(settings.bodyMemory().reserveBytes(user, length));
            stallWatch = StalledBodies.watchBody(request, reservations.getLast(), settings.stallTimeout());
            inMemory = true;
        }
        MultiPartConfig config = new MultiPartConfig.Builder()
                .location(settings.temporaryDirectory())
                .maxParts(MAX_FIELD_COUNT)
                .maxSize(settings.maxUploadBytes())
                .maxPartSize(settings.maxUploadBytes())
                .maxMemoryPartSize(inMemory ? length : MAX_MEMORY_PART_BYTES_IN_LARGE_BODY)
                .useFilesForPartsWithoutFileName(true)
                .build();
        // astroquery's boundary contains equals signs, which Jetty accepts only in quotes.
        String quotedType = contentType.replaceFirst("(?i)boundary=([^\";\\s]+)", "boundary=\"$1\"");
        try (Subscription _ = stallWatch) {
            parts = inMemory
                    ? MultiPartFormData.getParts(request, request, quotedType, config)
                    : StoredParts.receiveParts(request, quotedType, config);
        }
        Set<MultiPart.Part> tableParts = findTableParts(parts);
        for (MultiPart.Part part : parts) {
            // Beside the result's FORMAT, astroquery sends the format of an uploaded table as "format".
            boolean isUploadFormat = "format".equals(part.getName()) && getPart("FORMAT") != null;
            // Python's requests gives a file name to every field in its argument "files".
            if (!isUploadFormat && part.getName() != null && !tableParts.contains(part)) {
                undecodedParts.put(part.getName().toUpperCase(Locale.ROOT), part);
            }
        }
    }

    /** Returns the parts that UPLOAD refers to. A table's part may itself be named "upload", and may be binary. */
    private Set<MultiPart.Part> findTableParts(MultiPartFormData.Parts allParts) throws IOException {
        List<String> uploads = new ArrayList<>(getValues("UPLOAD"));
        for (MultiPart.Part part : allParts) {
            if ("UPLOAD".equalsIgnoreCase(part.getName()) && part.getLength() <= MAX_MEMORY_PART_BYTES_IN_LARGE_BODY) {
                uploads.add(UTF_8.decode(StoredParts.readPart(part)).toString());
            }
        }
        return uploads.stream()
                .flatMap(upload -> UPLOAD_PART_NAME.matcher(upload).results())
                .map(match -> allParts.getFirst(match.group(1).strip()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    private void addFields(Fields fields) {
        for (Fields.Field field : fields) {
            field.getValues().forEach(value -> addValue(field.getName(), value));
        }
    }

    private void addValue(String name, String value) {
        values.computeIfAbsent(name.toUpperCase(Locale.ROOT), _ -> new ArrayList<>(1))
                .add(value);
    }
}

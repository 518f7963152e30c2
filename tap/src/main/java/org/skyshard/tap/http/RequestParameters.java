package org.skyshard.tap.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.http.MultiPartConfig;
import org.eclipse.jetty.http.MultiPartFormData;
import org.eclipse.jetty.server.FormFields;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The parameters of a request's query string and form body, by upper-case name, and its uploaded files. */
public final class RequestParameters {
    /** The limit on a URL-encoded or JSON body, and on each multipart field that is not a file. */
    public static final int MAX_TEXT_BYTES = 16 << 20;

    private static final int MAX_FIELD_COUNT = 256;
    private static final int MAX_MEMORY_PART_BYTES = 256 << 10;

    private final Map<String, List<String>> values = new LinkedHashMap<>();
    private MultiPartFormData.@Nullable Parts parts;
    private BufferBudget.@Nullable Reservation bodyReservation;

    RequestParameters(Request request, RequestSettings settings) {
        String contentType = String.valueOf(request.getHeaders().get(HttpHeader.CONTENT_TYPE));
        boolean isMultipart = contentType.regionMatches(true, 0, "multipart/form-data", 0, 19);
        long maxBytes = isMultipart ? settings.maxUploadBytes() : MAX_TEXT_BYTES;
        if (request.getLength() > maxBytes) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request has " + request.getLength() + " bytes; the limit for "
                            + (isMultipart ? "uploads (max_upload_bytes)" : "forms") + " is " + maxBytes);
        }
        try {
            addFields(Request.extractQueryParameters(request));
            if (isMultipart) {
                readParts(request, contentType, settings);
            } else {
                addFields(FormFields.getFields(request, MAX_FIELD_COUNT, MAX_TEXT_BYTES));
            }
        } catch (RuntimeException e) {
            releaseParts();
            checkDiskSpace(e);
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "cannot read the request's parameters: "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    /** Fails with RESOURCE_EXHAUSTED if {@code failure}, of writing an upload to a temporary file, shows a full disk. */
    private static void checkDiskSpace(Exception failure) {
        if (LocalFileStore.isDiskFull(Throwables.getRootCause(failure))) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "this coordinator's disk has no space for the upload; repeat the request later or on another coordinator",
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
        return values.getOrDefault(upperCaseName, List.of());
    }

    /** Returns the multipart part with exactly this name. It is valid until the route handler returns. */
    public MultiPart.@Nullable Part getPart(String name) {
        return parts == null ? null : parts.getFirst(name);
    }

    /** Returns the bytes of all multipart parts. */
    public long getPartBytes() {
        return parts == null
                ? 0
                : Streams.stream(parts).mapToLong(MultiPart.Part::getLength).sum();
    }

    void releaseParts() {
        if (parts != null) {
            parts.close();
        }
        if (bodyReservation != null) {
            bodyReservation.close();
        }
    }

    private void readParts(Request request, String contentType, RequestSettings settings) {
        long length = request.getLength();
        if (length > MAX_MEMORY_PART_BYTES
                && length <= settings.bodyMemory().getTotalBytes()
                && settings.temporaryDirectory().toFile().getUsableSpace() < 2 * length) {
            bodyReservation = settings.bodyMemory().reserveBytes(length);
        }
        MultiPartConfig config = new MultiPartConfig.Builder()
                .location(settings.temporaryDirectory())
                .maxParts(MAX_FIELD_COUNT)
                .maxSize(settings.maxUploadBytes())
                .maxPartSize(settings.maxUploadBytes())
                .maxMemoryPartSize(bodyReservation == null ? MAX_MEMORY_PART_BYTES : length)
                .useFilesForPartsWithoutFileName(true)
                .build();
        // astroquery's boundary contains equals signs, which Jetty accepts only in quotes.
        String quotedType = contentType.replaceFirst("(?i)boundary=([^\";\\s]+)", "boundary=\"$1\"");
        parts = MultiPartFormData.getParts(request, request, quotedType, config);
        for (MultiPart.Part part : parts) {
            // Beside the result's FORMAT, astroquery sends the format of an uploaded table as "format".
            boolean isUploadFormat = "format".equals(part.getName()) && getPart("FORMAT") != null;
            if (!isUploadFormat
                    && part.getName() != null
                    && part.getFileName() == null
                    && part.getLength() <= MAX_TEXT_BYTES) {
                addValue(part.getName(), part.getContentAsString(UTF_8));
            }
        }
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

package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import java.io.FileNotFoundException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The parameters of a TAP query, and the files to upload by table name. */
public record TapQuery(ImmutableMap<String, String> parameters, ImmutableMap<String, Path> uploads) {
    /** Creates a query whose format is csv, tsv, votable, votable/td, fits, parquet or a media type. */
    public TapQuery(String sql, String format) {
        this(ImmutableMap.of("LANG", "ADQL", "RESPONSEFORMAT", format, "QUERY", sql), ImmutableMap.of());
    }

    public TapQuery withParameter(String name, String value) {
        return new TapQuery(addEntry(parameters, name, value), uploads);
    }

    /** Attaches a file as the table {@code TAP_UPLOAD.tableName}. */
    public TapQuery withUpload(String tableName, Path file) {
        return new TapQuery(parameters, addEntry(uploads, tableName, file));
    }

    private static <V> ImmutableMap<String, V> addEntry(Map<String, V> map, String key, V value) {
        return ImmutableMap.<String, V>builder().putAll(map).put(key, value).buildKeepingLast();
    }

    static HttpRequest.Builder setFormBody(HttpRequest.Builder request, Map<String, String> parameters) {
        StringJoiner form = new StringJoiner("&");
        parameters.forEach((name, value) -> form.add(name + "=" + URLEncoder.encode(value, UTF_8)));
        return request.header("Content-Type", "application/x-www-form-urlencoded")
                .POST(BodyPublishers.ofString(form.toString()));
    }

    HttpRequest.Builder setBody(HttpRequest.Builder request) {
        if (uploads.isEmpty()) {
            return setFormBody(request, parameters);
        }
        String boundary = UUID.randomUUID().toString();
        String partPrefix = "--" + boundary + "\r\nContent-Disposition: form-data; name=\"";
        List<BodyPublisher> parts = new ArrayList<>();
        parameters.forEach(
                (name, value) -> parts.add(BodyPublishers.ofString(partPrefix + name + "\"\r\n\r\n" + value + "\r\n")));
        uploads.forEach((name, file) -> {
            String partName = "file" + parts.size();
            String fileName = URLEncoder.encode(String.valueOf(file.getFileName()), UTF_8);
            parts.add(BodyPublishers.ofString(partPrefix + "UPLOAD\"\r\n\r\n" + name + ",param:" + partName + "\r\n"
                    + partPrefix + partName + "\"; filename=\"" + fileName + "\"\r\n\r\n"));
            try {
                parts.add(BodyPublishers.ofFile(file));
            } catch (FileNotFoundException e) {
                throw new SkyshardException(ErrorCode.INVALID_INPUT, "cannot read the upload file " + file, e);
            }
            parts.add(BodyPublishers.ofString("\r\n"));
        });
        parts.add(BodyPublishers.ofString("--" + boundary + "--\r\n"));
        return request.header("Content-Type", "multipart/form-data; boundary=" + boundary)
                .POST(BodyPublishers.concat(parts.toArray(BodyPublisher[]::new)));
    }
}

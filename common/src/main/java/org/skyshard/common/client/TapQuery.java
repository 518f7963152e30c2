package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.apache.hc.client5.http.entity.UrlEncodedFormEntity;
import org.apache.hc.client5.http.entity.mime.MultipartEntityBuilder;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.message.BasicNameValuePair;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The parameters of a TAP query, the files to upload by table name, and their read options. */
public record TapQuery(
        ImmutableMap<String, String> parameters,
        ImmutableMap<String, Path> uploads,
        ImmutableList<String> uploadOptions) {
    /** Creates a query whose format is csv, tsv, votable, votable/td, fits, parquet, arrow or a media type. */
    public TapQuery(String sql, String format) {
        this(
                ImmutableMap.of("LANG", "ADQL", "RESPONSEFORMAT", format, "QUERY", sql),
                ImmutableMap.of(),
                ImmutableList.of());
    }

    public TapQuery withParameter(String name, String value) {
        return new TapQuery(addEntry(parameters, name, value), uploads, uploadOptions);
    }

    /** Attaches a file as the table {@code TAP_UPLOAD.tableName}. */
    public TapQuery withUpload(String tableName, Path file) {
        return new TapQuery(parameters, addEntry(uploads, tableName, file), uploadOptions);
    }

    /** Adds a read option of an upload, as {@code NAME,KEY=VALUE}. */
    public TapQuery withUploadOption(String option) {
        return new TapQuery(
                parameters,
                uploads,
                ImmutableList.<String>builder()
                        .addAll(uploadOptions)
                        .add(option)
                        .build());
    }

    private static <V> ImmutableMap<String, V> addEntry(Map<String, V> map, String key, V value) {
        return ImmutableMap.<String, V>builder().putAll(map).put(key, value).buildKeepingLast();
    }

    static HttpEntity createForm(Map<String, String> parameters) {
        return new UrlEncodedFormEntity(
                parameters.entrySet().stream()
                        .map(entry -> new BasicNameValuePair(entry.getKey(), entry.getValue()))
                        .toList(),
                UTF_8);
    }

    HttpEntity createBody() {
        if (uploads.isEmpty() && uploadOptions.isEmpty()) {
            return createForm(parameters);
        }
        ContentType text = ContentType.TEXT_PLAIN.withCharset(UTF_8);
        MultipartEntityBuilder parts =
                MultipartEntityBuilder.create().setBoundary(UUID.randomUUID().toString());
        parameters.forEach((name, value) -> parts.addTextBody(name, value, text));
        uploadOptions.forEach(option -> parts.addTextBody("UPLOAD_OPTION", option, text));
        int fileCount = 0;
        for (Map.Entry<String, Path> upload : uploads.entrySet()) {
            Path file = upload.getValue();
            if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
                throw new SkyshardException(ErrorCode.INVALID_INPUT, "cannot read the upload file " + file);
            }
            String partName = "file" + fileCount++;
            parts.addTextBody("UPLOAD", upload.getKey() + ",param:" + partName, text)
                    .addBinaryBody(
                            partName,
                            file.toFile(),
                            ContentType.DEFAULT_BINARY,
                            URLEncoder.encode(String.valueOf(file.getFileName()), UTF_8));
        }
        return parts.build();
    }
}

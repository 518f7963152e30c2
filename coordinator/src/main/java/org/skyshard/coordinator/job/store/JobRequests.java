package org.skyshard.coordinator.job.store;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.Payload;

/** Accesses the large parts of jobs' requests without holding a copy of them. */
public final class JobRequests {
    private static final int SUMMARY_QUERY_LENGTH = 1000;

    private JobRequests() {}

    /** Returns the request if the record holds it, and otherwise its summary. Only a record of an earlier version needs a file for that. */
    public static JobRequest readSummary(JobFiles files, JobRecord record) {
        Payload payload = record.getRequest();
        if (payload.hasSummary()) {
            return payload.getSummary();
        }
        return payload.hasFile() ? createSummary(files.readRequest(record)) : files.readRequest(record);
    }

    static JobRequest createSummary(JobRequest request) {
        JobRequest.Builder summary = request.toBuilder().clearUploads().clearUploadFileNames();
        if (request.getUploadsCount() > 0) {
            summary.addUploadsBuilder().setSizeBytes(sumUploadBytes(request));
        }
        String sql = request.getParametersOrDefault("QUERY", "");
        if (sql.codePointCount(0, sql.length()) > SUMMARY_QUERY_LENGTH) {
            summary.putParameters("QUERY", sql.substring(0, sql.offsetByCodePoints(0, SUMMARY_QUERY_LENGTH)) + "...");
        }
        return summary.build();
    }

    /** Returns the record without what a list of jobs does not need, which can be ten times the rest. It must not be stored. */
    static JobRecord abbreviateRecord(JobRecord record) {
        JobRecord.Builder abbreviated =
                record.toBuilder().clearResult().clearCounters().clearAttachments();
        if (record.getRequest().getInline().size() > SUMMARY_QUERY_LENGTH) {
            abbreviated.setRequest(Payload.newBuilder()
                    .setSummary(createSummary(JobFiles.parseMessage(
                            record.getRequest().getInline().toByteArray(), JobRequest.parser()))));
        }
        return abbreviated.build();
    }

    /** Stores uploads, and returns the request that has them and {@code parameters}. */
    public static JobRequest createRequest(
            JobFiles files,
            String jobId,
            long writeSequence,
            Map<String, String> parameters,
            List<AttachedTable> uploads) {
        JobRequest.Builder request = JobRequest.newBuilder().putAllParameters(parameters);
        for (AttachedTable table : uploads) {
            FileReferenceMessage file = files.writeRequestFile(
                    JobFiles.createName(jobId, JobFiles.UPLOAD_DIRECTORY, writeSequence),
                    StoredTables.encodeLazily(table));
            request.addUploads(file).putUploadFileNames(getKey(table.schema()), file.getName());
        }
        return request.build();
    }

    /** The parameters and uploads of {@code update} replace those of the same name. */
    public static JobRequest mergeRequests(JobRequest earlier, JobRequest update) {
        Collection<String> replacedNames = Maps.filterKeys(
                        earlier.getUploadFileNamesMap(), update::containsUploadFileNames)
                .values();
        return earlier.toBuilder()
                .clearUploads()
                .addAllUploads(earlier.getUploadsList().stream()
                        .filter(file -> !replacedNames.contains(file.getName()))
                        .toList())
                .mergeFrom(update)
                .build();
    }

    public static long sumUploadBytes(JobRequest request) {
        return request.getUploadsList().stream()
                .mapToLong(FileReferenceMessage::getSizeBytes)
                .sum();
    }

    /** Returns the last upload of each name. */
    public static List<AttachedTable> readUploads(JobFiles files, JobRequest request) {
        Map<String, AttachedTable> tablesByKey = new LinkedHashMap<>();
        for (FileReferenceMessage file : request.getUploadsList()) {
            AttachedTable table = readUpload(files, file);
            tablesByKey.put(getKey(table.schema()), table);
        }
        return List.copyOf(tablesByKey.values());
    }

    /** Returns the upload that {@link #readUploads} returns with this schema. */
    public static AttachedTable readUpload(JobFiles files, JobRequest request, TableSchema schema) {
        String fileName = request.getUploadFileNamesMap().get(getKey(schema));
        // A request of an earlier version does not list the names.
        return request.getUploadsList().reversed().stream()
                .filter(file -> fileName == null || file.getName().equals(fileName))
                .map(file -> readUpload(files, file))
                .filter(table -> getKey(table.schema()).equals(getKey(schema)))
                .findFirst()
                .orElseThrow();
    }

    private static String getKey(TableSchema schema) {
        return schema.name().toLowerCase(Locale.ROOT);
    }

    private static AttachedTable readUpload(JobFiles files, FileReferenceMessage file) {
        try (InputStream input = files.getReplicatedFiles().openFile(FileReference.fromMessage(file))) {
            return StoredTables.readTable(input);
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }
}

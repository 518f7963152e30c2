package org.skyshard.coordinator.job.store;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.file.WholeFileAccess;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;

/** The replicated files of jobs. Every file has a fresh name, so a former owner can overwrite nothing. No writer
 * deletes a file: the workers collect those that {@link FileRetention} declares obsolete. */
public final class JobFiles {
    public static final String CHECKPOINT_DIRECTORY = "checkpoints";
    public static final String RESULT_DIRECTORY_PREFIX = "result-";
    public static final String RETENTION_DIRECTORY = "retention";
    static final String UPLOAD_DIRECTORY = "upload";
    private static final String PAYLOAD_DIRECTORY = "payload";
    private static final int MAXIMUM_INLINE_BYTES = 16 << 10;
    private static final int MAXIMUM_INLINE_TABLE_BYTES = 512;

    private static final int MAXIMUM_BUFFERED_PART_BYTES = 1 << 20;
    private static final int PART_BUFFER_BYTES = 16 << 20;
    private static final int RESULT_CACHE_BYTES = 16 << 20;

    /** A smaller part may use the disks' reserves, so that a long scan with a short answer completes. */
    private static final int MINIMUM_UNRESERVED_PART_BYTES = 64 << 10;

    /** A client usually downloads a result at once and through the same coordinator. Each entry serves one read. */
    private final Cache<String, byte[]> bufferedParts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(Duration.ofSeconds(2))
            .maximumWeight(PART_BUFFER_BYTES)
            .<String, byte[]>weigher((_, frames) -> frames.length)
            .build();

    /** Each request for a part or a range needs the list of blocks, which takes 3 MB for a terabyte. */
    private final AsyncCache<FileReferenceMessage, JobResult> resultsByFile = Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .maximumWeight(RESULT_CACHE_BYTES)
            .<FileReferenceMessage, JobResult>weigher((_, result) -> result.getSerializedSize())
            .buildAsync();

    private final PendingWrites pendingWrites = new PendingWrites();
    private final ReplicatedFiles files;
    private final WholeFileAccess requestFiles;
    private final int replicaCount;

    /** {@code requestFiles} lets a coordinator that is cut off from the workers accept jobs. */
    public JobFiles(ReplicatedFiles files, WholeFileAccess requestFiles, int replicaCount) {
        this.requestFiles = requestFiles;
        this.files = files;
        this.replicaCount = replicaCount;
    }

    public static String getDirectory(String jobId) {
        return "jobs/" + jobId;
    }

    /** Returns the job to which a file belongs, if any. */
    public static Optional<String> findJobId(String fileName) {
        List<String> segments = Splitter.on('/').splitToList(fileName);
        return segments.size() > 2 && fileName.startsWith(getDirectory(""))
                ? Optional.of(segments.get(1))
                : Optional.empty();
    }

    /** {@code kind} is a subdirectory, such as the results of one epoch. */
    public static String createName(String jobId, String kind) {
        return getDirectory(jobId) + "/" + kind + "/" + UUID.randomUUID();
    }

    /** Returns a name from which {@link #parseSequence} reads {@code sequence}. */
    public static String createName(String jobId, String kind, long sequence) {
        return createName(jobId, kind) + "_" + sequence;
    }

    /** Returns {@link WriteSequences#NONE} if {@code fileName} has no sequence number. */
    public static long parseSequence(String fileName) {
        return Objects.requireNonNullElse(
                Longs.tryParse(fileName.substring(fileName.lastIndexOf('_') + 1)), WriteSequences.NONE);
    }

    public static String parseKind(String fileName) {
        return Splitter.on('/').splitToList(fileName).get(2);
    }

    public ReplicatedFiles getReplicatedFiles() {
        return files;
    }

    public PendingWrites getPendingWrites() {
        return pendingWrites;
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    public FileReference writePart(String name, byte[] frames) {
        FileReference part = frames.length < MINIMUM_UNRESERVED_PART_BYTES
                ? files.writeUnreferencedFile(name, frames, replicaCount)
                : files.writeOutsideReserve(name, frames, replicaCount);
        if (frames.length <= MAXIMUM_BUFFERED_PART_BYTES) {
            bufferedParts.put(name, frames);
        }
        return part;
    }

    /** A buffered part is smaller than a block, so it has only one. */
    public InputStream openBlock(FileReference range, long offset, Supplier<List<String>> currentHolderIds) {
        byte[] frames = bufferedParts.asMap().remove(range.file().name());
        return frames == null ? files.openRange(range, offset, currentHolderIds) : new ByteArrayInputStream(frames);
    }

    public FileReferenceMessage writeMessage(String name, MessageLite message) {
        return files.writeFile(name, message.toByteArray(), replicaCount).toMessage();
    }

    public <T> T readMessage(FileReferenceMessage file, Parser<T> parser) {
        return parseMessage(files.readFile(FileReference.fromMessage(file)), parser);
    }

    /** Returns whether adding {@code parameters} and {@code uploads} to the request {@code earlier} may write a file. */
    public static boolean needsRequestFiles(
            Payload earlier, Map<String, String> parameters, List<AttachedTable> uploads) {
        int parameterBytes =
                JobRequest.newBuilder().putAllParameters(parameters).build().getSerializedSize();
        return !uploads.isEmpty()
                || earlier.hasFile()
                || earlier.getInline().size() + parameterBytes > MAXIMUM_INLINE_BYTES;
    }

    public Payload writePayload(String jobId, JobRequest request) {
        return request.getSerializedSize() <= MAXIMUM_INLINE_BYTES
                ? Payload.newBuilder().setInline(request.toByteString()).build()
                : Payload.newBuilder()
                        .setFile(writeRequestFile(createName(jobId, PAYLOAD_DIRECTORY), List.of(request.toByteArray())))
                        .setSummary(JobRequests.createSummary(request))
                        .build();
    }

    /** Writes an empty file whose name has {@code millis} as its sequence number to at most {@code domainCount} failure domains. Returns its holders' IDs. */
    public List<String> writeRetentionMarker(String jobId, long millis, int domainCount) {
        return requestFiles
                .writeFile(
                        createName(jobId, RETENTION_DIRECTORY, millis),
                        List.of(new byte[0]),
                        Math.min(replicaCount, domainCount))
                .holderIds();
    }

    FileReferenceMessage writeRequestFile(String name, Iterable<byte[]> pieces) {
        return requestFiles.writeFile(name, pieces, replicaCount).toMessage();
    }

    /** The records of tables never expire, so less of them is kept in the metadata store. */
    public Payload writeResult(String jobId, JobResult result, boolean isTable) {
        return result.getSerializedSize() <= (isTable ? MAXIMUM_INLINE_TABLE_BYTES : MAXIMUM_INLINE_BYTES)
                ? Payload.newBuilder().setInline(result.toByteString()).build()
                : Payload.newBuilder()
                        .setFile(writeMessage(createName(jobId, PAYLOAD_DIRECTORY), result))
                        .build();
    }

    public JobRequest readRequest(JobRecord record) {
        Payload payload = record.getRequest();
        return parseMessage(
                payload.hasFile()
                        ? requestFiles.readFile(FileReference.fromMessage(payload.getFile()))
                        : payload.getInline().toByteArray(),
                JobRequest.parser());
    }

    public JobResult readResult(JobRecord record) {
        if (!record.getResult().hasFile()) {
            return parseMessage(record.getResult().getInline().toByteArray(), JobResult.parser());
        }
        try {
            return resultsByFile
                    .get(record.getResult().getFile(), file -> readMessage(file, JobResult.parser()))
                    .get();
        } catch (InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    /** Returns the files that a record refers to, other than its checkpoint and attachments. Workers delete every other upload and result part. */
    public List<FileReferenceMessage> listFiles(JobRecord record) {
        List<FileReferenceMessage> references =
                new ArrayList<>(readRequest(record).getUploadsList());
        references.addAll(readResult(record).getPartsList());
        references.addAll(listPayloadFiles(record));
        return references;
    }

    /** Returns the files that hold the record's request and its list of result parts, unless those are inline. */
    public static List<FileReferenceMessage> listPayloadFiles(JobRecord record) {
        return Stream.of(record.getRequest(), record.getResult())
                .filter(Payload::hasFile)
                .map(Payload::getFile)
                .toList();
    }

    /** Makes the job's tombstone wait for {@code workerIds}. */
    public static void addFormerHolders(JobRecord.Builder record, Collection<String> workerIds) {
        Set<String> holderIds = new TreeSet<>(record.getFormerHolderIdsList());
        holderIds.addAll(workerIds);
        record.clearFormerHolderIds().addAllFormerHolderIds(holderIds);
    }

    static <T> T parseMessage(byte[] bytes, Parser<T> parser) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "a job's stored message is malformed: " + e.getMessage(), e);
        }
    }
}

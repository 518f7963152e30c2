package org.skyshard.tap.protocol;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.query.ReleasableBatches;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.coordinator.tapschema.AttachedTables;
import org.skyshard.ingest.reader.TableDecoder;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.DecodingLimits;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.reader.input.UploadResources;
import org.skyshard.tap.http.BufferBudget;
import org.skyshard.tap.http.DisconnectMonitor;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.RequestParameters;

/** Reads the inline tables that a request's UPLOAD parameters name. It refuses every URL. */
public final class UploadReader implements AutoCloseable {
    private record Upload(String name, String location, ReadOptions options) {}

    /** A user gets half of the threads, so that other users' uploads do not wait for theirs. */
    private static final class DecoderPool {
        private static final int USER_THREAD_COUNT = 2;

        private final ExecutorService executor;
        private final LoadingCache<String, Semaphore> permitsByUser =
                Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(USER_THREAD_COUNT, true));

        DecoderPool(String name) {
            executor = Executors.newFixedThreadPool(
                    2 * USER_THREAD_COUNT,
                    Thread.ofPlatform().name(name, 0).daemon().factory());
        }

        /** Interrupting the caller interrupts the decoder. */
        Optional<TableFiles.Table> tryReadTable(String user, Decoder decoder, long availableBytes) {
            Semaphore permits = permitsByUser.get(user);
            FutureTask<Optional<TableFiles.Table>> task =
                    new FutureTask<>(() -> Optional.ofNullable(decoder.tryReadTable(availableBytes)));
            try {
                permits.acquire();
                executor.execute(() -> {
                    task.run();
                    permits.release();
                });
                return task.get();
            } catch (InterruptedException | ExecutionException e) {
                task.cancel(true);
                throw SkyshardException.classify(e);
            }
        }
    }

    @FunctionalInterface
    private interface Decoder {
        /** Returns null if the table needs more than {@code availableBytes}. */
        TableFiles.@Nullable Table tryReadTable(long availableBytes) throws IOException;
    }

    private record OpenUpload(String name, Decoder decoder, DecoderPool pool) {
        /** An earlier call of the decoder must have succeeded with at most {@code byteLimit}. */
        synchronized List<Batch> decodeAgain(String user, long byteLimit) {
            return pool.tryReadTable(user, decoder, byteLimit).orElseThrow().batches();
        }
    }

    private static final String INLINE_SCHEME = "param:";
    private static final long MAX_SMALL_FILE_BYTES = 256 << 10;

    private final BufferBudget memory;
    private final DisconnectMonitor disconnectMonitor;

    private final long maxBytes;
    private final long maxRows;

    /** Parsing would occupy a virtual thread's carrier. Two pools keep small uploads from queuing behind large ones. */
    private final DecoderPool smallFilePool = new DecoderPool("small-upload-reader-");

    private final DecoderPool largeFilePool = new DecoderPool("large-upload-reader-");

    /** The limits apply to all the tables of one request together, once decoded. */
    public UploadReader(BufferBudget memory, DisconnectMonitor disconnectMonitor, long maxBytes, long maxRows) {
        this.disconnectMonitor = disconnectMonitor;
        this.memory = memory;
        this.maxBytes = Math.min(maxBytes, memory.getTotalBytes());
        this.maxRows = maxRows;
    }

    /** The uploads of a CREATE MODEL statement are ONNX files. */
    List<AttachedTable> readUploads(HttpCall call, String sql) throws IOException {
        List<OpenUpload> uploads = new ArrayList<>();
        for (Upload upload : parseUploads(call.getParameters())) {
            uploads.add(openUpload(call, upload, TableChanges.createsModel(sql)));
        }
        if (uploads.isEmpty()) {
            return List.of();
        }
        // Validating a model needs about three times its size for a moment.
        boolean isModel = TableChanges.createsModel(sql);
        long byteLimit = isModel ? memory.getTotalBytes() : maxBytes;
        // The decoded size is unknown in advance. Reserving the limit for each upload would run them one at a time.
        for (long estimatedBytes = 3 * call.getParameters().getPartBytes() + (256 << 10); ; estimatedBytes *= 2) {
            List<AttachedTable> tables = readTables(call, uploads, Math.min(byteLimit, estimatedBytes));
            if (!tables.isEmpty()) {
                return tables;
            }
            if (estimatedBytes >= byteLimit) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "upload " + String.join(", ", Lists.transform(uploads, OpenUpload::name))
                                + " exceeds the limit of " + byteLimit
                                + (isModel
                                        ? " bytes that the coordinator's heap allows for validating a model"
                                        : " decoded bytes (max_upload_bytes)"));
            }
        }
    }

    /** Reserves {@code byteLimit} while it decodes, and the decoded size until the request ends or releases them. Returns no table if they need more. */
    private List<AttachedTable> readTables(HttpCall call, List<OpenUpload> uploads, long byteLimit) {
        BufferBudget.Reservation reservation = disconnectMonitor.runWhileConnected(
                call, () -> memory.reserveBytes(call.getUser().name(), byteLimit));
        call.retainReservation(reservation);
        List<AttachedTable> tables = List.of();
        try {
            tables = disconnectMonitor.runWhileConnected(call, () -> decodeTables(call, uploads, byteLimit));
        } finally {
            reservation.shrinkTo(sumBytes(tables));
        }
        if (sumBytes(tables) <= ReleasableBatches.MAXIMUM_RETAINED_BYTES) {
            return tables;
        }
        // A query releases all its uploads together. Their parts exist until the request ends.
        return Streams.zip(
                        tables.stream(),
                        uploads.stream(),
                        (table, upload) -> new AttachedTable(
                                table.schema(),
                                new ReleasableBatches(
                                        table.batches(),
                                        () -> upload.decodeAgain(call.getUser().name(), byteLimit),
                                        () -> reservation.shrinkTo(0))))
                .toList();
    }

    private static long sumBytes(List<AttachedTable> tables) {
        return tables.stream()
                .flatMap(table -> table.batches().stream())
                .mapToLong(Batches::getByteSize)
                .sum();
    }

    private static List<Upload> parseUploads(RequestParameters parameters) {
        if (parameters.getValues("UPLOAD").isEmpty()
                && parameters.getValues(UploadOptions.PARAMETER_NAME).isEmpty()) {
            return List.of();
        }
        Map<String, String> locationsByName = new LinkedHashMap<>();
        Set<String> names = new HashSet<>();
        for (String upload : String.join(";", parameters.getValues("UPLOAD")).split(";")) {
            if (upload.isBlank()) {
                continue;
            }
            String[] fields = upload.strip().split("\\s*,\\s*", 2);
            if (fields.length != 2 || !fields[0].matches("[A-Za-z][A-Za-z0-9_]*")) {
                throw createError("UPLOAD must be NAME,param:PART, with a NAME of letters, digits and underscores"
                        + " that starts with a letter, but is '" + upload + "'");
            } else if (!names.add(fields[0].toUpperCase(Locale.ROOT))) {
                throw createError("two uploads are named " + fields[0]);
            }
            locationsByName.put(fields[0], fields[1]);
        }
        Map<String, ReadOptions> options = UploadOptions.parseOptions(
                parameters.getValues(UploadOptions.PARAMETER_NAME), locationsByName.keySet());
        return locationsByName.entrySet().stream()
                .map(entry -> new Upload(
                        entry.getKey(), entry.getValue(), Objects.requireNonNull(options.get(entry.getKey()))))
                .toList();
    }

    private List<AttachedTable> decodeTables(HttpCall call, List<OpenUpload> uploads, long byteLimit) {
        List<AttachedTable> tables = new ArrayList<>();
        long byteCount = 0;
        long rowCount = 0;
        for (OpenUpload upload : uploads) {
            TableFiles.Table file = upload.pool()
                    .tryReadTable(call.getUser().name(), upload.decoder(), byteLimit - byteCount)
                    .orElse(null);
            if (file == null) {
                return List.of();
            }
            byteCount += file.batches().stream().mapToLong(Batches::getByteSize).sum();
            tables.add(AttachedTables.createTable(
                    "TAP_UPLOAD." + upload.name(),
                    file.columns().stream().map(ColumnSchema::markUploaded).toList(),
                    file.batches()));
            rowCount += tables.getLast().schema().rowCount();
            if (rowCount > maxRows) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the uploads have " + rowCount + " rows; the limit (max_upload_rows) is " + maxRows);
            }
        }
        return tables;
    }

    private OpenUpload openUpload(HttpCall call, Upload upload, boolean isModel) throws IOException {
        String name = upload.name();
        if (!upload.location().startsWith(INLINE_SCHEME)) {
            throw createError("upload " + name + " must be inline (param:PART): this service does not fetch URLs");
        }
        String partName = upload.location().substring(INLINE_SCHEME.length());
        MultiPart.Part part = call.getParameters().getPart(partName);
        if (part == null) {
            throw createError("upload " + name + " needs a multipart/form-data part named '" + partName + "'");
        }
        DecoderPool pool = part.getLength() <= MAX_SMALL_FILE_BYTES ? smallFilePool : largeFilePool;
        if (isModel) {
            return new OpenUpload(name, availableBytes -> ModelUploads.tryReadModel(part, availableBytes), pool);
        }
        TableFile file = part instanceof MultiPart.PathPart stored
                ? new TableFile(stored.getPath(), "upload " + name)
                : TableFile.wrapBytes(
                        BufferUtil.toArray(Content.Source.asByteBuffer(part.createContentSource())), "upload " + name);
        return new OpenUpload(
                name,
                new TableDecoder(file.withFileName(part.getFileName())
                        .withOptions(upload.options())
                        .withSpillContext(new UploadResources(call.getTemporaryDirectory()))
                        .withLimits(DecodingLimits.createForUpload(maxBytes, maxRows)))::tryReadTable,
                pool);
    }

    private static SkyshardException createError(String message) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, message);
    }

    @Override
    public void close() {
        smallFilePool.executor.shutdown();
        largeFilePool.executor.shutdown();
    }
}

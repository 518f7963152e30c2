package org.skyshard.tap.protocol;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.tap.format.ParquetLayouts;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layouts of result files. A layout comes from a complete download, or from a measurement: a pass that encodes the
 * file and discards the bytes, on the workers for Parquet. Layouts are cached, and those of large files are stored with their jobs. Thread-safe.
 */
final class ResultLayouts {
    private static final Logger LOG = LoggerFactory.getLogger(ResultLayouts.class);
    private static final int SEEK_POINT_HEAP_BYTES = 64;
    private static final int ENTRY_HEAP_BYTES = 4096;

    /** Measuring a shorter file takes about a second at most. */
    private static final long MIN_STORED_FILE_BYTES = 256 << 20;

    private final ResultStreamer streamer;
    private final JobService jobService;

    private final Semaphore backgroundPermit = new Semaphore(1);
    private final AsyncCache<String, ResultLayout> layoutsByKey;

    ResultLayouts(ResultStreamer streamer, JobService jobService, CachePool pool) {
        layoutsByKey = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .expireAfterAccess(Duration.ofHours(1))
                .maximumWeight(pool.getMaximumBytes())
                .<String, ResultLayout>weigher((_, layout) -> ENTRY_HEAP_BYTES
                        + layout.getSerializedSize()
                        + SEEK_POINT_HEAP_BYTES * (layout.getSeekPointsCount() + layout.getColumnsCount()))
                .buildAsync();
        pool.addCache(layoutsByKey.synchronous());
        this.streamer = streamer;
        this.jobService = jobService;
    }

    /** Does not block. */
    @Nullable
    ResultLayout findCachedLayout(ResultFile file) {
        CompletableFuture<ResultLayout> layout = layoutsByKey.getIfPresent(file.getKey());
        return layout != null && layout.state() == Future.State.SUCCESS ? layout.resultNow() : null;
    }

    /** Concurrent callers share one measurement, which continues if they are interrupted. */
    ResultLayout getLayout(String user, ResultFile file) {
        try {
            return startLoad(user, file).get();
        } catch (InterruptedException | ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    /** Starts to obtain the layout. Returns false, and does nothing, while it is obtaining another. */
    boolean tryPrefetchLayout(String user, ResultFile file) {
        boolean acquired = backgroundPermit.tryAcquire();
        if (acquired) {
            var _ = startLoad(user, file).whenComplete((_, _) -> backgroundPermit.release());
        }
        return acquired;
    }

    /** Receives the layout of a complete download. Does not block. */
    void addLayout(ResultFile file, ResultLayout layout) {
        if (ResultStreamer.getLength(layout) >= MIN_STORED_FILE_BYTES) {
            var _ = layoutsByKey.get(
                    file.getKey(), _ -> readStoredLayout(file).orElseGet(() -> storeLayout(file, layout)));
        }
    }

    private CompletableFuture<ResultLayout> startLoad(String user, ResultFile file) {
        return layoutsByKey.get(
                file.getKey(),
                _ -> readStoredLayout(file).orElseGet(() -> storeLayout(file, measureLayout(user, file))));
    }

    private Optional<ResultLayout> readStoredLayout(ResultFile file) {
        return jobService.readAttachment(file.jobId(), file.getKey()).map(bytes -> {
            try {
                return ResultLayout.parseFrom(bytes);
            } catch (InvalidProtocolBufferException e) {
                throw new SkyshardException(ErrorCode.CORRUPT_DATA, "layout " + file.getKey() + " is malformed", e);
            }
        });
    }

    private ResultLayout measureLayout(String user, ResultFile file) {
        QueryResult jobResult = file.jobResult().get();
        try (QueryResult result = file.part().selectRows(jobResult)) {
            Optional<ResultLayout> layout = streamer.measureStoredRowGroups(user, result, file.format());
            if (layout.isEmpty() && file.format() == ResultFormat.PARQUET) {
                layout = measureOnWorkers(user, file, file.part().getFirstRow(jobResult.getRowCount()), result);
            }
            return layout.isPresent() ? layout.get() : streamer.streamResult(user, result, file.format(), (_, _) -> {});
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }

    /** Reserves the memory of a download, which covers the footer. */
    private Optional<ResultLayout> measureOnWorkers(String user, ResultFile file, long firstRow, QueryResult result)
            throws IOException {
        try (Closeable _ = streamer.reserveMemory(user, result, file.format())) {
            return ParquetLayouts.measureOnWorkers(jobService, file.jobId(), firstRow, result);
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            LOG.info("the workers cannot measure {}: {}", file.getKey(), e.getMessage());
            return Optional.empty();
        }
    }

    /** A job's record has room for one layout in each format, but not for those of thousands of parts. */
    private ResultLayout storeLayout(ResultFile file, ResultLayout layout) {
        if (file.part().equals(ResultPart.WHOLE_RESULT) && ResultStreamer.getLength(layout) >= MIN_STORED_FILE_BYTES) {
            try {
                jobService.writeAttachment(file.jobId(), file.getKey(), layout.toByteArray());
            } catch (SkyshardException e) {
                LOG.debug("cannot store layout {}: {}", file.getKey(), e.getMessage());
            }
        }
        return layout;
    }
}

package org.skyshard.cluster.replica;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every replica, to find damage in data that no query reads. Its rate is the lowest that ends each pass within the period. */
final class ReplicaScrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrubber.class);

    /** Holds the name of the last file that was read, so that a restarted worker continues after it. */
    private static final String CURSOR_FILE_NAME = "skyshard-scrub-cursor";

    /** Holds the time in milliseconds at which the last pass ended, or at which the first pass began. */
    private static final String PASS_FILE_NAME = "skyshard-scrub-pass";

    private static final Duration CURSOR_INTERVAL = Duration.ofMinutes(1);

    private static final Duration MAXIMUM_CHECK_INTERVAL = Duration.ofSeconds(10);

    /** The share of the period for the pause, and that for a pass which is behind its schedule. */
    private static final int PERIOD_DIVISOR = 10;

    private final LocalFileStore store;
    private final Consumer<String> damageListener;
    private final long minimumRate;
    private final Duration period;
    private final LongAdder scrubbedBytes;
    private final BackgroundTask task;
    private volatile long passMillis;

    /** Used by the task's thread only. */
    private String cursor;

    /** {@code verifiedFiles} is empty until the worker knows its replicas. */
    ReplicaScrubber(
            ReleaseServices services,
            Supplier<Optional<List<FileInfo>>> verifiedFiles,
            Consumer<String> damageListener,
            Runnable catalogScrub) {
        this.damageListener = damageListener;
        store = services.files();
        minimumRate = services.settings().getValue(NodeSettings.SCRUB_BYTES_PER_SECOND);
        period = services.settings().getValue(NodeSettings.SCRUB_PERIOD);
        scrubbedBytes = services.counters().getCounter("scrubbed_bytes");
        cursor = readState(CURSOR_FILE_NAME);
        Long storedMillis = Longs.tryParse(readState(PASS_FILE_NAME));
        recordPass(storedMillis == null ? System.currentTimeMillis() : storedMillis);
        services.counters().registerGauge("scrub_age_seconds", () -> getAge().toSeconds());
        Duration pause = Comparators.min(
                services.settings().getValue(NodeSettings.SCRUB_INTERVAL), period.dividedBy(PERIOD_DIVISOR));
        // The pause counts from the stored time, so that restarts do not prolong it.
        task = new BackgroundTask("replica-scrubber", Comparators.min(pause, MAXIMUM_CHECK_INTERVAL), () -> {
            if (getAge().compareTo(pause) >= 0) {
                verifiedFiles.get().ifPresent(files -> {
                    catalogScrub.run();
                    scrubFiles(files);
                });
            }
        });
        task.start();
    }

    /** Returns the rate, in bytes per second, that reads {@code remainingBytes} a tenth of the period before its end, or within another tenth. */
    static double computeRate(long remainingBytes, Duration age, Duration period) {
        Duration margin = period.dividedBy(PERIOD_DIVISOR);
        Duration remainingTime = period.minus(margin).minus(age);
        return remainingBytes
                * 1e3
                / Math.max(1, Comparators.max(remainingTime, margin).toMillis());
    }

    /** A stored time in the future, from a clock that has been corrected since, counts as now. */
    private Duration getAge() {
        long nowMillis = System.currentTimeMillis();
        if (passMillis > nowMillis) {
            passMillis = nowMillis;
        }
        return Duration.ofMillis(nowMillis - passMillis);
    }

    /** Reads those of {@code files} whose names follow the cursor, in the order of their names. */
    private void scrubFiles(List<FileInfo> files) {
        String startCursor = cursor;
        List<FileInfo> remainingFiles = files.stream()
                .filter(file -> file.name().compareTo(startCursor) > 0)
                .sorted(Comparator.comparing(FileInfo::name))
                .toList();
        long remainingBytes =
                remainingFiles.stream().mapToLong(FileInfo::sizeBytes).sum();
        RateLimiter rate = RateLimiter.create((double) minimumRate);
        Stopwatch cursorAge = Stopwatch.createStarted();
        for (FileInfo file : remainingFiles) {
            // It never falls, or a late pass would approach its end ever more slowly.
            rate.setRate(Math.max(rate.getRate(), computeRate(remainingBytes, getAge(), period)));
            boolean isDamaged = store.hasExpectedSize(file) && !store.isIntact(file, IoClass.SCRUB, rate::acquire);
            if (Thread.currentThread().isInterrupted()) {
                writeState(CURSOR_FILE_NAME, cursor);
                return;
            }
            if (isDamaged) {
                LOG.warn("file {} failed its checksum", file.name());
                damageListener.accept(file.name());
            }
            scrubbedBytes.add(file.sizeBytes());
            remainingBytes -= file.sizeBytes();
            cursor = file.name();
            if (cursorAge.elapsed().compareTo(Comparators.min(CURSOR_INTERVAL, period.dividedBy(100))) >= 0) {
                writeState(CURSOR_FILE_NAME, cursor);
                cursorAge.reset().start();
            }
        }
        cursor = "";
        writeState(CURSOR_FILE_NAME, cursor);
        recordPass(System.currentTimeMillis());
    }

    private void recordPass(long millis) {
        passMillis = millis;
        writeState(PASS_FILE_NAME, Long.toString(millis));
    }

    /** Any text is a valid state, so the files need neither a checksum nor a sync. */
    private String readState(String fileName) {
        try {
            return Files.readString(getStateFile(fileName), StandardCharsets.UTF_8);
        } catch (IOException _) {
            return "";
        }
    }

    private void writeState(String fileName, String text) {
        try {
            Files.writeString(getStateFile(fileName), text, StandardCharsets.UTF_8);
        } catch (IOException failure) {
            LOG.debug("cannot store the scrub's state: {}", failure.toString());
        }
    }

    private Path getStateFile(String fileName) {
        return store.listDataDirectories().getFirst().resolve(fileName);
    }

    @Override
    public void close() {
        task.close();
    }
}

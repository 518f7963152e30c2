package org.skyshard.cluster.replica;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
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

/** Reads every replica at a low rate, to find damage in data that no query reads. */
final class ReplicaScrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrubber.class);

    /** Holds the name of the last file that was read, so that a restarted worker continues after it. */
    private static final String CURSOR_FILE_NAME = "skyshard-scrub-cursor";

    /** Holds the time in milliseconds at which the cursor last wrapped around, or at which the first pass began. */
    private static final String PASS_FILE_NAME = "skyshard-scrub-pass";

    private static final Duration CURSOR_INTERVAL = Duration.ofMinutes(1);

    private final LocalFileStore store;
    private final Consumer<String> damageListener;
    private final RateLimiter rate;
    private final LongAdder scrubbedBytes;
    private final BackgroundTask task;
    private volatile long passMillis;

    ReplicaScrubber(
            ReleaseServices services,
            Supplier<List<FileInfo>> verifiedFiles,
            Consumer<String> damageListener,
            Runnable catalogScrub) {
        this.damageListener = damageListener;
        store = services.files();
        rate = RateLimiter.create((double) services.settings().getValue(NodeSettings.SCRUB_BYTES_PER_SECOND));
        scrubbedBytes = services.counters().getCounter("scrubbed_bytes");
        Long storedMillis = Longs.tryParse(readState(PASS_FILE_NAME));
        recordPass(storedMillis == null ? System.currentTimeMillis() : storedMillis);
        services.counters().registerGauge("scrub_age_seconds", () -> (System.currentTimeMillis() - passMillis) / 1000);
        task = new BackgroundTask("replica-scrubber", services.settings().getValue(NodeSettings.SCRUB_INTERVAL), () -> {
            catalogScrub.run();
            scrubFiles(verifiedFiles.get());
        });
        task.start();
    }

    /** Reads {@code files} in the cyclic order of their names, starting after the cursor. */
    private void scrubFiles(List<FileInfo> files) {
        String startCursor = readState(CURSOR_FILE_NAME);
        String lastName = files.stream()
                .map(FileInfo::name)
                .max(Comparator.naturalOrder())
                .orElse(null);
        if (lastName == null) {
            recordPass(System.currentTimeMillis());
        }
        List<FileInfo> orderedFiles = files.stream()
                .sorted(Comparator.comparing((FileInfo file) -> file.name().compareTo(startCursor) <= 0)
                        .thenComparing(FileInfo::name))
                .toList();
        String cursor = startCursor;
        Stopwatch cursorAge = Stopwatch.createStarted();
        for (FileInfo file : orderedFiles) {
            boolean isDamaged = store.hasExpectedSize(file) && !store.isIntact(file, IoClass.SCRUB, rate::acquire);
            if (Thread.currentThread().isInterrupted()) {
                break;
            }
            if (isDamaged) {
                LOG.warn("file {} failed its checksum", file.name());
                damageListener.accept(file.name());
            }
            scrubbedBytes.add(file.sizeBytes());
            cursor = file.name();
            if (cursor.equals(lastName)) {
                recordPass(System.currentTimeMillis());
            }
            if (cursorAge.elapsed().compareTo(CURSOR_INTERVAL) >= 0) {
                writeState(CURSOR_FILE_NAME, cursor);
                cursorAge.reset().start();
            }
        }
        writeState(CURSOR_FILE_NAME, cursor);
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

package org.skyshard.cluster.replica;

import com.google.common.base.Stopwatch;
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

    private static final Duration CURSOR_INTERVAL = Duration.ofMinutes(1);

    private final LocalFileStore store;
    private final Consumer<String> damageListener;
    private final RateLimiter rate;
    private final LongAdder scrubbedBytes;
    private final BackgroundTask task;

    ReplicaScrubber(
            ReleaseServices services,
            Supplier<List<FileInfo>> verifiedFiles,
            Consumer<String> damageListener,
            Runnable catalogScrub) {
        this.damageListener = damageListener;
        store = services.files();
        rate = RateLimiter.create((double) services.settings().getValue(NodeSettings.SCRUB_BYTES_PER_SECOND));
        scrubbedBytes = services.counters().getCounter("scrubbed_bytes");
        task = new BackgroundTask("replica-scrubber", services.settings().getValue(NodeSettings.SCRUB_INTERVAL), () -> {
            catalogScrub.run();
            scrubFiles(verifiedFiles.get());
        });
        task.start();
    }

    /** Reads {@code files} in the cyclic order of their names, starting after the cursor. */
    private void scrubFiles(List<FileInfo> files) {
        String startCursor = readCursor();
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
            if (cursorAge.elapsed().compareTo(CURSOR_INTERVAL) >= 0) {
                writeCursor(cursor);
                cursorAge.reset().start();
            }
        }
        writeCursor(cursor);
    }

    /** Any text is a valid cursor, so the file needs neither a checksum nor a sync. */
    private String readCursor() {
        try {
            return Files.readString(getCursorFile(), StandardCharsets.UTF_8);
        } catch (IOException _) {
            return "";
        }
    }

    private void writeCursor(String cursor) {
        try {
            Files.writeString(getCursorFile(), cursor, StandardCharsets.UTF_8);
        } catch (IOException failure) {
            LOG.debug("cannot store the scrub's cursor: {}", failure.toString());
        }
    }

    private Path getCursorFile() {
        return store.listDataDirectories().getFirst().resolve(CURSOR_FILE_NAME);
    }

    @Override
    public void close() {
        task.close();
    }
}

package org.skyshard.cluster.replica;

import com.google.common.util.concurrent.RateLimiter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every replica at a low rate, to find damage in data that no query reads. */
final class ReplicaScrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrubber.class);

    private final BackgroundTask task;

    ReplicaScrubber(
            ReleaseServices services,
            Supplier<List<FileInfo>> assignedFiles,
            Consumer<String> damageListener,
            Runnable catalogScrub) {
        RateLimiter rate =
                RateLimiter.create((double) services.settings().getValue(NodeSettings.SCRUB_BYTES_PER_SECOND));
        LongAdder scrubbedBytes = services.counters().getCounter("scrubbed_bytes");
        task = new BackgroundTask("replica-scrubber", services.settings().getValue(NodeSettings.SCRUB_INTERVAL), () -> {
            catalogScrub.run();
            // In random order, so that restarts during a pass leave no file unread.
            List<FileInfo> files = new ArrayList<>(assignedFiles.get());
            Collections.shuffle(files);
            for (FileInfo file : files) {
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                if (services.files().hasExpectedSize(file)
                        && !services.files().isIntact(file, IoClass.SCRUB, rate::acquire)) {
                    LOG.warn("file {} failed its checksum", file.name());
                    damageListener.accept(file.name());
                }
                scrubbedBytes.add(file.sizeBytes());
            }
        });
        task.start();
    }

    @Override
    public void close() {
        task.close();
    }
}

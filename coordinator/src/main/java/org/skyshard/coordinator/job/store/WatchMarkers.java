package org.skyshard.coordinator.job.store;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Shows that one watch on the job records is current. A write barrier would not suffice for that, since the watch has its own thread;
 * it reports a marker after all earlier changes. Thread-safe.
 */
public final class WatchMarkers {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final MetadataStore metadata;
    private final Map<String, CountDownLatch> markersByPath = new ConcurrentHashMap<>();

    public WatchMarkers(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** Receives the events of the watch on {@link JobIds#ROOT}. */
    public void handleChange(String path) {
        Optional.ofNullable(markersByPath.get(path)).ifPresent(CountDownLatch::countDown);
    }

    /** Returns once the watch has reported every change that was acknowledged before this call, or fails with UNAVAILABLE. */
    public void awaitMarker() throws InterruptedException {
        String path = JobIds.ROOT + "/watch-marker-" + UUID.randomUUID();
        CountDownLatch marker = new CountDownLatch(1);
        markersByPath.put(path, marker);
        try {
            metadata.commit(List.of(
                    new MetadataOperation.Create(path, new byte[0]),
                    new MetadataOperation.Delete(path, MetadataOperation.ANY_VERSION)));
            if (!marker.await(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "the watch on the job records is not current");
            }
        } finally {
            markersByPath.remove(path);
        }
    }
}

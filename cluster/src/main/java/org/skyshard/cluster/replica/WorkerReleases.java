package org.skyshard.cluster.replica;

import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.storage.release.ReleaseManifest;

/** The releases of the cluster, as a worker sees them. Thread-safe. */
public interface WorkerReleases {
    /** The name of an empty file that a load creates in its directory before any other. The worker deletes it after the staging. */
    String LOAD_MARKER = "/.loading";

    /** Returns a cached manifest, fetching it on first use; fails with UNAVAILABLE if the release is unknown. */
    ReleaseManifest getManifest(String manifestHash);

    /** Returns the newest known placement of a release; fails as {@link #getManifest} does. */
    Placement getPlacement(String manifestHash);

    /** Schedules the verification of a file that was missing or failed a read, and its repair. Does not block. */
    void reportDamagedFile(String manifestHash, String fileName);

    /** Calls {@code listener} with the name of each repaired file or deleted directory, so that caches can evict it. */
    Subscription addInvalidationListener(Consumer<String> listener);
}

package org.skyshard.cluster.release;

import org.skyshard.cluster.placement.Placement;
import org.skyshard.storage.release.ReleaseManifest;

/** A release whose files are not deleted until this pin is closed. Thread-safe; closing is idempotent. */
public interface PinnedRelease extends AutoCloseable {
    /** Returns the manifest; every pin of one release on a coordinator returns the same instance. */
    ReleaseManifest getManifest();

    /** Returns the newest known placement. Repair changes it, so call this again before a retry. */
    Placement getPlacement();

    /** Returns whether the release was deleted despite this pin, because this coordinator's lease had expired. Does not block. */
    boolean isDeleted();

    /** Returns whether repair can fetch the release's files from an archive. */
    default boolean isArchived() {
        return false;
    }

    @Override
    void close();
}

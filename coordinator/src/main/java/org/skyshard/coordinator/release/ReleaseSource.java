package org.skyshard.coordinator.release;

import com.google.common.hash.Hasher;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.CatalogOwner;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.storage.release.ReleaseManifest;

/** Where the files of a {@link LoadJob} come from. */
sealed interface ReleaseSource permits LoadSource, RestoreSource {
    /**
     * A release whose files are on the workers.
     *
     * @param totals see {@link LoadStatus#totals}
     * @param properties see {@code ReleaseCatalog.stageRelease}
     */
    record WrittenRelease(
            ReleaseManifest manifest, Placement placement, Map<String, String> totals, ReleaseRecord properties) {}

    /** Returns null unless the load stores a personal table. */
    default @Nullable CatalogOwner getOwner() {
        return null;
    }

    String getRelease();

    LoadOptions getOptions();

    /** Returns the manifest hash of the release whose files this one may share, or an empty string. */
    String getBaseHash();

    /** Returns whether the release has value-added tables. */
    boolean hasParent();

    /** Returns the present placement of the parent or base, if the release is stored wherever that is. */
    @Nullable
    Placement findInheritedPlacement();

    default String getDirectorySuffix() {
        return "";
    }

    /** Adds bytes that differ whenever the rows may differ. Stored loads resume only while these bytes stay the same. */
    void hashInputs(Hasher hasher);

    /** Returns the name of an input file whose status has changed after {@code time}, or null. */
    default @Nullable String findInputChangedAfter(Instant time) {
        return null;
    }

    /** Writes the files that earlier attempts have not written. */
    WrittenRelease writeRelease(String directory, LoadSettings settings, PhaseRunner runner);
}

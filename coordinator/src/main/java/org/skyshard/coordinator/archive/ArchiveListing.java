package org.skyshard.coordinator.archive;

import java.util.Map;
import java.util.function.Predicate;
import org.skyshard.cluster.archive.ArchiveDamage;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.archive.ArchiveStore;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.ArchiveLocation;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** The files under an archive's URL at one time, and which of them have failed a read. */
public record ArchiveListing(Map<String, ArchiveStore.ObjectState> objects, Predicate<String> isDamaged) {
    public static ArchiveListing fetchListing(ArchiveCatalog archive, MetadataStore metadata) {
        return new ArchiveListing(archive.listFiles(), new ArchiveDamage(metadata, archive.getUrl()).readKeys());
    }

    boolean hasExpectedSize(StoredFile file) {
        ArchiveStore.ObjectState object = objects.get(ArchiveKeys.getKey(file.name()));
        return object != null && object.sizeBytes() == file.size();
    }

    /** Returns whether a file of a release with {@code location} is unchanged since its verification, and has failed no read. */
    public boolean isVerified(StoredFile file, ArchiveLocation location) {
        return hasExpectedSize(file)
                && getModificationMillis(file) <= location.getVerifiedModificationMillis()
                && !isDamaged.test(ArchiveKeys.getKey(file.name()));
    }

    public long getNewestModificationMillis(ReleaseManifest manifest) {
        return manifest.streamFiles()
                .mapToLong(this::getModificationMillis)
                .max()
                .orElse(0);
    }

    private long getModificationMillis(StoredFile file) {
        ArchiveStore.ObjectState object = objects.get(ArchiveKeys.getKey(file.name()));
        return object == null ? 0 : object.modificationMillis();
    }
}

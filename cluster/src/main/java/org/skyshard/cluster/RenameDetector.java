package org.skyshard.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.cluster.release.CatalogStore;

/**
 * Distinguishes an empty worker directory that has a new worker ID from a copy of it, whose original may merely be down. Each start
 * stores a random token in the directory and in the metadata store. A copy has another inode, and a disk image has an outdated token.
 */
record RenameDetector(MetadataStore metadata, Path directory) {
    private static final String TOKEN_FILE_NAME = "skyshard-start";

    /** Removes {@code formerWorkerId} from the known workers if its last start used this very directory. */
    void recordStart(String workerId, Optional<String> formerWorkerId) {
        // Once a release exists, every worker stores its manifest, so a renamed worker is not empty.
        if (new CatalogStore(metadata).readLatestCatalog().catalog().getReleasesCount() > 0) {
            return;
        }
        Path file = directory.resolve(TOKEN_FILE_NAME);
        String suffix = "@" + readInode();
        formerWorkerId
                .filter(id -> KnownWorkers.findStartToken(metadata, id)
                        .equals(Optional.of(DirectoryIdentity.readFile(file) + suffix)))
                .ifPresent(id -> KnownWorkers.forgetAbsentWorker(metadata, id));
        String token = UUID.randomUUID().toString();
        KnownWorkers.recordStartToken(metadata, workerId, token + suffix);
        DirectoryIdentity.writeFile(file, token);
    }

    private Object readInode() {
        try {
            return Files.getAttribute(directory, "unix:ino");
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(directory.toString(), failure);
        }
    }
}

package org.skyshard.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.cluster.release.CatalogStore;

/**
 * Distinguishes an empty worker directory that has a new worker ID from a copy of it, whose original may merely be down. Each start
 * writes a random text to a file, and stores it with the inode and status change time of that file in the metadata store. No copy of the file keeps
 * that time, and a disk image has an outdated text.
 */
record RenameDetector(MetadataStore metadata, Path directory) {
    private static final String TOKEN_FILE_NAME = "skyshard-start";

    /** Removes {@code formerWorkerId} from the known workers if its last start used this very directory. */
    void recordStart(String workerId, Optional<String> formerWorkerId) {
        // Once a release exists, every worker stores its manifest, so a renamed worker is not empty.
        if (new CatalogStore(metadata).readLatestCatalog().catalog().getReleasesCount() > 0) {
            return;
        }
        formerWorkerId
                .filter(id -> KnownWorkers.findStartToken(metadata, id).equals(Optional.of(readToken())))
                .ifPresent(id -> KnownWorkers.forgetAbsentWorker(metadata, id));
        DirectoryIdentity.writeFile(
                directory.resolve(TOKEN_FILE_NAME), UUID.randomUUID().toString());
        KnownWorkers.recordStartToken(metadata, workerId, readToken());
    }

    /** Returns a token that matches no other if the file is absent, as on a full disk. */
    private String readToken() {
        Path file = directory.resolve(TOKEN_FILE_NAME);
        try {
            return DirectoryIdentity.readFile(file) + " " + Files.getAttribute(file, "unix:ino") + " "
                    + Files.getAttribute(file, "unix:ctime");
        } catch (IOException _) {
            return UUID.randomUUID().toString();
        }
    }
}

package org.skyshard.cluster.transfer;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which replicas of jobs' files on this worker have failed their checksums, so that a later check of the sizes by any
 * coordinator finds them. The marker of {@code jobs/ID/KIND/NAME} is the empty file {@code jobs/ID/damaged/NAME}. Thread-safe.
 */
record DamageMarkers(LocalFileStore store) {
    private static final Logger LOG = LoggerFactory.getLogger(DamageMarkers.class);
    private static final Pattern JOB_FILE = Pattern.compile("(jobs/[^/]+)/[^/]+/([^/]+)");

    boolean isMarked(String fileName) {
        return findMarkerName(fileName)
                .filter(marker -> store.getUnmarkedDamage().containsFile(fileName) || store.containsFile(marker))
                .isPresent();
    }

    /** Records the outcome of a checksum. A missing file gets no marker, since its job may have been deleted. */
    void recordCheck(String fileName, boolean isIntact) {
        if (isIntact) {
            store.getUnmarkedDamage().removeFile(fileName);
        }
        try {
            findMarkerName(fileName)
                    .filter(marker -> store.containsFile(marker) == isIntact)
                    .ifPresent(marker -> {
                        if (isIntact) {
                            store.deleteByPrefix(marker);
                        } else if (store.containsFile(fileName)) {
                            store.writeFile(marker, new byte[0]);
                        }
                    });
        } catch (SkyshardException failure) {
            LOG.warn("cannot update the damage marker of {}: {}", fileName, failure.getMessage());
            if (!isIntact) {
                store.getUnmarkedDamage().addFile(fileName);
            }
        }
    }

    private static Optional<String> findMarkerName(String fileName) {
        Matcher matcher = JOB_FILE.matcher(fileName);
        return matcher.matches() ? Optional.of(matcher.group(1) + "/damaged/" + matcher.group(2)) : Optional.empty();
    }
}

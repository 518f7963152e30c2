package org.skyshard.cli.release;

import com.google.common.base.Strings;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.coordinator.archive.ArchivedRelease;
import org.skyshard.coordinator.release.RestoreRequest;

/** The steps and the output of {@code release archive} and {@code release restore}. */
record ArchiveCommands(ReleaseClient client, String url) {
    /** A value-added catalog can be restored only beside its parent, so a parent without an archive is archived first. */
    void archiveRelease(String name) {
        List<ReleaseStatus> releases = client.listReleases();
        releases.stream()
                .filter(release ->
                        release.name().equals(name) && !release.parentHash().isEmpty())
                .flatMap(catalog ->
                        releases.stream().filter(parent -> parent.manifestHash().equals(catalog.parentHash())))
                .filter(parent -> Strings.isNullOrEmpty(parent.archive()))
                .findFirst()
                .ifPresent(parent -> {
                    System.out.println(name + " has value-added tables of " + parent.name()
                            + ", which has no archive and is archived first.");
                    archiveRelease(parent.name());
                });
        long startNanos = System.nanoTime();
        String normalUrl;
        try (ProgressLine progress = new ProgressLine()) {
            normalUrl = client.archiveRelease(
                    name,
                    url,
                    status -> progress.showCount(
                            name + ": archiving files", status.finishedFiles(), status.totalFiles(), status.message()));
        }
        System.out.printf(
                Locale.ROOT,
                "Archived and verified %s in %s in %.1f s.%n",
                name,
                normalUrl,
                (System.nanoTime() - startNanos) / 1e9);
    }

    void restoreReleases(List<String> selectors, @Nullable Integer replication, boolean publishes) {
        List<ArchivedRelease> releases = client.listArchivedReleases(url, selectors);
        for (ArchivedRelease release : releases) {
            if (release.present()) {
                System.out.println(release.name() + " is already in this cluster, and is unchanged.");
                continue;
            }
            long startNanos = System.nanoTime();
            try (ProgressLine progress = new ProgressLine()) {
                var _ = client.restoreRelease(
                        new RestoreRequest(url, release.name(), release.originHash(), replication), progress::showLoad);
            }
            ReleaseCommand.printSummary(client.getSummary(release.name()), (System.nanoTime() - startNanos) / 1e9);
        }
        // Publishing an older release would make it current for a moment.
        String newestName = releases.stream()
                .filter(release -> !release.external())
                .reduce((_, later) -> later)
                .map(ArchivedRelease::name)
                .orElse("");
        for (ArchivedRelease release : releases) {
            if (publishes
                    && (release.external()
                            ? release.parent().isEmpty() || isPublished(release.parent())
                            : release.name().equals(newestName))) {
                client.publishRelease(release.name());
                System.out.println("Published " + release.name() + ".");
            } else if (!isPublished(release.name())) {
                System.out.println(
                        "Queries see " + release.name() + " after: skyshard release publish " + release.name());
            }
        }
    }

    private boolean isPublished(String name) {
        return client.listReleases().stream()
                .anyMatch(release -> release.name().equals(name) && release.state() == ReleaseState.PUBLISHED);
    }
}

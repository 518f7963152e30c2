package org.skyshard.cli.release;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Selects the releases that {@code release drop --keep} drops. The versions of a release are those that are connected with it by their bases. */
final class OldVersions {
    private OldVersions() {}

    /**
     * Returns the versions to drop, oldest first.
     *
     * @param name one of the versions, or null for the current release
     * @param noticeListener receives a line for each old version that stays, and one if nothing is dropped
     */
    static List<ReleaseStatus> selectVersions(
            List<ReleaseStatus> statuses, @Nullable String name, int keptCount, Consumer<String> noticeListener) {
        List<ReleaseStatus> releases = statuses.stream()
                .filter(release -> release.state() == ReleaseState.STAGED || release.state() == ReleaseState.PUBLISHED)
                .sorted(Comparator.comparing(ReleaseStatus::stagedAt))
                .toList();
        ReleaseStatus named = releases.stream()
                .filter(release ->
                        name == null ? release.current() : release.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.NOT_FOUND,
                        name == null
                                ? "no release is current; name one of the versions"
                                : "there is no staged or published release " + name));
        if (Strings.isNullOrEmpty(named.lineage())) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "--keep needs the lineage of " + named.name() + ", which the cluster does not report; upgrade it");
        }
        List<ReleaseStatus> versions = releases.stream()
                .filter(release -> release.lineage().equals(named.lineage()))
                .toList();
        List<ReleaseStatus> droppedVersions = new ArrayList<>();
        for (ReleaseStatus version : versions.subList(0, Math.max(0, versions.size() - keptCount))) {
            List<String> catalogNames = releases.stream()
                    .filter(release -> release.parentHash().equals(version.manifestHash()))
                    .map(ReleaseStatus::name)
                    .toList();
            if (version.current()) {
                noticeListener.accept("Kept " + version.name() + ", which is current.");
            } else if (!catalogNames.isEmpty()) {
                noticeListener.accept("Kept " + version.name() + ", which is the parent of the value-added tables of "
                        + String.join(", ", catalogNames) + ".");
            } else {
                droppedVersions.add(version);
            }
        }
        if (droppedVersions.isEmpty()) {
            noticeListener.accept("No version of " + named.name() + " was dropped; it has " + versions.size() + ".");
        }
        return droppedVersions;
    }
}

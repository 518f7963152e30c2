package org.skyshard.cluster.release;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.PendingSwitch;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** One version of the release catalog. */
public record CatalogSnapshot(CatalogRecord catalog, int version) {
    public static ReleaseState getState(ReleaseRecord release) {
        return ReleaseState.valueOf(release.getState());
    }

    public static boolean haveSamePlacements(ReleaseRecord first, ReleaseRecord second) {
        return first.getPlacement().equals(second.getPlacement())
                && first.getTargetPlacement().equals(second.getTargetPlacement());
    }

    /** See {@code ReleaseManifest.getLineage}. */
    public static String getLineage(ReleaseRecord release) {
        return release.getLineage().isEmpty() ? release.getDirectory() : release.getLineage();
    }

    /** Returns the complete releases of a lineage, in the order of their staging. */
    List<ReleaseRecord> listVersions(String lineage) {
        return listCompleteReleases().stream()
                .filter(release -> getLineage(release).equals(lineage))
                .sorted(Comparator.comparingLong(ReleaseRecord::getStagedAtMillis)
                        .thenComparing(ReleaseRecord::getName))
                .toList();
    }

    /** Returns the manifest hashes of the releases that are neither current nor the newest of their lineage. */
    Set<String> listSupersededHashes() {
        return listCompleteReleases().stream()
                .map(CatalogSnapshot::getLineage)
                .distinct()
                .flatMap(lineage -> listVersions(lineage).reversed().stream().skip(1))
                .filter(release -> !release.getName().equals(catalog.getCurrentName()))
                .map(ReleaseRecord::getManifestHash)
                .collect(Collectors.toSet());
    }

    boolean isBaseOfLoad(ReleaseRecord base) {
        return base.hasManifest()
                && catalog.getReleasesList().stream()
                        .anyMatch(release -> getState(release) == ReleaseState.LOADING
                                && release.getBaseHash().equals(base.getManifestHash()));
    }

    Optional<ReleaseRecord> findByName(String name) {
        return catalog.getReleasesList().stream()
                .filter(release -> release.getName().equals(name))
                .findFirst();
    }

    ReleaseRecord getByName(String name) {
        return findByName(name)
                .orElseThrow(() -> new SkyshardException(ErrorCode.NOT_FOUND, "release " + name + " does not exist"));
    }

    public Optional<ReleaseRecord> findByHash(String manifestHash) {
        return listCompleteReleases().stream()
                .filter(release -> release.getManifestHash().equals(manifestHash))
                .findFirst();
    }

    /** Returns the releases that have a manifest and a placement. */
    public List<ReleaseRecord> listCompleteReleases() {
        return catalog.getReleasesList().stream()
                .filter(ReleaseRecord::hasManifest)
                .toList();
    }

    /** Returns the catalogs that are stored with the chunks of {@code parent}. */
    List<ReleaseRecord> listDependents(ReleaseRecord parent) {
        return listCompleteReleases().stream()
                .filter(release ->
                        parent.hasManifest() && release.getParentHash().equals(parent.getManifestHash()))
                .toList();
    }

    /**
     * Returns a builder in which {@code release} replaces the release of the same name, if any, and in which every dependent
     * catalog has its parent's placements.
     */
    CatalogRecord.Builder putRelease(ReleaseRecord release) {
        CatalogRecord.Builder changed = removeRelease(release.getName()).addReleases(release);
        CatalogSnapshot parents = new CatalogSnapshot(changed.build(), version);
        for (ReleaseRecord.Builder dependent : changed.getReleasesBuilderList()) {
            parents.findByHash(dependent.getParentHash()).ifPresent(parent -> {
                dependent.setPlacement(parent.getPlacement()).clearTargetPlacement();
                if (parent.hasTargetPlacement()) {
                    dependent.setTargetPlacement(parent.getTargetPlacement());
                }
            });
        }
        return changed;
    }

    /** Returns the catalog as it is once its pending switch has taken effect. */
    CatalogRecord.Builder applyPendingSwitch() {
        PendingSwitch pending = catalog.getPendingSwitch();
        return putRelease(getByName(pending.getReleaseName()).toBuilder()
                        .setState(pending.getState())
                        .build())
                .setCurrentName(pending.getCurrentName())
                .clearPendingSwitch();
    }

    CatalogRecord.Builder removeRelease(String name) {
        return catalog.toBuilder()
                .clearReleases()
                .addAllReleases(catalog.getReleasesList().stream()
                        .filter(release -> !release.getName().equals(name))
                        .toList());
    }

    /** Returns the operation that replaces exactly this version. */
    MetadataOperation createUpdate(CatalogRecord.Builder replacement) {
        return new MetadataOperation.Update(
                CatalogStore.CATALOG_PATH, replacement.build().toByteArray(), version);
    }
}

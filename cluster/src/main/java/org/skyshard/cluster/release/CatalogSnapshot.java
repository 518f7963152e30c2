package org.skyshard.cluster.release;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** Gives {@code target} the placements and the replication factor of {@code source}, and returns it. */
    static ReleaseRecord.Builder copyPlacements(ReleaseRecord source, ReleaseRecord.Builder target) {
        target.setPlacement(source.getPlacement()).setReplicationFactor(source.getReplicationFactor());
        return source.hasTargetPlacement()
                ? target.setTargetPlacement(source.getTargetPlacement())
                : target.clearTargetPlacement();
    }

    /** See {@code ReleaseManifest.getOriginHash}. */
    public static String getOriginHash(ReleaseRecord release) {
        return release.getOriginHash().isEmpty() ? release.getManifestHash() : release.getOriginHash();
    }

    public static boolean isStagedOrPublished(ReleaseRecord release) {
        return getState(release) == ReleaseState.STAGED || getState(release) == ReleaseState.PUBLISHED;
    }

    /** Fails with NOT_FOUND, or with CONFLICT unless the release is staged or published. {@code operation} completes the phrase "cannot ...". */
    public ReleaseRecord getStagedRelease(String name, String operation) {
        ReleaseRecord release = getByName(name);
        if (release.hasOwner()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT, "cannot " + operation + " " + name + ", because it stores a personal table");
        } else if (!isStagedOrPublished(release)) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "cannot " + operation + " release " + name + ", because it is " + release.getState());
        }
        return release;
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

    /** Returns the manifest hashes of the personal tables, and of the releases that are neither current nor the newest of their lineage. */
    Set<String> listSupersededHashes() {
        Stream<ReleaseRecord> olderVersions = listCompleteReleases().stream()
                .filter(release -> !release.hasOwner())
                .map(CatalogSnapshot::getLineage)
                .distinct()
                .flatMap(lineage -> listVersions(lineage).reversed().stream().skip(1))
                .filter(release -> !release.getName().equals(catalog.getCurrentName()));
        return Stream.concat(olderVersions, listCompleteReleases().stream().filter(ReleaseRecord::hasOwner))
                .map(ReleaseRecord::getManifestHash)
                .collect(Collectors.toSet());
    }

    /** Returns the end, in milliseconds since the epoch, of each failure domain's maintenance that has not ended. */
    Map<String, Long> mapMaintenanceEnds() {
        long nowMillis = System.currentTimeMillis();
        return Maps.filterValues(catalog.getMaintenanceEndMillisMap(), endMillis -> endMillis > nowMillis);
    }

    boolean isBaseOfLoad(ReleaseRecord base) {
        return base.hasManifest()
                && catalog.getReleasesList().stream()
                        .anyMatch(release -> getState(release) == ReleaseState.LOADING
                                && release.getBaseHash().equals(base.getManifestHash()));
    }

    public Optional<ReleaseRecord> findByName(String name) {
        return catalog.getReleasesList().stream()
                .filter(release -> release.getName().equals(name))
                .findFirst();
    }

    ReleaseRecord getByName(String name) {
        return findByName(name)
                .orElseThrow(() -> new SkyshardException(ErrorCode.NOT_FOUND, "release " + name + " does not exist"));
    }

    public Optional<ReleaseRecord> findByHash(String manifestHash) {
        return catalog.getReleasesList().stream()
                .filter(release ->
                        release.hasManifest() && release.getManifestHash().equals(manifestHash))
                .findFirst();
    }

    /** Returns the releases that have a manifest and a placement. */
    public List<ReleaseRecord> listCompleteReleases() {
        return catalog.getReleasesList().stream()
                .filter(ReleaseRecord::hasManifest)
                .toList();
    }

    /** Returns the catalogs that are stored with the chunks of {@code parent}. */
    public List<ReleaseRecord> listDependents(ReleaseRecord parent) {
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
            parents.findByHash(dependent.getParentHash()).ifPresent(parent -> copyPlacements(parent, dependent));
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

package org.skyshard.cluster.release;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cluster.placement.JointUnits;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaMoves;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;

/** Releases of one lineage whose replicas move together. It is valid while none of their placements changes. Immutable. */
final class ReleaseGroup {
    /** Releases with equal keys form a group. Those that share units always have equal replica counts. */
    record Key(String lineage, int replicationFactor, int replicaCount, int targetReplicaCount) {}

    private final List<ReleaseRecord> releases;
    private final JointUnits units;

    ReleaseGroup(CatalogSnapshot snapshot, List<ReleaseRecord> releases, CatalogFiles catalogFiles) {
        this.releases = List.copyOf(releases);
        units = new JointUnits(releases.stream()
                .map(release -> new JointUnits.Member(
                        catalogFiles.loadMoves(release),
                        catalogFiles.loadLayout(release).unitKeys(),
                        catalogFiles.loadAddedBytes(snapshot, release)))
                .toList());
    }

    List<ReleaseRecord> getReleases() {
        return releases;
    }

    JointUnits getUnits() {
        return units;
    }

    /**
     * Stores the placements of all releases in one commit. It changes the catalog only if each release still has its placements, and if no release or
     * value-added catalog has joined the lineage since {@code snapshot}, because the plan has not considered its files.
     *
     * @return the number of pairs of a current and a target placement that were written, at least 1
     */
    int publishMoves(CatalogSnapshot snapshot, ReplicaMoves planned, CatalogFiles catalogFiles, CatalogStore store) {
        String lineage = CatalogSnapshot.getLineage(releases.getFirst());
        // Placements in the lineage's directory remain until its last release is deleted.
        String directory = releases.size() == 1 ? releases.getFirst().getDirectory() : lineage;
        Map<ByteString, FileReferenceMessage> references = new HashMap<>();
        Function<Placement, FileReferenceMessage> writer = placement -> references.computeIfAbsent(
                ByteString.copyFrom(placement.toBytes()),
                _ -> planned.isEmpty()
                        ? catalogFiles.writePlacement(directory, placement)
                        : catalogFiles.writeIntermediatePlacement(directory, placement));
        List<ReleaseRecord> changed = IntStream.range(0, releases.size())
                .mapToObj(member -> replacePlacements(member, planned, writer))
                .toList();
        Set<String> knownHashes = listRelatedHashes(snapshot, lineage);
        store.updateCatalog(latest -> {
            CatalogSnapshot updated = latest;
            for (int member = 0; member < releases.size(); member++) {
                ReleaseRecord expected = releases.get(member);
                ReleaseRecord found =
                        latest.findByHash(expected.getManifestHash()).orElse(null);
                if (found == null || !CatalogSnapshot.haveSamePlacements(found, expected)) {
                    return List.of();
                }
                updated = new CatalogSnapshot(
                        updated.putRelease(CatalogSnapshot.copyPlacements(changed.get(member), found.toBuilder())
                                        .build())
                                .build(),
                        latest.version());
            }
            return knownHashes.containsAll(listRelatedHashes(latest, lineage))
                    ? List.of(latest.createUpdate(updated.catalog().toBuilder()))
                    : List.of();
        });
        return Math.clamp(references.size() / 2, 1, releases.size());
    }

    private ReleaseRecord replacePlacements(
            int member, ReplicaMoves planned, Function<Placement, FileReferenceMessage> writer) {
        ReleaseRecord.Builder release = releases.get(member).toBuilder();
        if (planned.isEmpty() || !planned.current().equals(units.getMoves().current())) {
            release.setPlacement(writer.apply(units.selectPlacement(member, planned.current())));
        }
        if (planned.isEmpty()) {
            release.clearTargetPlacement();
        } else if (!planned.target().equals(units.getMoves().target()) || !release.hasTargetPlacement()) {
            release.setTargetPlacement(writer.apply(units.selectPlacement(member, planned.target())));
        }
        return release.build();
    }

    private static Set<String> listRelatedHashes(CatalogSnapshot snapshot, String lineage) {
        return snapshot.listVersions(lineage).stream()
                .flatMap(version -> Stream.concat(Stream.of(version), snapshot.listDependents(version).stream()))
                .map(ReleaseRecord::getManifestHash)
                .collect(Collectors.toSet());
    }
}

package org.skyshard.coordinator.release;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestValue;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.storage.release.ReleaseManifest;

/** The release whose chunks and placement a catalog with value-added tables shares. */
final class ParentRelease {
    private final ReleaseCatalog catalog;
    private final ReleaseManifest manifest;
    private final Map<String, TableSchema> tablesByReference = new LinkedHashMap<>();

    private ParentRelease(ReleaseCatalog catalog, ReleaseManifest manifest) {
        this.catalog = catalog;
        this.manifest = manifest;
    }

    /** Returns null if the manifest has no value-added table. */
    static @Nullable ParentRelease findParent(LoadManifest loadManifest, ReleaseCatalog catalog) {
        List<ManifestValue> references = loadManifest.listStoredParents();
        if (references.isEmpty()) {
            return null;
        }
        ManifestValue first = references.getFirst();
        ReleaseStatus status = catalog.listReleases().stream()
                .filter(release -> !release.external()
                        && (release.state() == ReleaseState.STAGED || release.state() == ReleaseState.PUBLISHED)
                        && first.text().startsWith(release.name() + "."))
                .max(Comparator.comparingInt(release -> release.name().length()))
                .orElseThrow(() -> first.createError("the parent '" + first.text()
                        + "' is neither a table of this manifest nor one of a staged or published survey release"));
        try (PinnedRelease pin = catalog.pinReleaseByHash(status.manifestHash())) {
            ParentRelease parent = new ParentRelease(catalog, pin.getManifest());
            references.forEach(parent::resolveReference);
            return parent;
        }
    }

    /** {@code table} names a partitioned table of {@code manifest} exactly. */
    static ParentRelease fromTable(ReleaseCatalog catalog, ReleaseManifest manifest, String table) {
        ParentRelease parent = new ParentRelease(catalog, manifest);
        parent.tablesByReference.put(table, manifest.getSchema().getTable(table));
        return parent;
    }

    private void resolveReference(ManifestValue reference) {
        tablesByReference.put(
                reference.text(),
                manifest.getSchema().tables().stream()
                        .filter(table -> table.kind() == TableKind.PARTITIONED
                                && reference.text().equalsIgnoreCase(manifest.getName() + "." + table.name()))
                        .findFirst()
                        .orElseThrow(() -> reference.createError("the parent '" + reference.text()
                                + "' is not a partitioned table of release " + manifest.getName()
                                + "; all value-added tables of a catalog belong to one release")));
    }

    ReleaseManifest getManifest() {
        return manifest;
    }

    /** Returns the parent tables by the text with which the manifest names them. */
    Map<String, TableSchema> getTablesByReference() {
        return tablesByReference;
    }

    List<TableSchema> listTables() {
        return tablesByReference.values().stream().distinct().toList();
    }

    /** Returns the most index shards that each of a catalog's indexes can have, since they share the release's units. */
    int getMaximumShardCount(int indexCount) {
        int shardCount = manifest.getUnitCount() - manifest.getChunkCount();
        if (indexCount > shardCount) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a catalog with value-added tables of release " + manifest.getName() + " can have at most "
                            + shardCount + " indexes (id_column and indexes) on partitioned and child tables, but has "
                            + indexCount + "; remove some, or load some tables as a separate catalog");
        }
        return shardCount / indexCount;
    }

    Placement getPlacement() {
        try (PinnedRelease pin = catalog.pinReleaseByHash(manifest.getHash())) {
            return pin.getPlacement();
        } catch (SkyshardException e) {
            throw e.getCode() == ErrorCode.NOT_FOUND
                    ? new SkyshardException(
                            ErrorCode.INVALID_INPUT,
                            "the parent release " + manifest.getName() + " was dropped during the load",
                            e)
                    : e;
        }
    }

    /** Returns the units of READ_KEYS for a parent table: one for all chunks with the same replicas. */
    List<UnitRequest> createKeyUnits(int table, List<NodeInfo> workers) {
        return LoadPlacement.groupStoredChunks(
                getPlacement(), IntStream.range(0, manifest.getChunkCount()), Integer.MAX_VALUE, table, workers);
    }
}

package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestValue;
import org.skyshard.ingest.manifest.NestedChildren;
import org.skyshard.storage.proto.BaseEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.DerivedManifests;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableEntries;

/**
 * The base of a derived load, and what the load does with each of its tables. Table names are those of the derived release. The catalog keeps the base from
 * the reservation of the derived release's name until the load ends, even if it is dropped.
 */
final class BaseRelease {
    private final ReleaseCatalog catalog;
    private final ReleaseManifest manifest;
    private final LoadManifest load;
    private final LoadManifest.Derivation derivation;
    private final Map<String, TableEntry> baseTables;
    private final Map<String, LoadManifest.Table> loadedTables;
    private final Set<String> droppedTables;

    /** {@code manifest} is the result of {@link #findManifest}. */
    BaseRelease(ReleaseCatalog catalog, ReleaseManifest manifest, LoadManifest load) {
        this.catalog = catalog;
        this.manifest = manifest;
        this.load = load;
        derivation = requireNonNull(load.derivation());
        baseTables = Maps.uniqueIndex(DerivedManifests.renameTables(manifest, load.release()), TableEntry::getName);
        loadedTables = Maps.uniqueIndex(load.tables(), table -> table.name().text());
        droppedTables =
                derivation.droppedTables().stream().map(ManifestValue::text).collect(Collectors.toSet());
        if (!isDeleted()) {
            checkTables();
        }
    }

    /**
     * Returns the base's manifest. A repeated load keeps the base that it began with, whatever has that name now. If the load has ended and the base was
     * deleted since, returns the release's own manifest, whose definitions suffice to recognize the repetition.
     */
    static ReleaseManifest findManifest(ReleaseCatalog catalog, String release, ManifestValue baseName) {
        if (baseName.text().equalsIgnoreCase(release)) {
            throw baseName.createError(
                    "a release cannot be its own base; give the new version another name than " + release);
        }
        List<ReleaseStatus> releases = catalog.listReleases();
        List<ReleaseStatus> undropped = releases.stream()
                .filter(status -> status.state() != ReleaseState.DROPPING)
                .toList();
        String hash = undropped.stream()
                .filter(status -> status.name().equals(release) && status.base().equalsIgnoreCase(baseName.text()))
                .findFirst()
                .map(existing -> releases.stream()
                                .anyMatch(status -> status.manifestHash().equals(existing.baseHash()))
                        ? existing.baseHash()
                        : existing.manifestHash())
                .or(() -> undropped.stream()
                        .filter(status -> status.name().equalsIgnoreCase(baseName.text())
                                && status.state() != ReleaseState.LOADING)
                        .map(ReleaseStatus::manifestHash)
                        .findFirst())
                .orElseThrow(() -> baseName.createError(
                        "the base '" + baseName.text() + "' is not a staged or published release or catalog"));
        try (PinnedRelease pin = catalog.pinReleaseByHash(hash)) {
            return pin.getManifest();
        }
    }

    private boolean isDeleted() {
        return manifest.getName().equals(load.release());
    }

    private void checkTables() {
        derivation.droppedTables().forEach(this::checkTableExists);
        for (LoadManifest.Table table : load.tables()) {
            if (table.mode() != LoadManifest.Mode.NEW) {
                checkTableExists(table.name());
            } else if (baseTables.containsKey(table.name().text())) {
                throw table.name()
                        .createError("the base " + manifest.getName() + " already has the table '"
                                + table.name().text() + "'; give it the mode append or replace");
            }

            if (table.parent() != null && manifest.getParentHash().isEmpty()) {
                checkParent(table.name().text(), table.parent().text(), table.parent());
            }
        }
        streamKeptTables()
                .filter(table -> table.kind() == TableKind.CHILD)
                .forEach(table -> checkParent(table.name(), table.parent(), derivation.base()));
        if (load.tables().isEmpty() && droppedTables.containsAll(baseTables.keySet())) {
            throw derivation.base().createError("the manifest drops every table of the base " + manifest.getName());
        }
    }

    private void checkTableExists(ManifestValue name) {
        if (!baseTables.containsKey(name.text())) {
            throw name.createError("the base " + manifest.getName() + " has no table '" + name.text() + "'");
        }
    }

    private void checkParent(String child, String parent, ManifestValue location) {
        LoadManifest.Table loaded = loadedTables.get(parent);
        if (loaded == null
                ? streamKeptTables()
                        .noneMatch(table -> table.name().equals(parent) && table.kind() == TableKind.PARTITIONED)
                : loaded.kind() != TableKind.PARTITIONED || loaded.generatesIds()) {
            throw location.createError("table '" + child + "' needs its parent '" + parent
                    + "' as a partitioned table with id_column; keep that table, or drop both");
        }
    }

    /**
     * Throws if the files of a replaced {@code parent} have new rows of a child that the manifest does not name, which would keep its old ones,
     * or if the retained rows of any child refer to a column that is no longer the parent's ID.
     */
    void checkNestedChildren(TableSchema parent) {
        LoadManifest.Table loaded = loadedTables.get(parent.name());
        if (loaded == null || loaded.mode() != LoadManifest.Mode.REPLACE) {
            return;
        }
        for (TableSchema child : streamKeptTables()
                .filter(table -> table.parent().equals(parent.name()))
                .toList()) {
            NestedChildren.findUnloadedColumn(
                            manifest,
                            manifest.getSchema().getTable(getBaseName(child.name())),
                            parent,
                            loaded.columns().stream()
                                    .map(column -> column.name().text())
                                    .toList())
                    .ifPresent(column -> {
                        throw loaded.name()
                                .createError("the files of table " + parent.name() + " have the nested column " + column
                                        + ", which may have rows of its child " + child.name()
                                        + "; replace that table too, with nested_column: " + column
                                        + ", or keep its old rows with exclude_columns: [" + column
                                        + "]; if the column has other data, list one of its fields in 'columns'");
                    });
        }
        for (TableSchema child : streamRetainedTables()
                .filter(table -> table.parent().equals(parent.name()))
                .toList()) {
            NestedChildren.findFormerIdColumn(
                            manifest, manifest.getSchema().getTable(getBaseName(child.name())), parent)
                    .ifPresent(column -> {
                        throw loaded.name()
                                .createError("the rows of the child " + child.name()
                                        + " refer to the parent_id_column '" + column
                                        + "', which is a column of table " + parent.name()
                                        + " but no longer its id_column; replace or drop the child too"
                                        + " or, if the ID was only renamed, add the former column to exclude_columns");
                    });
        }
    }

    ReleaseManifest getManifest() {
        return manifest;
    }

    String getHash() {
        return isDeleted() ? manifest.getBase().getManifestHash() : manifest.getHash();
    }

    Placement getPlacement() {
        try (PinnedRelease pin = catalog.pinReleaseByHash(getHash())) {
            return pin.getPlacement();
        }
    }

    /** Returns whether the derived release keeps files of chunks or index shards, and so the base's chunks and workers. */
    boolean sharesUnits() {
        return streamRetainedTables().anyMatch(table -> table.kind() != TableKind.REPLICATED && !isRewritten(table));
    }

    /** Returns {@code options} with the base's replication factor and chunk size as the defaults. */
    LoadOptions resolveOptions(LoadOptions options) {
        int baseFactor =
                isDeleted() ? manifest.getReplicationFactor() : getPlacement().getReplicationFactor();
        // Shared units follow the base's present factor. The default is still that of its load, so that a repeated
        // command has the same options.
        int replicationFactor = Objects.requireNonNullElse(
                options.replication(),
                sharesUnits()
                        ? manifest.getReplicationFactor()
                        : Math.max(baseFactor, manifest.getReplicationFactor()));
        if (sharesUnits()
                && ((replicationFactor != manifest.getReplicationFactor() && replicationFactor != baseFactor)
                        || options.gridOrder() != null)) {
            throw derivation
                    .base()
                    .createError("the release shares the chunks of its base " + manifest.getName()
                            + ", whose replication factor is " + baseFactor
                            + "; omit the options for the replication factor and the grid order");
        }
        long baseChunkSize = manifest.getEntry().getChunkSizeOption();
        boolean inheritsChunkSize = baseChunkSize > 0 && options.chunkSize() == null && options.gridOrder() == null;
        return new LoadOptions(
                replicationFactor,
                inheritsChunkSize ? Long.valueOf(baseChunkSize) : options.chunkSize(),
                options.gridOrder());
    }

    /** Returns the tables that the manifest does not name, and that the load rewrites or extends. */
    List<TableSchema> listAffectedTables() {
        return streamKeptTables()
                .filter(table -> isRewritten(table) || isExtended(table))
                .toList();
    }

    /** Returns whether the load reads all the base's rows of the table and writes them again, because they refer to those of a replaced parent. */
    boolean isRewritten(TableSchema table) {
        return isRetained(table.name()) && !hasRetainedParent(table.getSliceTable());
    }

    /** Returns whether the load adds to the base's files of the table. New rows in any shared chunk may split it, which affects all its tables. */
    boolean isExtended(TableSchema table) {
        if (!isRetained(table.name()) || isRewritten(table)) {
            return false;
        }
        return table.kind() == TableKind.REPLICATED
                ? loadedTables.containsKey(table.name())
                : load.tables().stream()
                        .anyMatch(loaded -> loaded.kind() != TableKind.REPLICATED
                                && hasRetainedParent(Objects.requireNonNullElse(loaded.parent(), loaded.name())
                                        .text()));
    }

    /** Returns the base's entry of a table whose rows the derived release has; otherwise the default instance. */
    TableEntry getRetainedEntry(String table) {
        return isRetained(table) ? requireNonNull(baseTables.get(table)) : TableEntry.getDefaultInstance();
    }

    /** The parent of a value-added table belongs to another release, and so never changes. */
    private boolean hasRetainedParent(String sliceTable) {
        return isRetained(sliceTable) || !manifest.getParentHash().isEmpty();
    }

    private boolean isRetained(String table) {
        LoadManifest.Table loaded = loadedTables.get(table);
        return baseTables.containsKey(table)
                && !droppedTables.contains(table)
                && (loaded == null || loaded.mode() == LoadManifest.Mode.APPEND);
    }

    /** Returns the base's tables that the manifest does not name, or appends to. */
    Stream<TableSchema> streamRetainedTables() {
        return baseTables.values().stream()
                .filter(table -> isRetained(table.getName()))
                .map(TableEntries::toSchema);
    }

    /** Returns the base's tables that the manifest does not name. */
    private Stream<TableSchema> streamKeptTables() {
        return baseTables.values().stream()
                .filter(table -> !loadedTables.containsKey(table.getName()) && !droppedTables.contains(table.getName()))
                .map(TableEntries::toSchema);
    }

    /** Returns the name that a table has in the base. */
    String getBaseName(String table) {
        return DerivedManifests.getBaseTableName(manifest, load.release(), table);
    }

    /** Adds the base and its tables' definitions to the manifest of the tables that the load writes. */
    void describeBase(ManifestBuilder written) {
        written.setBase(BaseEntry.newBuilder()
                .setName(manifest.getName())
                .setManifestHash(getHash())
                .setLineage(manifest.getLineage())
                .setSharesUnits(sharesUnits())
                .build());
        baseTables.forEach((name, table) -> written.setDefinition(name, table.getDefinition()));
    }

    ReleaseManifest addKeptTables(ReleaseManifest written) {
        return DerivedManifests.addBaseTables(written, manifest, droppedTables);
    }
}

package org.skyshard.coordinator.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.geometry.StoredGeometries;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.PinnedVersions;
import org.skyshard.coordinator.assignment.ScanAssignment;
import org.skyshard.coordinator.schedule.ChunkReplicas;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.coordinator.schedule.StageSource;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageModel;
import org.skyshard.plan.Stages;
import org.skyshard.storage.release.QueryManifests;
import org.skyshard.storage.release.ReleaseManifest;

/** The release, external catalogs and other tables that one query reads. Planning adds them; closing unpins them. */
public final class QuerySources implements AutoCloseable {
    /** A scan of at most this share of the chunks does not wait for the full scans' pass. */
    private static final double MAXIMUM_REGIONAL_SHARE = 0.25;

    /** By the keys of {@link PinnedVersions#catalogHashes}. Two spellings of a name may have pinned the same catalog. */
    final Map<String, PinnedRelease> catalogs = new TreeMap<>();

    final Map<String, UserTables.PinnedTable> userTables = new TreeMap<>();

    /** The tables of kinds ATTACHED and RESULT. */
    final Map<String, AttachedTable> attachedTables = new HashMap<>();

    @Nullable
    PinnedRelease release;

    /** The release only stores a personal table, and the user may not read it. */
    boolean isReleaseHidden;

    private final Supplier<ByteString> hash = Suppliers.memoize(this::computeHash);

    /** A release's pin, with a manifest that includes value-added tables. */
    private record ExtendedRelease(PinnedRelease pin, ReleaseManifest manifest) implements PinnedRelease {
        @Override
        public ReleaseManifest getManifest() {
            return manifest;
        }

        @Override
        public Placement getPlacement() {
            return pin.getPlacement();
        }

        @Override
        public boolean isArchived() {
            return pin.isArchived();
        }

        @Override
        public boolean isDeleted() {
            return pin.isDeleted();
        }

        @Override
        public void close() {
            pin.close();
        }
    }

    public PinnedVersions getVersions() {
        Map<String, String> resultJobIds = new TreeMap<>();
        userTables.forEach((name, table) -> {
            List<String> jobIds = table.listJobIds();
            for (int index = 0; index < jobIds.size(); index++) {
                resultJobIds.put(PinnedVersions.getSegmentKey(name, index), jobIds.get(index));
            }
        });
        return new PinnedVersions(
                release == null ? "" : release.getManifest().getName(),
                release == null ? "" : release.getManifest().getHash(),
                Maps.transformValues(catalogs, catalog -> catalog.getManifest().getHash()),
                resultJobIds);
    }

    /** Identifies all data that the query reads, other than its uploads. Call it after planning. */
    public ByteString getHash() {
        return hash.get();
    }

    private ByteString computeHash() {
        PinnedVersions versions = getVersions();
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putUnencodedChars(versions.manifestHash() + versions.catalogHashes() + versions.resultJobIds());
        listSchemaTables()
                .forEach(
                        table -> hasher.putUnencodedChars(table.schema().name()).putLong(hashRows(table)));
        if (hasStoredGeometries()) {
            // The plan and the partial results in a checkpoint of version 0.4.0 have the unconverted text.
            hasher.putUnencodedChars("reformatted geometries");
        }
        return ByteString.copyFrom(hasher.hash().asBytes());
    }

    /** Returns true if a table of mydb or myjobs has a column that {@link StoredGeometries} converts. */
    public boolean hasStoredGeometries() {
        return userTables.values().stream()
                .map(table -> table.getTable().schema().columns())
                .anyMatch(
                        columns -> !StoredGeometries.findColumnIndexes(columns).isEmpty());
    }

    private static long hashRows(AttachedTable table) {
        Hasher hasher = Hashing.sha256().newHasher();
        table.batches()
                .forEach(batch -> hasher.putBytes(FrameCodec.encodeFrame(batch).asReadOnlyByteBuffer()));
        return hasher.hash().asLong();
    }

    /** Returns the query's tables of TAP_SCHEMA, sorted by name. No pin keeps them unchanged for a later attempt. */
    public List<AttachedTable> listSchemaTables() {
        return List.copyOf(new TreeMap<>(
                        Maps.filterKeys(attachedTables, name -> name.startsWith(SchemaNames.TAP_SCHEMA + ".")))
                .values());
    }

    /** Returns the release, if any, and the catalogs. */
    List<PinnedRelease> listReleases() {
        List<PinnedRelease> releases = new ArrayList<>();
        for (PinnedRelease catalog : catalogs.values()) {
            if (releases.stream().noneMatch(other -> hasManifest(other, catalog.getManifest()))) {
                releases.add(catalog);
            }
        }
        if (release != null) {
            releases.addFirst(release);
        }
        return releases;
    }

    private static boolean hasManifest(PinnedRelease pin, ReleaseManifest manifest) {
        return pin.getManifest().getHash().equals(manifest.getHash());
    }

    QueryManifests getManifests() {
        return new QueryManifests(Lists.transform(listReleases(), PinnedRelease::getManifest));
    }

    /** Returns the release or catalog whose units hold a table; see {@link QueryManifests#getManifest}. */
    PinnedRelease getRelease(String table) {
        if (release != null && catalogs.isEmpty()) {
            return release;
        }
        ReleaseManifest manifest = getManifests().getManifest(table);
        return new ExtendedRelease(
                listReleases().stream()
                        .filter(pin -> hasManifest(pin, manifest))
                        .findFirst()
                        .orElseThrow(),
                manifest);
    }

    /** Returns the release or catalog whose units hold a table's own indexes, which for a value-added table is its catalog. */
    PinnedRelease getOwnIndexRelease(String table) {
        return listReleases().stream()
                .filter(pin -> pin.getManifest().getSchema().containsTable(table))
                .findFirst()
                .orElseThrow();
    }

    TableSchema getTable(String name) {
        AttachedTable table = attachedTables.get(name);
        return table != null
                ? table.schema()
                : getRelease(name).getManifest().getSchema().getTable(name);
    }

    /** @param scannedChunks by stage ID, for the stages that run in convoys; those are registered with {@code assignment} */
    List<StageSource> createStageSources(
            QueryPlan plan, Map<Integer, StageChunks> scannedChunks, ScanAssignment assignment) {
        List<StageSource> sources = new ArrayList<>();
        for (Stage stage : plan.getStagesList()) {
            StageChunks chunks = scannedChunks.get(sources.size());
            StageSource source = createStageSource(stage);
            if (chunks != null) {
                ReleaseManifest manifest = getRelease(stage.getSliceTable()).getManifest();
                int chunkCount = chunks.chunks().getCardinality();
                source = source.withPass(
                        assignment.registerScan(manifest, stage, chunkCount),
                        chunkCount <= MAXIMUM_REGIONAL_SHARE * manifest.getChunkCount());
            }
            sources.add(source);
        }
        return sources;
    }

    private StageSource createStageSource(Stage stage) {
        List<String> hashes = new ArrayList<>(
                Lists.transform(listReleases(), pin -> pin.getManifest().getHash()));
        List<String> resultJobIds = userTables.values().stream()
                .flatMap(table -> table.listJobIds().stream())
                .toList();
        ChunkReplicas replicas = new PlacedReplicas(Suppliers.memoize(() -> getRelease(stage.getSliceTable())));
        if (stage.getKind() == Stage.Kind.CHUNKS) {
            ReleaseManifest manifest = getRelease(stage.getSliceTable()).getManifest();
            Collections.swap(hashes, 0, hashes.indexOf(manifest.getHash()));
            return new StageSource(manifest.getName(), hashes, resultJobIds, replicas, null, this::locateModel);
        }
        Scan scan = Stages.findResultScan(stage).orElse(null);
        return new StageSource(
                "",
                hashes,
                resultJobIds,
                replicas,
                scan == null ? null : unit -> locateUnit(scan, unit, stage.getUnitCount()),
                this::locateModel);
    }

    private StoredRows locateModel(StageModel model) {
        UserTables.PinnedTable pieces = Objects.requireNonNull(userTables.get(model.getTable()));
        return pieces.locateRows(0, pieces.getTable().schema().rowCount());
    }

    private StoredRows locateUnit(Scan scan, int unit, int unitCount) {
        long firstRow = Stages.getFirstRow(scan, unit, unitCount);
        return Objects.requireNonNull(userTables.get(scan.getTable()))
                .locateRows(firstRow, Stages.getFirstRow(scan, unit + 1, unitCount) - firstRow);
    }

    @Override
    public void close() {
        if (release != null) {
            release.close();
        }
        catalogs.values().forEach(PinnedRelease::close);
        userTables.values().forEach(UserTables.PinnedTable::close);
    }
}

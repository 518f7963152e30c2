package org.skyshard.coordinator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.PinnedVersions;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.exchange.task.StartLimiter;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.api.TableLayout;
import org.skyshard.storage.pruning.ChunkPruner;

/** Resolves the names of one query, and pins what they denote in {@code sources}. Non-empty {@code earlierVersions} take precedence. */
record QueryContext(
        Membership membership,
        ReleaseCatalog catalog,
        TapSchemaCache tapSchema,
        UserTables userTables,
        QueryRequest request,
        String queryId,
        PinnedVersions earlierVersions,
        QuerySources sources)
        implements PlanningContext {
    @Override
    public List<String> getReleaseNames() {
        if (earlierVersions.isEmpty()) {
            return listVisibleNames(false);
        }
        return earlierVersions.manifestHash().isEmpty() ? List.of() : List.of(earlierVersions.releaseName());
    }

    @Override
    public List<String> getCatalogNames() {
        return earlierVersions.isEmpty()
                ? listVisibleNames(true)
                : List.copyOf(earlierVersions.catalogHashes().keySet());
    }

    private List<ReleaseStatus> listReadableReleases() {
        List<ReleaseStatus> releases = catalog.listReleases();
        return request.role() == UserRole.OPERATOR
                ? releases
                : ReleaseStatus.selectReadable(releases, request.groups());
    }

    private List<String> listVisibleNames(boolean external) {
        return listReadableReleases().stream()
                .filter(release -> release.external() == external)
                .filter(release -> release.state() == ReleaseState.PUBLISHED
                        || (release.state() == ReleaseState.STAGED && request.role() == UserRole.OPERATOR))
                .map(ReleaseStatus::name)
                .toList();
    }

    @Override
    public ReleaseSchema pinRelease(@Nullable String name) {
        if (sources.release == null) {
            sources.release = openPin(
                    name == null ? Strings.emptyToNull(request.defaultRelease()) : name,
                    earlierVersions.manifestHash());
        }
        ReleaseSchema schema = sources.release.getManifest().getSchema();
        if (schema.external()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "RELEASE must name a survey release, but " + schema.name() + " is an external catalog");
        }
        return schema;
    }

    @Override
    public ReleaseSchema pinCatalog(String name) {
        return sources.catalogs
                .computeIfAbsent(
                        name, _ -> openPin(name, earlierVersions.catalogHashes().getOrDefault(name, "")))
                .getManifest()
                .getSchema();
    }

    private PinnedRelease openPin(@Nullable String name, String earlierHash) {
        if (!earlierHash.isEmpty()) {
            return catalog.pinReleaseByHash(earlierHash);
        }
        if (request.role() == UserRole.OPERATOR) {
            return name != null ? catalog.pinStagedRelease(name) : catalog.pinRelease(null);
        }
        PinnedRelease release = catalog.pinRelease(name);
        String hash = release.getManifest().getHash();
        if (listReadableReleases().stream()
                .noneMatch(status -> status.manifestHash().equals(hash))) {
            release.close();
            throw new SkyshardException(
                    ErrorCode.NOT_FOUND,
                    name == null
                            ? "user " + request.user()
                                    + " may not read the current release; name another, as in RELEASE.table"
                            : "there is no published release named " + name);
        }
        return release;
    }

    @Override
    public @Nullable ReleaseSchema pinUserCatalog(String schemaName, String tableName) {
        PinnedRelease pin = sources.catalogs.get(pinUserName(ObjectType.TABLE, schemaName, tableName));
        return pin == null ? null : pin.getManifest().getSchema();
    }

    @Override
    public ReleaseSchema pinParentRelease(ReleaseSchema userCatalog) {
        String hash = sources.getManifests().manifests().stream()
                .filter(manifest -> manifest.getHash().equals(userCatalog.manifestHash()))
                .findFirst()
                .orElseThrow()
                .getParentHash();
        sources.release = catalog.pinReleaseByHash(hash);
        sources.isReleaseHidden = earlierVersions.isEmpty()
                ? listReadableReleases().stream()
                        .noneMatch(status -> status.manifestHash().equals(hash))
                : earlierVersions.releaseName().isEmpty();
        return sources.release.getManifest().getSchema();
    }

    /** The table is not a source of the query. The job's commit checks that it is still the same. */
    @Override
    public List<ColumnSchema> listInsertColumns(String tableName) {
        StartLimiter.releaseSlot();
        switch (userTables.pinObject(request, "", ObjectType.TABLE, SchemaNames.MYDB, tableName)) {
            case UserTables.PinnedCatalog(PinnedRelease pin) -> {
                try (pin) {
                    TableSchema table = pin.getManifest().getSchema().tables().getFirst();
                    // The load appends a position that it has converted.
                    return table.findPositionSources().isEmpty()
                            ? BoundsColumns.getVisibleColumns(table)
                            : table.columns().subList(0, table.raColumn());
                }
            }
            case UserTables.PinnedTable table -> {
                try (table) {
                    checkType(table.getObjectType(), ObjectType.TABLE, SchemaNames.MYDB + "." + tableName);
                    return table.getTable().schema().columns();
                }
            }
        }
    }

    /** Returns {@code change} with the exact names of its parent, which the user must be allowed to read, but which it does not pin. */
    TableChange resolveParent(TableChange change) {
        TableLayout layout = change.layout();
        if (layout == null || !layout.hasParent()) {
            return change;
        }
        String name = !layout.parentRelease().isEmpty()
                ? layout.parentRelease()
                : sources.release != null ? sources.release.getManifest().getName() : request.defaultRelease();
        List<String> names = listVisibleNames(false);
        String exactName = name.isEmpty()
                ? null
                : names.stream()
                        .filter(name::equalsIgnoreCase)
                        .findFirst()
                        .orElseThrow(() -> new SkyshardException(
                                ErrorCode.INVALID_QUERY,
                                "the parent must be in a survey release; available: "
                                        + (names.isEmpty() ? "none" : String.join(", ", names))));
        try (PinnedRelease pin = openPin(exactName, "")) {
            ReleaseSchema release = pin.getManifest().getSchema();
            TableSchema parent = release.tables().stream()
                    .filter(table -> table.kind() == TableKind.PARTITIONED
                            && table.name().equalsIgnoreCase(layout.parentTable()))
                    .findFirst()
                    .orElseThrow(() -> new SkyshardException(
                            ErrorCode.INVALID_QUERY,
                            "the parent " + layout.parentTable() + " is not a partitioned table of release "
                                    + release.name()));
            return change.withLayout(layout.withParent(release, parent));
        }
    }

    /** Returns the key under which {@code sources} has the object. */
    private String pinUserName(ObjectType type, String schemaName, String tableName) {
        StartLimiter.releaseSlot();
        boolean isOwn =
                request.role() != UserRole.ANONYMOUS && schemaName.equals(SchemaNames.USER_PREFIX + request.user());
        String ownerSchema = isOwn ? SchemaNames.MYDB : schemaName;
        String key = ownerSchema + "." + tableName.toLowerCase(Locale.ROOT);
        if (sources.userTables.containsKey(key) || sources.catalogs.containsKey(key)) {
            return key;
        }
        String earlierHash = earlierVersions.catalogHashes().get(key);
        List<String> earlierJobIds = earlierVersions.listResultJobIds(key);
        UserTables.PinnedObject pinned = earlierHash != null
                ? new UserTables.PinnedCatalog(catalog.pinReleaseByHash(earlierHash))
                : earlierJobIds.isEmpty()
                        ? userTables.pinObject(request, queryId, type, ownerSchema, tableName)
                        : userTables.reopenTable(earlierJobIds, key);
        switch (pinned) {
            case UserTables.PinnedCatalog(PinnedRelease pin) -> sources.catalogs.put(key, pin);
            case UserTables.PinnedTable table -> sources.userTables.put(key, table);
        }
        return key;
    }

    private static void checkType(ObjectType actual, ObjectType expected, String name) {
        if (actual != expected) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY, name + " is a " + actual.getNoun() + ", not a " + expected.getNoun());
        }
    }

    @Override
    public AttachedTable pinUserObject(ObjectType type, String schemaName, String tableName) {
        UserTables.PinnedTable pinned = sources.userTables.get(pinUserName(type, schemaName, tableName));
        checkType(pinned == null ? ObjectType.TABLE : pinned.getObjectType(), type, schemaName + "." + tableName);
        AttachedTable table = requireNonNull(pinned).getTable();
        if (type == ObjectType.TABLE) {
            sources.attachedTables.put(table.schema().name(), table);
        }
        return table;
    }

    @Override
    public List<AttachedTable> getAttachedTables(String schemaName) {
        if (schemaName.equals(SchemaNames.TAP_SCHEMA)) {
            StartLimiter.releaseSlot();
        }
        List<AttachedTable> tables = schemaName.equals(SchemaNames.TAP_SCHEMA)
                ? tapSchema.getTables(
                        listReadableReleases(),
                        userTables.listPersonalTables(
                                request.user(), request.role(), request.groups(), mayReadColumnList()))
                : schemaName.equals(SchemaNames.TAP_UPLOAD) ? request.uploads() : List.of();
        tables.forEach(table -> sources.attachedTables.put(table.schema().name(), table));
        return tables;
    }

    /** The planner asks for a whole schema, but a query reads TAP_SCHEMA.columns only if its text has that name. */
    private boolean mayReadColumnList() {
        return request.sql().toLowerCase(Locale.ROOT).contains("columns");
    }

    /** Counts the placement's workers where it can, so that a failure does not change the plan of a resumed job. */
    @Override
    public int getWorkerCount() {
        return Math.max(
                1,
                sources.release == null
                        ? membership.getWorkers().size()
                        : sources.release.getPlacement().getWorkerIds().size());
    }

    @Override
    public boolean hasOutdatedNodes() {
        return !membership.listRecentNodesBelow(FormatLevel.VERSION_0_6_0).isEmpty();
    }

    @Override
    public int getCoreCount() {
        return getWorkerCount()
                * membership.getWorkers().stream()
                        .mapToInt(NodeInfo::coreCount)
                        .max()
                        .orElse(1);
    }

    @Override
    public double estimateDisplacedCopies(String table) {
        return ChunkPruner.getInstance(sources.getManifests().getManifest(table))
                .estimateDisplacedChunks(table);
    }

    @Override
    public void checkUpgraded(String operation) {
        FormatLevel.checkNodes(membership, FormatLevel.VERSION_0_6_0, operation);
    }

    @Override
    public long getWorkerMemoryBytes() {
        return membership.getWorkers().stream()
                .mapToLong(NodeInfo::memoryBytes)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public long getRandomSeed() {
        return queryId.hashCode();
    }
}

package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.proto.CatalogOwner;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.job.store.ResultBlocks;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestParser;
import org.skyshard.ingest.manifest.ManifestValue;
import org.skyshard.ingest.manifest.SchemaResolver;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.planner.api.TableLayout;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * Loads the results of jobs into the catalogs that store partitioned personal tables. Each catalog is one version of one table. A load runs
 * on its job's thread, and only that job resumes it. Thread-safe.
 */
public final class PersonalCatalogs {
    /** {@code byteCount} is the size without compression. */
    public record Rows(List<ColumnSchema> columns, ResultBlocks blocks, long rowCount, long byteCount) {}

    /** For each coordinator. Operators' loads share the same threads of the workers. */
    private static final int CONCURRENT_LOAD_COUNT = 8;

    private static final int CONCURRENT_LOADS_PER_USER = 4;

    private final AdmissionQueue admission = new AdmissionQueue(() -> CONCURRENT_LOAD_COUNT, CONCURRENT_LOADS_PER_USER);
    private final NodeConfiguration configuration;
    private final Membership membership;
    private final RpcChannels channels;
    private final ReleaseCatalog catalog;
    private final PlannedShutdowns shutdowns;
    private final LoadDirectoryGuard directoryGuard;

    public PersonalCatalogs(
            NodeConfiguration configuration,
            Membership membership,
            RpcChannels channels,
            MetadataStore metadataStore,
            ReplicatedFiles replicatedFiles,
            ReleaseCatalog catalog) {
        this.configuration = configuration;
        this.membership = membership;
        this.channels = channels;
        this.catalog = catalog;
        shutdowns = new PlannedShutdowns(metadataStore);
        directoryGuard = new LoadDirectoryGuard(metadataStore, replicatedFiles, catalog);
    }

    /** Returns an unused name, which shows neither the user nor the table. */
    public static String createName() {
        return SchemaNames.MYDB + "-"
                + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    }

    /** Throws LIMIT_EXCEEDED if the cluster may have no further table. Concurrent loads can exceed the limit by their number. */
    public void checkTableCount() {
        int limit = configuration.settings().getValue(NodeSettings.MYDB_PARTITIONED_TABLES);
        if (catalog.listPersonalCatalogs().stream()
                        .map(CatalogSnapshot::getLineage)
                        .distinct()
                        .count()
                >= limit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the cluster has reached the limit mydb.partitioned_tables=" + limit
                            + ": omit WITH, or drop such a table");
        }
    }

    /** Throws INVALID_INPUT unless a result with {@code columns} can be stored as {@code layout} says. */
    public void checkLayout(TableLayout layout, List<ColumnSchema> columns) {
        ParentRelease parent = findParent(layout);
        var _ = SchemaResolver.resolveSchemas(
                createManifest(SchemaNames.MYDB, "table", layout, columns, null),
                List.of(List.of(ResultSource.createLayout(columns))),
                parent == null ? Map.of() : parent.getTablesByReference());
    }

    /** Stages a new table under {@code name}, and returns its manifest hash. */
    public String loadTable(String name, CatalogOwner owner, TableLayout layout, Rows rows)
            throws InterruptedException {
        int replicaCount = Math.max(2, configuration.settings().getValue(NodeSettings.JOB_REPLICATION));
        return stageCatalog(new ResultSource(
                createManifest(name, owner.getTableName(), layout, rows.columns(), null),
                owner,
                rows,
                findParent(layout),
                null,
                new LoadOptions(replicaCount, null, null)));
    }

    /** Stages the table of {@code base} with further rows under {@code name}, and returns its manifest hash. */
    public String appendRows(String name, CatalogOwner owner, ReleaseManifest base, Rows rows)
            throws InterruptedException {
        TableSchema table = base.getSchema().tables().getFirst();
        List<Integer> position = table.findPositionSources().isEmpty()
                ? List.of(table.raColumn(), table.decColumn())
                : table.findPositionSources();
        IntFunction<String> getName = index ->
                index == TableSchema.NO_COLUMN ? "" : table.columns().get(index).name();
        TableLayout layout = new TableLayout(
                base.getSchema().parentRelease(),
                table.parent(),
                base.getParentHash(),
                getName.apply(table.idColumn()),
                getName.apply(position.getFirst()),
                getName.apply(position.getLast()));
        LoadManifest manifest =
                createManifest(name, base.getSchema().getSimpleName(table.name()), layout, rows.columns(), base);
        BaseRelease baseRelease = new BaseRelease(catalog, base, manifest);
        return stageCatalog(new ResultSource(
                manifest,
                owner,
                rows,
                findParent(layout),
                baseRelease,
                baseRelease.resolveOptions(LoadOptions.DEFAULT)));
    }

    /** Call it before dropping a catalog that may be LOADING; see {@link LoadDirectoryGuard}. */
    public void protectStagedFiles(String name) {
        var _ = directoryGuard.relocateIfStaged(name, membership.getWorkers());
    }

    private String stageCatalog(ResultSource source) throws InterruptedException {
        LoadJob job = new LoadJob(configuration, membership, channels, shutdowns, catalog, directoryGuard, source);
        try (AdmissionQueue.Ticket ticket = admission.enqueue(source.owner().getUser())) {
            ticket.awaitAdmission();
            job.stageRelease(requireNonNull(job.reserveName()));
        } catch (SkyshardException e) {
            throw e.getCode() == ErrorCode.INVALID_INPUT
                    ? new SkyshardException(
                            e.getCode(),
                            String.valueOf(e.getMessage()).replace(source.getRelease(), SchemaNames.MYDB),
                            e)
                    : e;
        }
        return catalog.findRelease(source.getRelease())
                .filter(status -> status.state() == ReleaseState.STAGED)
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.UNAVAILABLE, "the staging of " + source.getRelease() + " is not confirmed"))
                .manifestHash();
    }

    private @Nullable ParentRelease findParent(TableLayout layout) {
        if (!layout.hasParent()) {
            return null;
        }
        if (catalog.findRelease(layout.parentRelease())
                .filter(release ->
                        release.replicationFactor() == 1 && !release.archive().isEmpty())
                .isPresent()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    "release " + layout.parentRelease()
                            + " has one replica and relies on its archive, which would not protect this table; use id_column, or omit WITH");
        }
        try (PinnedRelease pin = catalog.pinReleaseByHash(layout.parentHash())) {
            return ParentRelease.fromTable(catalog, pin.getManifest(), layout.parentTable());
        } catch (SkyshardException e) {
            throw e.getCode() == ErrorCode.NOT_FOUND
                    ? new SkyshardException(
                            ErrorCode.INVALID_QUERY, "the parent release " + layout.parentRelease() + " was dropped", e)
                    : e;
        }
    }

    private static LoadManifest createManifest(
            String name,
            String tableName,
            TableLayout layout,
            List<ColumnSchema> columns,
            @Nullable ReleaseManifest base) {
        // A result is not converted like a file. With a declared type, a key column of another type is an error.
        List<String> names = ColumnNames.getNames(columns);
        List<LoadManifest.Column> keys = Stream.of(layout.idColumn(), layout.raColumn(), layout.decColumn())
                .map(key -> ColumnNames.find(names, key))
                .filter(index -> index >= 0 && base == null)
                .distinct()
                .map(columns::get)
                .map(key -> new LoadManifest.Column(
                        createValue(key.name()), key.type(), null, null, null, null, key.geometryType(), false, null))
                .toList();
        LoadManifest.Table table = new LoadManifest.Table(
                createValue(name + "." + tableName),
                layout.hasParent() ? TableKind.CHILD : TableKind.PARTITIONED,
                "",
                List.of(ResultSource.FILE),
                createValue(layout.idColumn()),
                findValue(layout.raColumn()),
                findValue(layout.decColumn()),
                findValue(layout.parentTable()),
                keys,
                null,
                false,
                List.of(),
                List.of(),
                base == null ? LoadManifest.Mode.NEW : LoadManifest.Mode.APPEND,
                "",
                null);
        return new LoadManifest(
                name,
                base == null
                        ? ManifestParser.DEFAULT_OVERLAP_ARCSEC / 3600
                        : base.getSchema().overlapDegrees(),
                List.of(table),
                true,
                base == null ? null : new LoadManifest.Derivation(createValue(base.getName()), List.of(), name));
    }

    private static ManifestValue createValue(String text) {
        return new ManifestValue(text, "WITH");
    }

    private static @Nullable ManifestValue findValue(String text) {
        return text.isEmpty() ? null : createValue(text);
    }
}

package org.skyshard.coordinator.job.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.planner.api.ObjectType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes personal tables for TAP_SCHEMA, VOSI and the console. Thread-safe. */
final class TableListings {
    private static final Logger LOG = LoggerFactory.getLogger(TableListings.class);
    private static final int MAXIMUM_CACHED_COLUMN_COUNT = 50_000;

    /** {@code origin} names releases, and so is only for the owner. */
    private record Description(TableSchema schema, String origin) {}

    private final JobStore store;
    private final ReleaseCatalog catalog;
    private final ResultTables results;

    /** Every user's listing has the public tables, and an entry changes with its table's rows. */
    private final Cache<PersonalTableList.Entry, Description> descriptions = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAXIMUM_CACHED_COLUMN_COUNT)
            .<PersonalTableList.Entry, Description>weigher(
                    (entry, description) -> description.schema.columns().size() + entry.getSerializedSize() / 100)
            .build();

    TableListings(JobStore store, ReleaseCatalog catalog, ResultTables results) {
        this.store = store;
        this.catalog = catalog;
        this.results = results;
    }

    /** See {@link UserTables#listPersonalTables}. */
    List<TableSchema> describeOwnTables(List<PersonalTableList.Entry> entries, boolean needsColumns) {
        return describeTables(entries, entry -> {
            Description description;
            try {
                description = findDescription(entry);
            } catch (SkyshardException e) {
                if (e.getCode() != ErrorCode.NOT_FOUND
                        && (needsColumns || !e.getCode().isRetryable())) {
                    throw e;
                }
                description =
                        new Description(ResultTables.createSchema(JobRecord.getDefaultInstance(), "", List.of()), "");
            }
            return description == null
                    ? null
                    : description.schema.withName(
                            entry.getName(),
                            formatDescription(entry, description.origin)
                                    + (entry.getGranteesCount() == 0
                                            ? ""
                                            : "; shared with " + String.join(", ", entry.getGranteesList())));
        });
    }

    /** Omits a table whose columns cannot be read, since it would otherwise fail the listings of users who cannot drop it. */
    List<TableSchema> describeSharedTables(String owner, List<PersonalTableList.Entry> entries) {
        return describeTables(entries, entry -> {
            try {
                Description description = findDescription(entry);
                return description == null
                        ? null
                        : description.schema.withName(
                                SchemaNames.USER_PREFIX + owner + "." + entry.getName(), formatDescription(entry, ""));
            } catch (SkyshardException e) {
                if (e.getCode() == ErrorCode.CANCELLED) {
                    throw e;
                }
                LOG.debug("cannot describe the table of job {}: {}", entry.getJobId(), e.getMessage());
                return null;
            }
        });
    }

    private static List<TableSchema> describeTables(
            List<PersonalTableList.Entry> entries, Function<PersonalTableList.Entry, @Nullable TableSchema> describer) {
        return Concurrency.mapInParallel(
                        TableDirectory.selectEntries(entries, ObjectType.TABLE),
                        entry -> Optional.ofNullable(describer.apply(entry)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static String formatDescription(PersonalTableList.Entry entry, String origin) {
        return (origin.isEmpty() ? "" : origin + "; ") + entry.getByteCount() + " bytes";
    }

    /** Returns null for a table that was dropped since {@code entry} was read. */
    private @Nullable Description findDescription(PersonalTableList.Entry entry) {
        Description description = descriptions.getIfPresent(entry);
        if (description == null) {
            JobRecord record = store.findRecord(entry.getJobId())
                    .filter(TableDirectory::holdsTable)
                    .orElse(null);
            if (record == null) {
                return null;
            }
            description = readDescription(entry, record);
            descriptions.put(entry, description);
        }
        return description;
    }

    private Description readDescription(PersonalTableList.Entry entry, JobRecord record) {
        String origin = "Created " + Instant.ofEpochSecond(record.getEndTime() / 1000)
                + (record.getRelease().isEmpty() ? "" : " from release " + record.getRelease());
        if (entry.getCatalogName().isEmpty()) {
            long insertedRowCount = entry.getSegmentsList().stream()
                    .mapToLong(PersonalTableList.Segment::getRowCount)
                    .sum();
            return new Description(
                    results.describeTable(
                            record.toBuilder()
                                    .setRowCount(record.getRowCount() + insertedRowCount)
                                    .build(),
                            ""),
                    origin);
        }
        try (PinnedRelease pin = catalog.pinReleaseByHash(entry.getCatalogHash())) {
            ReleaseSchema schema = pin.getManifest().getSchema();
            TableSchema table = schema.tables().getFirst();
            return new Description(
                    table,
                    origin
                            + (schema.isValueAdded(table)
                                    ? ", with the parent " + schema.parentRelease() + "." + table.parent()
                                    : ""));
        }
    }
}

package org.skyshard.coordinator.job.store;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.TableChange;

/**
 * The names of each user's personal tables, in one metadata entry for each user. The entry changes in the same commit as
 * the record of a table's job, which makes creation atomic and the quota exact. Thread-safe.
 */
public final class TableDirectory {
    private static final String ROOT = "/personal-tables";
    private static final int FORMAT_VERSION = 1;
    private static final int SEGMENTED_FORMAT_VERSION = 2;

    /** The data of {@code GRANTS_ROOT/GRANTEE_HASH/OWNER_HASH} is the owner's name. It exists while any of the owner's entries has the grantee. */
    private static final String GRANTS_ROOT = "/table-grants";

    private static final int MAXIMUM_LIST_BYTES = 256 << 10;
    private static final int ABSENT_VERSION = -1;

    /** One version of a user's list. */
    public record Snapshot(String user, List<PersonalTableList.Entry> entries, int version) {}

    private final MetadataStore metadata;
    private final Settings settings;
    private volatile Function<String, OptionalLong> byteLimitsByUser = _ -> OptionalLong.empty();

    public TableDirectory(MetadataStore metadata, Settings settings) {
        this.metadata = metadata;
        this.settings = settings;
    }

    public static boolean holdsTable(JobRecord record) {
        return !record.getTableName().isEmpty() && !record.getDeleted();
    }

    /** Returns the name that the statement of a job or an outcome record has created or inserted into, or an empty string. */
    public static String getCreatedName(JobRecord record) {
        return record.getTableName().isEmpty() ? record.getCreatedTableName() : record.getTableName();
    }

    public static Optional<PersonalTableList.Entry> findEntry(List<PersonalTableList.Entry> entries, String name) {
        return entries.stream()
                .filter(entry -> entry.getName().equalsIgnoreCase(name))
                .findFirst();
    }

    public static List<PersonalTableList.Entry> selectEntries(List<PersonalTableList.Entry> entries, ObjectType type) {
        return entries.stream()
                .filter(entry -> entry.getObjectType() == type.ordinal())
                .toList();
    }

    /** Returns the job whose table a statement drops or replaces, or "none". */
    public static String getDroppedJobId(List<PersonalTableList.Entry> entries, TableChange change) {
        return findEntry(selectEntries(entries, change.objectType()), change.tableName())
                .map(PersonalTableList.Entry::getJobId)
                .orElse("none");
    }

    /** Returns the jobs whose records hold the table, in the order of their rows. */
    public static List<String> listJobIds(PersonalTableList.Entry entry) {
        return Stream.concat(
                        Stream.of(entry.getJobId()),
                        entry.getSegmentsList().stream().map(PersonalTableList.Segment::getJobId))
                .toList();
    }

    public void setByteLimits(Function<String, OptionalLong> limits) {
        byteLimitsByUser = limits;
    }

    /** May miss the latest changes made through other coordinators. */
    public List<PersonalTableList.Entry> listEntries(String user) {
        return readSnapshot(user).entries();
    }

    /** May miss the latest changes made through other coordinators. */
    public Snapshot readSnapshot(String user) {
        Optional<VersionedValue> value = metadata.getValue(getPath(user));
        return new Snapshot(
                user, parseEntries(value), value.map(VersionedValue::version).orElse(ABSENT_VERSION));
    }

    /** Returns the users who have granted anything to one of {@code grantees}. */
    public Set<String> listGrantors(Set<String> grantees) {
        return Concurrency.mapInParallel(
                        grantees, grantee -> metadata.readChildren(GRANTS_ROOT + "/" + hashName(grantee)))
                .stream()
                .flatMap(List::stream)
                .map(data -> new String(data, StandardCharsets.UTF_8))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Throws unless a partitioned table may be added to the user's {@code entries}. */
    public void checkPartitionedCount(String user, List<PersonalTableList.Entry> entries) {
        int limit = settings.getValue(NodeSettings.MYDB_PARTITIONED_TABLES_PER_USER);
        if (entries.stream().filter(entry -> !entry.getCatalogName().isEmpty()).count() >= limit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "user " + user + " has reached the limit mydb.partitioned_tables_per_user=" + limit
                            + ": omit WITH, or drop such a table");
        }
    }

    /** Throws unless a table with this name and size may be added to the user's {@code entries}. */
    public void checkAddition(String user, List<PersonalTableList.Entry> entries, String name, long byteCount) {
        findEntry(entries, name).ifPresent(entry -> {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    ObjectType.fromNumber(entry.getObjectType()).getNoun() + " " + SchemaNames.MYDB + "." + name
                            + " already exists; drop it first");
        });
        int tableLimit = settings.getValue(NodeSettings.MYDB_TABLES_PER_USER);
        if (entries.size() >= tableLimit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "user " + user + " has reached the limit mydb.tables_per_user=" + tableLimit + ": drop a table");
        }
        checkBytes(user, entries, byteCount);
    }

    /** Throws unless a table of this size fits the user's quota beside {@code entries}. */
    public void checkBytes(String user, List<PersonalTableList.Entry> entries, long byteCount) {
        long byteLimit = byteLimitsByUser.apply(user).orElse(settings.getValue(NodeSettings.MYDB_BYTES_PER_USER));
        long otherBytes = entries.stream()
                .mapToLong(PersonalTableList.Entry::getByteCount)
                .sum();
        if (byteCount + otherBytes > byteLimit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "user " + user + " has exceeded the quota max_table_bytes=" + byteLimit + " with " + byteCount
                            + " bytes in this table and " + otherBytes
                            + " in others: select less data, or drop a table");
        }
    }

    /** Returns the operations that replace exactly {@code snapshot}, and update the index of grantors. */
    public List<MetadataOperation> createUpdate(Snapshot snapshot, List<PersonalTableList.Entry> entries) {
        boolean isSegmented = entries.stream()
                .anyMatch(entry ->
                        entry.getSegmentsCount() > 0 || !entry.getCatalogName().isEmpty());
        byte[] data = PersonalTableList.newBuilder()
                .setFormatVersion(isSegmented ? SEGMENTED_FORMAT_VERSION : FORMAT_VERSION)
                .addAllTables(entries.stream()
                        .sorted(Comparator.comparing(PersonalTableList.Entry::getName, String.CASE_INSENSITIVE_ORDER))
                        .toList())
                .build()
                .toByteArray();
        if (data.length > MAXIMUM_LIST_BYTES && countItems(entries) > countItems(snapshot.entries())) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the list of the tables, inserts and grants of user " + snapshot.user() + " would exceed "
                            + MAXIMUM_LIST_BYTES + " bytes: grant to a group instead of its members, or drop a table");
        }
        String path = getPath(snapshot.user());
        List<MetadataOperation> operations = new ArrayList<>();
        operations.add(
                snapshot.version() == ABSENT_VERSION
                        ? new MetadataOperation.Create(path, data)
                        : new MetadataOperation.Update(path, data, snapshot.version()));
        Set<String> formerPaths = listGrantPaths(snapshot.user(), snapshot.entries());
        Set<String> grantPaths = listGrantPaths(snapshot.user(), entries);
        Sets.difference(formerPaths, grantPaths)
                .forEach(removed ->
                        operations.add(new MetadataOperation.Delete(removed, MetadataOperation.ANY_VERSION)));
        Sets.difference(grantPaths, formerPaths)
                .forEach(added -> operations.add(
                        new MetadataOperation.Create(added, snapshot.user().getBytes(StandardCharsets.UTF_8))));
        return operations;
    }

    /** Returns the operations that fail once {@code snapshot} is outdated. An absent list cannot be checked. */
    public static List<MetadataOperation> createChecks(Snapshot snapshot) {
        return snapshot.version() == ABSENT_VERSION
                ? List.of()
                : List.of(new MetadataOperation.Check(getPath(snapshot.user()), snapshot.version()));
    }

    private static long countItems(List<PersonalTableList.Entry> entries) {
        return entries.stream()
                .mapToLong(entry -> 1L + entry.getSegmentsCount() + entry.getGranteesCount())
                .sum();
    }

    private static Set<String> listGrantPaths(String owner, List<PersonalTableList.Entry> entries) {
        return entries.stream()
                .flatMap(entry -> entry.getGranteesList().stream())
                .distinct()
                .map(grantee -> GRANTS_ROOT + "/" + hashName(grantee) + "/" + hashName(owner))
                .collect(Collectors.toSet());
    }

    private static String getPath(String user) {
        return ROOT + "/" + hashName(user);
    }

    private static String hashName(String name) {
        return Hashing.sha256().hashString(name, StandardCharsets.UTF_8).toString();
    }

    private static List<PersonalTableList.Entry> parseEntries(Optional<VersionedValue> value) {
        if (value.isEmpty()) {
            return List.of();
        }
        try {
            PersonalTableList list = PersonalTableList.parseFrom(value.get().data());
            if (list.getFormatVersion() != FORMAT_VERSION && list.getFormatVersion() != SEGMENTED_FORMAT_VERSION) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "a list of personal tables has format version " + list.getFormatVersion() + ", expected "
                                + FORMAT_VERSION + " or " + SEGMENTED_FORMAT_VERSION);
            }
            return list.getTablesList();
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "a list of personal tables is malformed", e);
        }
    }
}

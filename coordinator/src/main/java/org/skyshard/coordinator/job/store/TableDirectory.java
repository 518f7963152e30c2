package org.skyshard.coordinator.job.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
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

    private final MetadataStore metadata;
    private final Settings settings;
    private volatile Function<String, OptionalLong> byteLimitsByUser = _ -> OptionalLong.empty();

    public static final class DuplicateNameException extends SkyshardException {
        private static final long serialVersionUID = 1;

        private DuplicateNameException(ObjectType type, String name) {
            super(
                    ErrorCode.INVALID_QUERY,
                    type.getNoun() + " " + SchemaNames.MYDB + "." + name + " already exists; drop it first");
        }
    }

    public TableDirectory(MetadataStore metadata, Settings settings) {
        this.metadata = metadata;
        this.settings = settings;
    }

    public static boolean holdsTable(JobRecord record) {
        return !record.getTableName().isEmpty() && !record.getDeleted();
    }

    /** Returns the name that the statement of a job or an outcome record has created, or an empty string. */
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

    public void setByteLimits(Function<String, OptionalLong> limits) {
        byteLimitsByUser = limits;
    }

    /** May miss the latest changes made through other coordinators. */
    public List<PersonalTableList.Entry> listEntries(String user) {
        return parseEntries(metadata.getValue(getPath(user)));
    }

    /** Throws unless a table with this name and size may be added to the user's {@code entries}. */
    public void checkAddition(String user, List<PersonalTableList.Entry> entries, String name, long byteCount) {
        findEntry(entries, name).ifPresent(entry -> {
            throw new DuplicateNameException(ObjectType.fromNumber(entry.getObjectType()), name);
        });
        int tableLimit = settings.getValue(NodeSettings.MYDB_TABLES_PER_USER);
        if (entries.size() >= tableLimit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "user " + user + " has reached the limit mydb.tables_per_user=" + tableLimit + ": drop a table");
        }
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

    /** Returns the operation that adds the record's table in place of any that it replaces, or removes it if the record is a tombstone. */
    MetadataOperation createUpdate(JobRecord record) {
        String path = getPath(record.getUser());
        Optional<VersionedValue> value = metadata.getValue(path);
        List<PersonalTableList.Entry> entries = new ArrayList<>(parseEntries(value));
        entries.removeIf(entry -> entry.getJobId().equals(record.getId()));
        if (holdsTable(record)) {
            entries.removeIf(entry -> entry.getJobId().equals(record.getReplacedJobId()));
            checkAddition(record.getUser(), entries, record.getTableName(), record.getByteCount());
            entries.add(PersonalTableList.Entry.newBuilder()
                    .setName(record.getTableName())
                    .setJobId(record.getId())
                    .setObjectType(record.getObjectType())
                    .setByteCount(record.getByteCount())
                    .setEndTime(record.getEndTime())
                    .build());
            entries.sort(Comparator.comparing(PersonalTableList.Entry::getName, String.CASE_INSENSITIVE_ORDER));
        }
        byte[] data = PersonalTableList.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllTables(entries)
                .build()
                .toByteArray();
        return value.isEmpty()
                ? new MetadataOperation.Create(path, data)
                : new MetadataOperation.Update(path, data, value.get().version());
    }

    private static String getPath(String user) {
        return ROOT + "/" + Hashing.sha256().hashString(user, StandardCharsets.UTF_8);
    }

    private static List<PersonalTableList.Entry> parseEntries(Optional<VersionedValue> value) {
        if (value.isEmpty()) {
            return List.of();
        }
        try {
            PersonalTableList list = PersonalTableList.parseFrom(value.get().data());
            if (list.getFormatVersion() != FORMAT_VERSION) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "a list of personal tables has format version " + list.getFormatVersion() + ", expected "
                                + FORMAT_VERSION);
            }
            return list.getTablesList();
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "a list of personal tables is malformed", e);
        }
    }
}

package org.skyshard.coordinator.job.table;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Striped;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultBlocks;
import org.skyshard.coordinator.job.store.ResultLocations;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.planner.api.TableChange;
import org.skyshard.storage.release.ReleaseManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the result of an INSERT to its table. For a partitioned table it loads a derived catalog. For another, the result becomes a
 * <em>segment</em>, into which it copies small earlier ones, so that a table has few of them after any number of inserts. For one thread.
 */
public record TableInsertion(
        JobStore store,
        PersonalTables tables,
        TableCommit commit,
        String user,
        TableChange change,
        TableOutput output) {
    private static final Logger LOG = LoggerFactory.getLogger(TableInsertion.class);
    private static final long ALWAYS_MERGED_BYTES = 64 << 10;

    /** The coordinator copies the merged rows. */
    private static final long MAXIMUM_MERGED_BYTES = 64 << 20;

    /** Each segment needs a pin in the commit that starts a job. */
    private static final int MAXIMUM_SEGMENT_COUNT = 500;

    /** Concurrent loads from one base would all but one have to be repeated. Those on different coordinators are. */
    private static final Striped<Lock> LOAD_LOCKS = Striped.lazyWeakLock(1 << 16);

    private static final class ConcurrentInsertException extends SkyshardException {
        private static final long serialVersionUID = 1;

        ConcurrentInsertException() {
            super(ErrorCode.UNAVAILABLE, "another INSERT has committed first");
        }
    }

    public void insertRows() throws InterruptedException {
        PersonalTableList.Entry entry = fetchTarget();
        if (output.rowCount() == 0) {
            commitRows(prepareOutcome(), (_, _) -> {});
        } else if (entry.getCatalogName().isEmpty()) {
            appendSegment(entry);
        } else {
            output.interactiveSlotRelease().run();
            Lock lock = LOAD_LOCKS.get(entry.getJobId());
            lock.lockInterruptibly();
            try {
                extendCatalog();
            } finally {
                lock.unlock();
            }
        }
    }

    private PersonalTableList.Entry fetchTarget() {
        return getTarget(output.lease().updateRecord(_ -> {}).getReplacedJobId(), tables.listCurrentEntries(user));
    }

    private PersonalTableList.Entry getTarget(String jobId, List<PersonalTableList.Entry> entries) {
        PersonalTableList.Entry entry = TableCommit.getTarget(change, jobId, entries);
        tables.getDirectory()
                .checkBytes(
                        user,
                        entries.stream().filter(other -> !other.equals(entry)).toList(),
                        entry.getByteCount() + output.byteCount());
        return entry;
    }

    /** Returns the completion of a job whose own record holds no rows. */
    private Consumer<JobRecord.Builder> prepareOutcome() {
        return output.prepareCompletion(output.removeParts())
                .andThen(record -> record.setCreatedTableName(change.tableName()));
    }

    private void commitRows(
            Consumer<JobRecord.Builder> completion,
            BiConsumer<JobRecord.Builder, PersonalTableList.Entry.Builder> addition) {
        commit.commitEdit((record, entries) -> {
            completion.accept(record);
            PersonalTableList.Entry entry = getTarget(record.getReplacedJobId(), entries);
            if (output.rowCount() > 0) {
                PersonalTableList.Entry.Builder extended = entry.toBuilder()
                        .setByteCount(entry.getByteCount() + output.byteCount())
                        .setEndTime(record.getEndTime());
                addition.accept(record, extended);
                entries.set(entries.indexOf(entry), extended.build());
            }
        });
    }

    private void extendCatalog() throws InterruptedException {
        for (String unavailableName = ""; ; ) {
            PersonalTableList.Entry entry = fetchTarget();
            try (PinnedRelease base = tables.tryPinCatalog(entry).orElse(null)) {
                if (base != null) {
                    appendToCatalog(base.getManifest());
                    return;
                } else if (unavailableName.equals(entry.getCatalogName())) {
                    throw PersonalTables.createDeletedCatalog(SchemaNames.MYDB + "." + change.tableName());
                }
                unavailableName = entry.getCatalogName();
            } catch (ConcurrentInsertException e) {
                LOG.debug("job {} repeats its load: {}", output.lease().key().getId(), e.getMessage());
            }
        }
    }

    private void appendToCatalog(ReleaseManifest base) throws InterruptedException {
        String name = output.reserveCatalogName();
        String hash =
                tables.getCatalogs().appendRows(name, output.describeOwner(user, change), base, output.describeRows());
        commitRows(prepareOutcome(), (_, entry) -> {
            if (!entry.getCatalogName().equals(base.getName())) {
                throw new ConcurrentInsertException();
            }
            entry.setCatalogName(name).setCatalogHash(hash);
        });
    }

    private void appendSegment(PersonalTableList.Entry entry) throws InterruptedException {
        store.findRecord(entry.getJobId()).ifPresent(this::checkFirstResult);
        List<PersonalTableList.Segment> merged = selectMergedSegments(entry.getSegmentsList(), output.byteCount());
        JobResult copy = merged.isEmpty() ? null : tryCopySegments(merged);
        if (copy != null) {
            try {
                commitSegment(merged, copy);
                return;
            } catch (ConcurrentInsertException e) {
                LOG.debug("job {} merges nothing: {}", output.lease().key().getId(), e.getMessage());
            }
        }
        commitSegment(List.of(), JobResult.getDefaultInstance());
    }

    /** An earlier version may have stored rows beyond a result's end, which no segment may follow. */
    private void checkFirstResult(JobRecord record) {
        long storedRowCount = output.files().readResult(record).getPartIndexesList().stream()
                .flatMap(index -> index.getBlocksList().stream())
                .mapToLong(FrameBlock::getRowCount)
                .sum();
        if (storedRowCount != record.getRowCount()) {
            throw createRewriteError("was stored by an earlier version");
        }
    }

    private SkyshardException createRewriteError(String cause) {
        String name = SchemaNames.MYDB + "." + change.tableName();
        return new SkyshardException(
                ErrorCode.LIMIT_EXCEEDED,
                "table " + name + " " + cause + "; first run CREATE OR REPLACE TABLE " + name + " AS SELECT * FROM "
                        + name);
    }

    /** Returns the last segments while each has less than twice the size of all later rows, so a row is copied a logarithmic number of times. */
    static List<PersonalTableList.Segment> selectMergedSegments(
            List<PersonalTableList.Segment> segments, long newByteCount) {
        int firstIndex = segments.size();
        for (long byteCount = newByteCount; firstIndex > 0; firstIndex--) {
            long segmentBytes = segments.get(firstIndex - 1).getByteCount();
            if (segmentBytes >= Math.max(ALWAYS_MERGED_BYTES, 2 * byteCount)
                    || byteCount + segmentBytes > MAXIMUM_MERGED_BYTES) {
                break;
            }
            byteCount += segmentBytes;
        }
        return segments.subList(firstIndex, segments.size());
    }

    /** Returns null if a segment cannot be read, as after a concurrent merge. */
    private @Nullable JobResult tryCopySegments(List<PersonalTableList.Segment> segments) throws InterruptedException {
        try {
            return output.partWriter()
                    .writeRows(
                            segments.stream()
                                    .mapToLong(PersonalTableList.Segment::getByteCount)
                                    .sum(),
                            () -> BatchSource.concatenate(Iterators.transform(segments.iterator(), this::openSegment)));
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.CANCELLED) {
                throw e;
            }
            LOG.debug("job {} merges nothing: {}", output.lease().key().getId(), e.getMessage());
            return null;
        }
    }

    private BatchSource openSegment(PersonalTableList.Segment segment) {
        JobRecord record = store.findRecord(segment.getJobId())
                .filter(TableDirectory::holdsTable)
                .orElseThrow(ConcurrentInsertException::new);
        return ResultBlocks.openRows(
                new ResultLocations(store, output.files(), record.getId()),
                output.files().readResult(record),
                0,
                record.getRowCount());
    }

    /** {@code copy} has the rows of {@code merged}. */
    private void commitSegment(List<PersonalTableList.Segment> merged, JobResult copy) {
        long mergedRowCount = merged.stream()
                .mapToLong(PersonalTableList.Segment::getRowCount)
                .sum();
        long mergedByteCount = merged.stream()
                .mapToLong(PersonalTableList.Segment::getByteCount)
                .sum();
        commitRows(
                output.prepareTable(
                        change, copy.toBuilder().mergeFrom(output.result()).build()),
                (record, entry) -> {
                    List<PersonalTableList.Segment> kept = entry.getSegmentsList().stream()
                            .filter(segment -> !merged.contains(segment))
                            .toList();
                    if (kept.size() + merged.size() != entry.getSegmentsCount()) {
                        throw new ConcurrentInsertException();
                    } else if (kept.size() >= MAXIMUM_SEGMENT_COUNT) {
                        throw createRewriteError("has the rows of " + MAXIMUM_SEGMENT_COUNT + " large inserts");
                    }
                    record.setMergedRowCount(mergedRowCount)
                            .setMergedByteCount(mergedByteCount)
                            .setRowCount(output.rowCount() + mergedRowCount)
                            .setByteCount(output.byteCount() + mergedByteCount);
                    entry.clearSegments()
                            .addAllSegments(kept)
                            .addSegments(PersonalTableList.Segment.newBuilder()
                                    .setJobId(record.getId())
                                    .setRowCount(record.getRowCount())
                                    .setByteCount(record.getByteCount()));
                });
    }
}

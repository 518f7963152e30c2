package org.skyshard.coordinator.job;

import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.DirectorySearch;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.planner.api.TableChange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps older metadata from deleting a job that newer metadata retains. The files of an expired job of an earlier {@link StoreGeneration}
 * stay for as long as any extension can last. An extension also stores a marker on the workers, which do not return to an older state with
 * the metadata, and a marker that the record does not know postpones the expiry itself. Thread-safe.
 */
record ExpiryGuard(JobStorage storage) {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryGuard.class);

    /** By this time, repeatedly, a CREATE TABLE is postponed whose unlisted result may be a table of newer metadata. */
    private static final Duration TABLE_EXTENSION = Duration.ofDays(7);

    private static final Duration SEARCH_RETRY_DELAY = Duration.ofMinutes(10);

    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(2);

    /** Sets the destruction time of {@code record}. An extension first writes a marker, but does not depend on that write's success. */
    void setDestructionTime(JobRecord.Builder record, long destructionMillis) {
        if (destructionMillis > record.getDestructionTime()) {
            long markerMillis = Math.max(destructionMillis, record.getRetentionMarkerTime() + 1);
            List<String> holderIds = tryWriteMarker(record.getId(), markerMillis);
            // The new marker time makes earlier markers obsolete, so it needs a confirmed replica.
            if (!holderIds.isEmpty()) {
                JobFiles.addFormerHolders(record, holderIds);
                record.setRetentionMarkerTime(markerMillis);
            }
        }
        record.setDestructionTime(destructionMillis).setDestructionGenerationHash(getGenerationHash());
    }

    /**
     * Returns the time until which newer metadata may retain the expired job of {@code record}, or 0. Its last write preceded the last
     * recovery, and extended the job by at most {@code retentionPeriod}. A time that a client has set since that recovery is final.
     */
    long fetchFileRetentionEndTime(JobRecord record, Duration retentionPeriod) {
        if (!mayBeOutdated(record) || record.getDestructionGenerationHash() == getGenerationHash()) {
            return 0;
        }
        return storage.store().getGeneration().fetchStartTime(storage.clock().getMillis()) + retentionPeriod.toMillis();
    }

    private boolean mayBeOutdated(JobRecord record) {
        return !TableDirectory.holdsTable(record)
                && record.getOriginalJobId().isEmpty()
                && !JobIds.hasGeneration(
                        record.getId(), storage.store().getGeneration().getRecentToken());
    }

    private long getGenerationHash() {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(storage.store().getGeneration().getRecentToken())
                .asLong();
    }

    /** Returns no holder IDs if the write fails or exceeds {@link #MARKER_TIMEOUT}. It then continues, and its replicas stay valid. */
    private List<String> tryWriteMarker(String jobId, long markerMillis) {
        int liveDomainCount = (int) storage.membership().getWorkers().stream()
                .map(NodeInfo::failureDomain)
                .distinct()
                .count();
        if (liveDomainCount == 0) {
            return List.of();
        }
        return CompletableFuture.supplyAsync(
                        () -> storage.files().writeRetentionMarker(jobId, markerMillis, liveDomainCount),
                        Thread::startVirtualThread)
                .orTimeout(MARKER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    LOG.info("job {} is extended without a confirmed retention marker: {}", jobId, failure.toString());
                    return List.of();
                })
                .join();
    }

    /** Returns the time before which the job of {@code record} must not expire, or 0. */
    long fetchEarliestExpiryTime(JobRecord record) {
        if (!mayBeOutdated(record)) {
            return 0;
        }
        DirectorySearch.Result result = new DirectorySearch(
                        storage.metadataStore(), storage.files().getReplicatedFiles(), storage.catalog())
                .searchDirectory(
                        JobFiles.getDirectory(record.getId()),
                        storage.membership().getWorkers());
        List<String> names = result.namesByWorker().stream()
                .flatMap(List::stream)
                .filter(name -> JobFiles.findJobId(name).isPresent())
                .toList();
        if (names.stream().anyMatch(name -> JobFiles.parseKind(name).startsWith(JobFiles.RESULT_DIRECTORY_PREFIX))
                && createsTable(record)) {
            return storage.clock().getMillis() + TABLE_EXTENSION.toMillis();
        }
        return names.stream()
                .filter(name -> JobFiles.parseKind(name).equals(JobFiles.RETENTION_DIRECTORY))
                .mapToLong(JobFiles::parseSequence)
                .filter(millis -> millis > record.getRetentionMarkerTime())
                .reduce(
                        // A table never expires, so no retention period replaces the search for its parts.
                        result.isComplete() || !createsTable(record)
                                ? 0
                                : storage.clock().getMillis() + SEARCH_RETRY_DELAY.toMillis(),
                        Math::max);
    }

    /** Without a readable request, any job that has not completed may be a CREATE TABLE. */
    private boolean createsTable(JobRecord record) {
        try {
            return TableChanges.findChange(storage.files().readRequest(record).getParametersOrDefault("QUERY", ""))
                    .filter(TableChange::storesRows)
                    .isPresent();
        } catch (SkyshardException _) {
            return record.getPhase() != JobRecord.Phase.COMPLETED;
        }
    }
}

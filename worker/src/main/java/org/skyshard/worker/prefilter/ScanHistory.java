package org.skyshard.worker.prefilter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.TaskRequest;

/**
 * What the tasks of one scan on this worker have learned about its prefilters. A transferred or repeated chunk arrives as a small task,
 * and is then read like the chunks of the first one, without new trials. Thread-safe.
 */
public final class ScanHistory {
    /** The histories of a worker's recent scans. Losing one costs only new trials. Thread-safe. */
    public static final class Registry {
        private static final int MAXIMUM_SCAN_COUNT = 10_000;

        /** A revised plan may give the ID to another stage. */
        private record ScanKey(String queryId, int stageId, int stageHash) {}

        private final Cache<ScanKey, ScanHistory> histories =
                Caffeine.newBuilder().maximumSize(MAXIMUM_SCAN_COUNT).build();

        public ScanHistory getHistory(TaskRequest request) {
            return histories
                    .asMap()
                    .computeIfAbsent(
                            new ScanKey(
                                    request.getQuery().getId(),
                                    request.getStageId(),
                                    request.getStage().hashCode()),
                            _ -> new ScanHistory());
        }
    }

    /** @param chainIndex -1 for the prefilter on the page directories */
    record PrefilterKey(int chainIndex, BitSet columns, boolean readsDictionaries) {
        static final PrefilterKey DIRECTORIES = new PrefilterKey(-1, new BitSet(), false);
    }

    private final Map<PrefilterKey, PrefilterAccount> accounts = new HashMap<>();
    private int runningTaskCount;
    private int chunkCount;
    private double remainingCost;
    private boolean planned;

    /** Returns true if no other task of the scan is running. */
    public synchronized boolean addTask(int taskChunkCount) {
        chunkCount += taskChunkCount;
        return ++runningTaskCount == 1;
    }

    /** Returns true if no other task of the scan is running. */
    public synchronized boolean removeTask() {
        return --runningTaskCount == 0;
    }

    /** Returns the chunks of all tasks so far. */
    public synchronized int getChunkCount() {
        return chunkCount;
    }

    /** Adds the cost of the rows that the prefilters have left in a chunk, relative to reading a whole chunk. */
    public synchronized void addRemainingCost(double cost) {
        remainingCost += cost;
    }

    public synchronized double getMeanRemainingCost() {
        return remainingCost / chunkCount;
    }

    /** Returns false if an earlier task has planned the prefilters, and none of them remains. */
    public synchronized boolean mayHavePrefilters() {
        return !planned || !accounts.values().stream().allMatch(PrefilterAccount::isAbandoned);
    }

    /** Returns null if an earlier task has abandoned the prefilter, or has planned the prefilters without it. */
    synchronized @Nullable PrefilterAccount openAccount(PrefilterKey key) {
        PrefilterAccount account =
                planned ? accounts.get(key) : accounts.computeIfAbsent(key, _ -> new PrefilterAccount());
        return account == null || account.isAbandoned() ? null : account;
    }

    synchronized void finishPlanning() {
        planned = true;
    }
}

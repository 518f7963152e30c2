package org.skyshard.exchange.task;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.PartialReader;
import org.skyshard.exchange.partial.RetryPolicy;

/** The {@link GroupReader}s of one task. The nth read of an input by each unit of a group shares one. Thread-safe. */
final class GroupedInputs {
    private record UnitInput(int stageId, int unit) {}

    private record GroupPass(int stageId, int group, int passIndex) {}

    private final RunningTask task;
    private final PartialFetcher fetcher;
    private final RoaringBitmap unfinishedUnits;
    private final Multiset<UnitInput> openedInputs = HashMultiset.create();
    private final Map<GroupPass, GroupReader> readers = new HashMap<>();
    private final ListMultimap<Integer, Runnable> closeActionsByUnit = ArrayListMultimap.create();

    GroupedInputs(RunningTask task, PartialFetcher fetcher) {
        this.task = task;
        this.fetcher = fetcher;
        unfinishedUnits = task.getUnits();
    }

    synchronized BatchSource openInput(int stageId, int unit, RetryPolicy policy) {
        int groupSize = task.getRequest().getInputsOrThrow(stageId).getGroupSize();
        int passIndex = openedInputs.add(new UnitInput(stageId, unit), 1);
        return readers.computeIfAbsent(
                        new GroupPass(stageId, unit / groupSize, passIndex),
                        pass -> createReader(pass, groupSize, policy))
                .openPartition(unit % groupSize);
    }

    private GroupReader createReader(GroupPass pass, int groupSize, RetryPolicy policy) {
        int firstUnit = pass.group() * groupSize;
        int[] indexes = IntStream.range(0, groupSize)
                .filter(index -> unfinishedUnits.contains(firstUnit + index))
                .toArray();
        List<PartialReader> shares =
                fetcher.openInputShares(task.getRequest(), pass.stageId(), pass.group(), policy, indexes.length);
        GroupReader reader = new GroupReader(
                groupSize,
                indexes,
                Lists.transform(shares, share -> share::readMessage),
                () -> shares.forEach(PartialReader::close),
                task);
        for (int index : indexes) {
            closeActionsByUnit.put(firstUnit + index, () -> reader.closePartition(index));
        }
        return reader;
    }

    /** Discards what the unit has not read. Idempotent. */
    void finishUnit(int unit) {
        List<Runnable> closeActions;
        synchronized (this) {
            unfinishedUnits.remove(unit);
            closeActions = closeActionsByUnit.removeAll(unit);
        }
        closeActions.forEach(Runnable::run);
    }
}

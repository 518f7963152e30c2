package org.skyshard.coordinator.job;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.coordinator.protocol.Checkpoint;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;

/**
 * The files that make up a job's latest checkpoint. A new file refers to the partials in earlier ones instead of repeating them,
 * so the bytes written grow with the job's progress and not with its square. Immutable.
 */
record CheckpointChain(List<Link> links) {
    static final CheckpointChain EMPTY = new CheckpointChain(List.of());

    /** Fewer bytes are written again, which bounds the number of files. */
    private static final int MINIMUM_SEGMENT_BYTES = 64 << 10;

    /** The partials of one file that are still accepted, by their index in that file. */
    record Link(
            FileReferenceMessage file, Map<Integer, Partial> partialsByIndex, Map<Integer, Integer> stageIdsByIndex) {}

    /**
     * Returns the links that are worth keeping for {@code snapshot}, and whose holders are all eligible. An unchanged partial must
     * be the same object. One that a new plan has in another stage is written again.
     */
    CheckpointChain retainLinks(ExecutionSnapshot snapshot, Predicate<String> isEligibleHolder) {
        IdentityHashMap<Partial, Integer> stageIds = new IdentityHashMap<>();
        forEachPartial(snapshot, stageIds::put);
        return new CheckpointChain(links.stream()
                .filter(link -> link.file().getHolderIdsList().stream().allMatch(isEligibleHolder))
                .map(link -> new Link(
                        link.file(),
                        Map.copyOf(Maps.filterEntries(
                                link.partialsByIndex(),
                                entry -> Objects.equals(
                                        stageIds.get(entry.getValue()),
                                        link.stageIdsByIndex().get(entry.getKey())))),
                        link.stageIdsByIndex()))
                .filter(link -> link.partialsByIndex().values().stream()
                                .mapToLong(Partial::getSerializedSize)
                                .sum()
                        >= MINIMUM_SEGMENT_BYTES)
                .toList());
    }

    /** Returns a checkpoint that refers to this chain's partials, all of which {@code snapshot} must have, and contains the others. */
    Checkpoint.Builder encodeSnapshot(ExecutionSnapshot snapshot) {
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder().setSnapshot(snapshot);
        Set<Partial> stored = Sets.newIdentityHashSet();
        for (Link link : links) {
            stored.addAll(link.partialsByIndex().values());
            RoaringBitmap indexes = RoaringBitmap.bitmapOfUnordered(
                    Ints.toArray(link.partialsByIndex().keySet()));
            indexes.runOptimize();
            checkpoint.addSegmentsBuilder().setFile(link.file()).setPartialIndexes(UnitSets.encode(indexes));
        }
        for (ExecutionSnapshot.StageSnapshot.Builder stage :
                checkpoint.getSnapshotBuilder().getStagesBuilderList()) {
            List<Partial> added = stage.getPartialsList().stream()
                    .filter(partial -> !stored.contains(partial))
                    .toList();
            stage.clearPartials().addAllPartials(added);
        }
        return checkpoint;
    }

    CheckpointChain appendFile(FileReferenceMessage file, Checkpoint contents) {
        Map<Integer, Partial> partialsByIndex = new HashMap<>();
        Map<Integer, Integer> stageIdsByIndex = new HashMap<>();
        forEachPartial(contents.getSnapshot(), (partial, stageId) -> {
            stageIdsByIndex.put(partialsByIndex.size(), stageId);
            partialsByIndex.put(partialsByIndex.size(), partial);
        });
        return new CheckpointChain(
                Stream.concat(links.stream(), Stream.of(new Link(file, partialsByIndex, stageIdsByIndex)))
                        .toList());
    }

    List<FileReferenceMessage> listFiles() {
        return links.stream().map(Link::file).toList();
    }

    /** Adds the partials that {@code segment} selects from {@code contents} to their stages. */
    static void decodeSegment(Checkpoint.Segment segment, Checkpoint contents, ExecutionSnapshot.Builder snapshot) {
        RoaringBitmap indexes = UnitSets.decode(segment.getPartialIndexes());
        int index = 0;
        for (int stageId = 0; stageId < contents.getSnapshot().getStagesCount(); stageId++) {
            for (Partial partial : contents.getSnapshot().getStages(stageId).getPartialsList()) {
                if (indexes.contains(index++)) {
                    snapshot.getStagesBuilder(stageId).addPartials(partial);
                }
            }
        }
    }

    private static void forEachPartial(ExecutionSnapshot snapshot, ObjIntConsumer<Partial> action) {
        for (int stageId = 0; stageId < snapshot.getStagesCount(); stageId++) {
            for (Partial partial : snapshot.getStages(stageId).getPartialsList()) {
                action.accept(partial, stageId);
            }
        }
    }
}

package org.skyshard.cluster.placement;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.skyshard.cluster.proto.CopyHint;
import org.skyshard.cluster.proto.CopyHints;

/** Ranks the pending copies of all releases by their remaining replicas, and selects their sources. Not thread-safe. */
public final class CopyPrioritizer {
    /** Bounds a request. A worker ranks its further copies by the registered workers that should hold them. */
    private static final int MAX_HINTS_PER_WORKER = 1024;

    private record PendingCopy(String manifestHash, int unit, int replicaCount, List<String> sourceIds) {}

    private final Map<String, List<PendingCopy>> copiesByReceiver = new HashMap<>();

    /** For each source, the fewest holders of any unit that is to be copied from it. */
    private final Map<String, Integer> minHolderCounts = new HashMap<>();

    public void addRelease(String manifestHash, ReplicaMoves moves, ReplicaIndex index) {
        Placement current = moves.current();
        BitSet units = new BitSet();
        moves.streamMovingUnits().forEach(units::set);
        IntStream.range(0, current.getUnitCount())
                .filter(unit -> index.countPlacedReplicas(unit, current) < current.getReplicaCount())
                .forEach(units::set);
        units.stream().filter(unit -> index.countHolders(unit) > 0).forEach(unit -> {
            List<String> sourceIds = index.listHolders(unit);
            // A unit's second copy ranks as if its first had finished.
            int replicaCount = sourceIds.size();
            for (String workerId : Iterables.concat(moves.listReceivers(unit), current.getReplicas(unit))) {
                if (!sourceIds.contains(workerId)) {
                    copiesByReceiver
                            .computeIfAbsent(workerId, _ -> new ArrayList<>())
                            .add(new PendingCopy(manifestHash, unit, replicaCount++, sourceIds));
                    sourceIds.forEach(id -> minHolderCounts.merge(id, sourceIds.size(), Math::min));
                }
            }
        });
    }

    /** Returns the most urgent copies of a worker. */
    public CopyHints createHints(String workerId) {
        CopyHints.Builder hints = CopyHints.newBuilder();
        copiesByReceiver.getOrDefault(workerId, List.of()).stream()
                .sorted(Comparator.comparingInt(PendingCopy::replicaCount))
                .limit(MAX_HINTS_PER_WORKER)
                .forEach(copy -> hints.addHints(CopyHint.newBuilder()
                        .setManifestHash(copy.manifestHash())
                        .setUnit(copy.unit())
                        .setReplicaCount(copy.replicaCount())
                        .addAllSourceIds(selectSources(copy.sourceIds()))));
        return hints.build();
    }

    /** Omits the holders that are needed for units with fewer replicas, unless all are. */
    private List<String> selectSources(List<String> holderIds) {
        List<String> selected = holderIds.stream()
                .filter(id -> minHolderCounts.getOrDefault(id, 0) >= holderIds.size())
                .toList();
        return selected.isEmpty() ? holderIds : selected;
    }
}

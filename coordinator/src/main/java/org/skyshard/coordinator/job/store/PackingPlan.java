package org.skyshard.coordinator.job.store;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Partial;

/** Decides which small partials of a result become one part, and which worker packs them. */
public final class PackingPlan {
    /** Fewer bytes cost the coordinator less than another hop costs the job. */
    private static final long MINIMUM_BYTES = 2 << 20;
    /** A part is then one row group. */
    private static final long TARGET_PART_BYTES = 5 << 19;

    private static final int INLINE_PACKER_COUNT = 16;
    /** Few workers pack, and each reads from the same neighbors in every job, so that they reuse their connections and compiled code. */
    private static final Comparator<NodeInfo> PACKER_ORDER = Comparator.comparingInt(NodeInfo::getRingPosition);

    private PackingPlan() {}

    /** Returns consecutive groups of similar size, or none if the coordinator should pack {@code partials} itself. */
    public static List<List<Partial>> groupPartials(List<Partial> partials) {
        LongSummaryStatistics sizes =
                partials.stream().mapToLong(Partials::getDecodedByteCount).summaryStatistics();
        if (sizes.getSum() < MINIMUM_BYTES || sizes.getMax() > TARGET_PART_BYTES) {
            return List.of();
        }
        long groupCount = Math.ceilDiv(sizes.getSum(), TARGET_PART_BYTES);
        Map<Long, List<Partial>> groups = new LinkedHashMap<>();
        long offset = 0;
        for (Partial partial : partials) {
            long byteCount = Partials.getDecodedByteCount(partial);
            groups.computeIfAbsent((offset + byteCount / 2) * groupCount / sizes.getSum(), _ -> new ArrayList<>())
                    .add(partial);
            offset += byteCount;
        }
        return List.copyOf(groups.values());
    }

    /** Prefers a holder of the group's partials. Returns nothing if {@code workers} is empty. */
    public static Optional<NodeInfo> choosePacker(List<Partial> group, List<NodeInfo> workers) {
        Set<String> holderIds = group.stream().map(Partial::getHolderId).collect(Collectors.toSet());
        return workers.stream()
                .filter(worker -> holderIds.contains(worker.id()))
                .min(PACKER_ORDER)
                .or(() -> {
                    List<NodeInfo> packers =
                            workers.stream().collect(Comparators.least(INLINE_PACKER_COUNT, PACKER_ORDER));
                    return packers.isEmpty()
                            ? Optional.empty()
                            : Optional.of(
                                    packers.get(ThreadLocalRandom.current().nextInt(packers.size())));
                });
    }
}

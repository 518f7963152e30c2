package org.skyshard.coordinator.schedule;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The links on which a query's reads have failed although the coordinator reaches both ends. One failure does not show which end is at
 * fault, so the query avoids a small set of workers that contains an end of every link: a greedy vertex cover.
 */
final class FailedLinks {
    private record Link(String readerId, String holderId) {}

    private final Set<Link> links = new LinkedHashSet<>();
    private final Set<String> avoidedIds = new HashSet<>();

    void addLink(String readerId, String holderId) {
        if (!links.add(new Link(readerId, holderId))) {
            return;
        }
        avoidedIds.clear();
        for (List<Link> uncovered = new ArrayList<>(links); !uncovered.isEmpty(); ) {
            // Holders come first, and therefore win a tie.
            Multiset<String> endIds = LinkedHashMultiset.create();
            uncovered.forEach(link -> endIds.add(link.holderId()));
            uncovered.forEach(link -> endIds.add(link.readerId()));
            String nodeId = Collections.max(endIds.elementSet(), Comparator.comparingInt(endIds::count));
            avoidedIds.add(nodeId);
            uncovered.removeIf(
                    link -> link.readerId().equals(nodeId) || link.holderId().equals(nodeId));
        }
    }

    /** Returns true if the node is the last choice for all units of the query. */
    boolean isAvoided(String nodeId) {
        return avoidedIds.contains(nodeId);
    }
}

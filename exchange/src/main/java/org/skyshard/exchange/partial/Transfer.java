package org.skyshard.exchange.partial;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.exchange.protocol.Partial;

/**
 * Partials that a consumer requests in one call, from the holder of {@code contact}. That node relays the ones that it
 * does not hold.
 */
record Transfer(List<Partial> partials, Partial contact) {
    private static final long MAXIMUM_BATCH_BYTES = 1 << 20;
    private static final int MAXIMUM_BATCH_PARTIAL_COUNT = 32;

    /** A larger payload from each holder outweighs the cost of a connection, and should cross the network once. */
    private static final long MAXIMUM_RELAYED_BYTES_PER_HOLDER = 1 << 20;

    private static final int CONSUMERS_PER_RELAY = 16;
    private static final int MINIMUM_RELAY_COUNT = 4;

    /** Returns transfers that keep the order of {@code partials}. Adjacent small partials of one holder share a call. */
    static List<Transfer> planDirect(List<Partial> partials) {
        List<Transfer> transfers = new ArrayList<>();
        for (int start = 0, end; start < partials.size(); start = end) {
            Partial contact = partials.get(start);
            long byteCount = contact.getByteCount();
            int limit = contact.getHolderId().isEmpty()
                    ? 0
                    : Math.min(partials.size(), start + MAXIMUM_BATCH_PARTIAL_COUNT);
            for (end = start + 1; end < limit; end++) {
                Partial partial = partials.get(end);
                byteCount += partial.getByteCount();
                if (byteCount > MAXIMUM_BATCH_BYTES
                        || !partial.getHolderId().equals(contact.getHolderId())
                        || partial.getHolderIncarnation() != contact.getHolderIncarnation()) {
                    break;
                }
            }
            transfers.add(new Transfer(partials.subList(start, end), contact));
        }
        return transfers;
    }

    static List<Transfer> planSeparate(List<Partial> partials) {
        return partials.stream()
                .map(partial -> new Transfer(List.of(partial), partial))
                .toList();
    }

    /**
     * Returns transfers that keep the order of {@code partials}. With more than {@code directHolderLimit} holders, those
     * that are adjacent in the list form groups of about the square root of their number, and one member of each group
     * relays for this consumer. Each node's connections then grow with that square root.
     */
    static List<Transfer> planRelayed(
            List<Partial> partials, int directHolderLimit, String consumerId, int consumerCount) {
        List<Partial> files = partials.stream()
                .filter(partial -> !partial.getHolderId().isEmpty())
                .toList();
        int holderCount =
                (int) files.stream().map(Partial::getHolderId).distinct().count();
        // One connection serves all partitions of a consumer.
        long consumerBytes = files.stream()
                .mapToLong(file -> file.getByteCount() / Math.max(1, Math.min(file.getPartitionCount(), consumerCount)))
                .sum();
        if (holderCount <= directHolderLimit || consumerBytes > holderCount * MAXIMUM_RELAYED_BYTES_PER_HOLDER) {
            return planSeparate(partials);
        }
        int groupSize = IntMath.sqrt(holderCount, RoundingMode.CEILING);
        int relayCount = Math.max(MINIMUM_RELAY_COUNT, Math.ceilDiv(consumerCount, CONSUMERS_PER_RELAY));
        int relayIndex = Math.floorMod(
                Hashing.murmur3_32_fixed().hashUnencodedChars(consumerId).asInt(), relayCount);
        List<Transfer> transfers = new ArrayList<>();
        for (int start = 0, end; start < partials.size(); start = end) {
            Map<String, Partial> partialsByHolder = new LinkedHashMap<>();
            end = start;
            do {
                partialsByHolder.putIfAbsent(partials.get(end).getHolderId(), partials.get(end));
                end++;
            } while (end < partials.size() && canJoin(partials.get(end), partialsByHolder, groupSize));
            List<Partial> contacts = List.copyOf(partialsByHolder.values());
            transfers.add(new Transfer(
                    partials.subList(start, end), contacts.get(relayIndex * contacts.size() / relayCount)));
        }
        return transfers;
    }

    boolean isRelayed() {
        return partials.stream().anyMatch(partial -> !partial.getHolderId().equals(contact.getHolderId()));
    }

    /** An inline partial needs no call, so it shares a transfer with no other. */
    private static boolean canJoin(Partial partial, Map<String, Partial> partialsByHolder, int groupSize) {
        String holderId = partial.getHolderId();
        return !holderId.isEmpty()
                && !partialsByHolder.containsKey("")
                && (partialsByHolder.size() < groupSize || partialsByHolder.containsKey(holderId));
    }

    /** Returns the expected size of one partition. */
    long estimateBytes() {

        return partials.stream()
                .mapToLong(partial -> partial.getByteCount() / Math.max(1, partial.getPartitionCount()))
                .sum();
    }
}

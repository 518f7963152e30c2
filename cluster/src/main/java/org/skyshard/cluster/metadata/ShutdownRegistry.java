package org.skyshard.cluster.metadata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.skyshard.cluster.proto.ShutdownClaim;
import org.skyshard.cluster.proto.ShutdownRecord;

/**
 * The final positions of other members, in the memory of one witness. Thread-safe.
 *
 * <p>Invariant: a record that a process may use covers every write that earlier processes of its member have acknowledged. Of
 * {@code n} members, {@code n / 2} witnesses hold the record, and the process needs all of them. Every process claims the record
 * from at least one of them before it starts ZooKeeper, and a witness grants only the first claim.
 */
final class ShutdownRegistry {
    private final Map<Integer, Long> incarnationsByIndex = new HashMap<>();
    private final Map<Integer, ShutdownRecord> recordsByIndex = new HashMap<>();

    /** Ignores {@code record} unless its process made the last claim, so that a delayed request cannot follow a successor's claim. */
    synchronized void addRecord(ShutdownRecord record) {
        if (Long.valueOf(record.getIncarnation()).equals(incarnationsByIndex.get(record.getMemberIndex()))) {
            recordsByIndex.put(record.getMemberIndex(), record);
        }
    }

    /** Returns the records after the claim. */
    synchronized List<ShutdownRecord> claimRecord(ShutdownClaim claim) {
        incarnationsByIndex.put(claim.getMemberIndex(), claim.getIncarnation());
        recordsByIndex.computeIfPresent(
                claim.getMemberIndex(),
                (_, record) -> record.getSuccessorIncarnation() == 0
                        ? record.toBuilder()
                                .setSuccessorIncarnation(claim.getIncarnation())
                                .build()
                        : record);
        return listRecords();
    }

    synchronized List<ShutdownRecord> listRecords() {
        return List.copyOf(recordsByIndex.values());
    }

    /** Returns the record that all its witnesses have granted to {@code claim}, or would grant. */
    static Optional<ShutdownRecord> findUsableRecord(
            ShutdownClaim claim, List<List<ShutdownRecord>> recordsByWitness, int memberCount) {
        return recordsByWitness.stream()
                .flatMap(List::stream)
                .filter(record -> record.getMemberIndex() == claim.getMemberIndex()
                        && (record.getSuccessorIncarnation() == 0
                                || record.getSuccessorIncarnation() == claim.getIncarnation()))
                .collect(Collectors.groupingBy(ShutdownRecord::getIncarnation))
                .values()
                .stream()
                .filter(copies -> copies.size() >= memberCount / 2)
                .map(List::getFirst)
                .findAny();
    }

    /** Returns whether {@code answers}, from other members, include a witness of the member's last record, if it has one. */
    static boolean isClaimComplete(ShutdownClaim claim, List<List<ShutdownRecord>> answers, int memberCount) {
        return answers.size() >= Math.min(memberCount - 1, memberCount / 2 + 1)
                || findUsableRecord(claim, answers, memberCount).isPresent();
    }
}

package org.skyshard.coordinator.assignment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.protocol.PassOwners;

/**
 * The replica that scans each chunk, for the chunks that have moved. A <em>pass key</em> names the scans that share reads, and each
 * has its own owners, since the disk limits some and the processors others. Coordinators merge their tables, and the later move wins.
 * A missed move costs only a second read. Times are those of the caller's monotonic clock. Thread-safe.
 */
public final class ChunkOwners {
    /** Beyond this, the pass whose last move is oldest is forgotten. */
    private static final int MAXIMUM_PASS_COUNT = 128;

    private record Owner(String workerId, long moveNanos, long changeNumber) {}

    private static final class Pass {
        final Map<Integer, Owner> ownersByChunk = new ConcurrentHashMap<>();
        long changeNumber;
    }

    /** @param changeCount the argument for the next call of {@link #listChanges} */
    record Changes(List<PassOwners> passes, long changeCount) {}

    private final Map<String, Pass> passesByKey = new ConcurrentHashMap<>();
    private long changeCount;

    /** Returns null if the chunk has never moved. */
    public @Nullable String findOwner(String passKey, int chunk) {
        Pass pass = passesByKey.get(passKey);
        Owner owner = pass == null ? null : pass.ownersByChunk.get(chunk);
        return owner == null ? null : owner.workerId;
    }

    public synchronized void recordMove(String passKey, RoaringBitmap chunks, String workerId, long nanos) {
        chunks.forEach((int chunk) -> mergeOwner(passKey, chunk, workerId, nanos));
    }

    /** @param requestNanos a time before the peer measured the ages, so that a relayed move never appears later than it was */
    synchronized void mergeChanges(List<PassOwners> passes, long requestNanos) {
        for (PassOwners pass : passes) {
            for (PassOwners.Owner owner : pass.getOwnersList()) {
                mergeOwner(
                        pass.getPassKey(), owner.getChunk(), owner.getWorkerId(), requestNanos - owner.getAgeNanos());
            }
        }
    }

    synchronized Changes listChanges(long knownChangeCount, long nanos) {
        List<PassOwners> passes = new ArrayList<>();
        passesByKey.forEach((passKey, pass) -> {
            if (pass.changeNumber > knownChangeCount) {
                PassOwners.Builder message = PassOwners.newBuilder().setPassKey(passKey);
                pass.ownersByChunk.forEach((chunk, owner) -> {
                    if (owner.changeNumber > knownChangeCount) {
                        message.addOwnersBuilder()
                                .setChunk(chunk)
                                .setWorkerId(owner.workerId)
                                .setAgeNanos(nanos - owner.moveNanos);
                    }
                });
                passes.add(message.build());
            }
        });
        return new Changes(passes, changeCount);
    }

    private void mergeOwner(String passKey, int chunk, String workerId, long moveNanos) {
        if (!passesByKey.containsKey(passKey) && passesByKey.size() >= MAXIMUM_PASS_COUNT) {
            passesByKey.values().stream()
                    .min(Comparator.comparingLong(pass -> pass.changeNumber))
                    .ifPresent(passesByKey.values()::remove);
        }
        Pass pass = passesByKey.computeIfAbsent(passKey, _ -> new Pass());
        Owner known = pass.ownersByChunk.get(chunk);
        if (known == null || moveNanos - known.moveNanos > 0) {
            pass.changeNumber = ++changeCount;
            pass.ownersByChunk.put(chunk, new Owner(workerId.intern(), moveNanos, changeCount));
        }
    }
}

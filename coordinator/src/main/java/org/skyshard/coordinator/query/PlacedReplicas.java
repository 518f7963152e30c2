package org.skyshard.coordinator.query;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.coordinator.schedule.ChunkReplicas;

/** The replicas in the newest placement of a release or catalog. */
record PlacedReplicas(Supplier<PinnedRelease> release) implements ChunkReplicas {
    private static final LoadingCache<Placement, Map<String, RoaringBitmap>> UNITS_BY_WORKER =
            Caffeine.newBuilder().weakKeys().build(PlacedReplicas::invertPlacement);

    @Override
    public List<String> getWorkers(int chunk) {
        return release.get().getPlacement().getReplicas(chunk);
    }

    @Override
    public RoaringBitmap getChunks(String workerId) {
        return UNITS_BY_WORKER.get(release.get().getPlacement()).getOrDefault(workerId, new RoaringBitmap());
    }

    private static Map<String, RoaringBitmap> invertPlacement(Placement placement) {
        Map<String, RoaringBitmap> unitsByWorker = new HashMap<>();
        for (int unit = 0; unit < placement.getUnitCount(); unit++) {
            for (String workerId : placement.getReplicas(unit)) {
                unitsByWorker
                        .computeIfAbsent(workerId, _ -> new RoaringBitmap())
                        .add(unit);
            }
        }
        return unitsByWorker;
    }
}

package org.skyshard.coordinator.release;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;

/**
 * Names each unit by a hash of all that determines its output. A stored unit is then reusable by any attempt, and by a
 * later load of the release in which other files have changed.
 */
final class UnitFingerprints {
    /** Increase it whenever a unit's output changes for equal input. */
    private static final int UNIT_VERSION = 5;

    private UnitFingerprints() {}

    static long[] computeFingerprints(PhaseContext context, List<UnitRequest> units) {
        PhaseContext.Builder inputs =
                context.toBuilder().clearId().clearProducers().clearVerifyChecksums();
        if (context.getKey().getPhase().compareTo(Phase.WRITE_REPLICATED) < 0) {
            inputs.clearDirectory();
        }
        long contextHash =
                createHasher().putBytes(inputs.build().toByteArray()).hash().asLong();
        long[] fingerprints = new long[units.size()];
        Arrays.setAll(
                fingerprints,
                unit -> createHasher()
                        .putLong(contextHash)
                        .putBytes(units.get(unit).toBuilder()
                                .setUnit(unit)
                                .clearReplicas()
                                .build()
                                .toByteArray())
                        .hash()
                        .asLong());
        return fingerprints;
    }

    private static Hasher createHasher() {
        return Hashing.sha256().newHasher().putInt(UNIT_VERSION);
    }
}

package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.HashCommon;
import org.skyshard.ingest.proto.UnitResult;

/** Samples positions in proportion to bytes. The sample depends on the keys alone, not on their order. */
final class PositionSampler {
    private final double sampleBytes;
    private final UnitResult.Builder result = UnitResult.newBuilder();

    PositionSampler(LoadPhase phase) {
        sampleBytes = phase.getContext().getSampleBytes();
    }

    void add(long key, long index, long bytes) {
        double dither = (HashCommon.murmurHash3(~key) >>> 11) * 0x1p-53;
        for (long count = (long) (bytes / sampleBytes + dither); count > 0; count--) {
            result.addPositionSamples(index);
        }
    }

    UnitResult createResult() {
        return result.build();
    }
}

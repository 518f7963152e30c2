package org.skyshard.ingest.partition;

import java.util.Arrays;

/** An estimate of how a release's bytes are spread over the sky. */
public interface ByteDistribution {
    /** Returns the bytes at order-29 HEALPix indexes {@code [startIndex, endIndex)}. */
    double estimateBytes(long startIndex, long endIndex);

    /** Returns the distribution of position samples that each represent {@code sampleBytes}; sorts the array. */
    static ByteDistribution fromSamples(long[] samples, double sampleBytes) {
        Arrays.sort(samples);
        return (startIndex, endIndex) -> sampleBytes
                * (SortedLongs.countBefore(samples, endIndex) - SortedLongs.countBefore(samples, startIndex));
    }
}

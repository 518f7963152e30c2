package org.skyshard.ingest.manifest;

/** A HEALPix cell of a HATS catalog. Its text is its path in the dataset, without the suffix. */
public record HatsPartition(int order, long pixel) {
    private static final int PIXELS_PER_DIRECTORY = 10_000;

    @Override
    public String toString() {
        return "Norder=" + order + "/Dir=" + pixel / PIXELS_PER_DIRECTORY * PIXELS_PER_DIRECTORY + "/Npix=" + pixel;
    }
}

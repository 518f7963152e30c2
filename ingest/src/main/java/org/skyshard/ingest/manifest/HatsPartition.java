package org.skyshard.ingest.manifest;

/** A HEALPix cell of a HATS catalog. Its text is its path in the dataset, without the suffix. */
public record HatsPartition(int order, long pixel) {
    private static final int PIXELS_PER_DIRECTORY = 10_000;

    public long getDirectory() {
        return pixel / PIXELS_PER_DIRECTORY * PIXELS_PER_DIRECTORY;
    }

    @Override
    public String toString() {
        return "Norder=" + order + "/Dir=" + getDirectory() + "/Npix=" + pixel;
    }
}

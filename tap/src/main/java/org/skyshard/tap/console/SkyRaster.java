package org.skyshard.tap.console;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.sky.Healpix;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.protocol.ExampleGenerator;

/**
 * The chunk at each pixel of a Mollweide projection, with ra = 180 in the center and east to the left.
 *
 * @param runs pairs of a chunk ID (-1 outside the sky) and a pixel count, row by row from the top
 * @param densities rows per square degree, by chunk ID
 */
record SkyRaster(int width, int height, int[] runs, float[] densities) {
    private static final int WIDTH = 960;
    private static final int HEIGHT = WIDTH / 2;

    static SkyRaster projectChunks(List<TapBackend.Chunk> chunks) {
        long[] firstIndexes = chunks.stream()
                .mapToLong(chunk -> Healpix.getFirstIndex(chunk.order(), chunk.cell()))
                .toArray();
        ImmutableIntArray.Builder runs = ImmutableIntArray.builder();
        int runChunk = -1;
        int runLength = 0;
        for (int row = 0; row < HEIGHT; row++) {
            double theta = Math.asin(1 - 2 * (row + 0.5) / HEIGHT);
            double dec = Math.toDegrees(Math.asin((2 * theta + Math.sin(2 * theta)) / Math.PI));
            double degreesPerPixel = 360 / (WIDTH * Math.cos(theta));
            for (int column = 0; column < WIDTH; column++) {
                double ra = 180 - (column + 0.5 - WIDTH / 2.0) * degreesPerPixel;
                int chunkId = ra < 0 || ra >= 360 ? -1 : findChunk(firstIndexes, ra, dec);
                if (chunkId != runChunk) {
                    runs.add(runChunk).add(runLength);
                    runChunk = chunkId;
                    runLength = 0;
                }
                runLength++;
            }
        }
        float[] densities = new float[chunks.size()];
        for (int chunkId = 0; chunkId < densities.length; chunkId++) {
            densities[chunkId] = (float) ExampleGenerator.getDensity(chunks.get(chunkId));
        }
        return new SkyRaster(
                WIDTH, HEIGHT, runs.add(runChunk).add(runLength).build().toArray(), densities);
    }

    /** The chunks of a release cover the sphere. */
    private static int findChunk(long[] firstIndexes, double ra, double dec) {
        int position = Arrays.binarySearch(firstIndexes, Healpix.getIndex(Healpix.MAX_ORDER, ra, dec));
        return position >= 0 ? position : -position - 2;
    }
}

package org.skyshard.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;

class ChunkMapTest {
    @ParameterizedTest
    @ValueSource(doubles = {1.0 / 3600, 1.0 / 60, 0.7, 10})
    void overlapChunksIncludeTheChunkOfEveryPointWithinTheMargin(double margin) {
        SplittableRandom random = new SplittableRandom(5);
        long[] samples = LongStream.generate(() -> random.nextLong(ChunkMap.INDEX_COUNT) >>> random.nextInt(3))
                .limit(20_000)
                .toArray();
        ChunkMap chunks = ChunkPlanner.createAdaptiveMap(ByteDistribution.fromSamples(samples, 1), 20, margin);
        int crossingCount = 0;
        for (int trial = 0; trial < 3000; trial++) {
            // Points near a chunk's corners and edges, poles included.
            int chunk = random.nextInt(chunks.getChunkCount());
            long offset = random.nextLong(chunks.getEnd(chunk) - chunks.getStart(chunk))
                    & (random.nextBoolean() ? 0 : 0x5555555555555555L << random.nextInt(2));
            SkyPosition edge = Healpix.getCenter(
                    29, random.nextBoolean() ? chunks.getStart(chunk) + offset : chunks.getEnd(chunk) - 1 - offset);
            SkyPosition point = movePosition(edge, 1.2 * margin * random.nextDouble(), random.nextDouble(360));
            long index = Healpix.getIndex(29, point.ra(), point.dec());
            List<Integer> visited = new ArrayList<>(List.of(chunks.findChunk(index)));
            chunks.visitOverlapChunks(point.ra(), point.dec(), index, margin, visited::add);
            assertThat(visited).doesNotHaveDuplicates();
            Set<Integer> expected = new HashSet<>();
            for (int bearing = 0; bearing < 360; bearing += 5) {
                SkyPosition neighbor = movePosition(point, 0.9999 * margin, bearing);
                expected.add(chunks.findChunk(Healpix.getIndex(29, neighbor.ra(), neighbor.dec())));
            }
            assertThat(visited).containsAll(expected);
            crossingCount += expected.size() - 1;
        }
        assertThat(crossingCount).isGreaterThan(2000);
    }

    @Test
    void splitsCellsUntilTheyFitButNotBelowTheMargin() {
        long[] samples = new long[1000];
        Arrays.setAll(samples, sample -> sample < 500 ? 12345 : ChunkMap.INDEX_COUNT / 1000 * sample);
        ByteDistribution distribution = ByteDistribution.fromSamples(samples, 10);
        ChunkMap chunks = ChunkPlanner.createAdaptiveMap(distribution, 100, 1.0 / 60);
        assertThat(chunks.getOrder(0)).isEqualTo(11);
        for (int chunk = 1; chunk < chunks.getChunkCount(); chunk++) {
            assertThat(distribution.estimateBytes(chunks.getStart(chunk), chunks.getEnd(chunk)))
                    .isLessThanOrEqualTo(100);
            assertThat(Healpix.getFirstIndex(chunks.getOrder(chunk), chunks.getCell(chunk)))
                    .isEqualTo(chunks.getEnd(chunk - 1));
        }
    }

    private static SkyPosition movePosition(SkyPosition start, double distance, double bearing) {
        double north = DegreeMath.sin(distance) * DegreeMath.cos(bearing);
        double x = DegreeMath.cos(distance) * DegreeMath.cos(start.dec()) - north * DegreeMath.sin(start.dec());
        double y = DegreeMath.sin(distance) * DegreeMath.sin(bearing);
        double z = DegreeMath.cos(distance) * DegreeMath.sin(start.dec()) + north * DegreeMath.cos(start.dec());
        return new SkyPosition(
                DegreeMath.normalizeLongitude(start.ra() + Math.toDegrees(Math.atan2(y, x))),
                Math.toDegrees(Math.atan2(z, Math.hypot(x, y))));
    }
}

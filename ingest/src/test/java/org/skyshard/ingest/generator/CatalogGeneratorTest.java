package org.skyshard.ingest.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.DenseRegion;
import org.skyshard.ingest.proto.GeneratorOptions;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.RowLocation;

class CatalogGeneratorTest {
    private static final double MARGIN = 0.5;
    private static final GeneratorOptions OPTIONS = GeneratorOptions.newBuilder()
            .setObjectCount(6000)
            .setSeed(7)
            .setMeanDetectionCount(5)
            .setVisitCount(300)
            .setOrphanFraction(0.05)
            .build();
    private static final CatalogGenerator GENERATOR = new CatalogGenerator(OPTIONS);

    /** Has one field for each HEALPix base cell, and 7 visits without detections. */
    private static final GeneratorOptions DEEP_OPTIONS = OPTIONS.toBuilder()
            .setDeep(true)
            .setObjectCount(1000)
            .setMeanDetectionCount(50)
            .setVisitCount((80 + 12) * 50 + 7)
            .build();

    private record Chunk(
            List<List<Object>> objects, List<List<Object>> overlap, int[] offsets, List<List<Object>> detections) {}

    @Test
    void generatesTheSameRowsForEveryChunkMap() {
        List<Chunk> coarse = generateChunks(GENERATOR, ChunkPlanner.createGrid(0));
        List<Chunk> fine = generateChunks(
                new CatalogGenerator(OPTIONS), ChunkPlanner.createAdaptiveMap(GENERATOR::estimateBytes, 3000, 0));
        assertThat(fine.size()).isGreaterThan(1000);
        assertThat(collectRows(fine, Chunk::objects)).hasSize(6000).isEqualTo(collectRows(coarse, Chunk::objects));
        assertThat(Set.copyOf(collectRows(fine, Chunk::detections)))
                .isEqualTo(Set.copyOf(collectRows(coarse, Chunk::detections)));
    }

    @Test
    void wideRowsExtendTheNarrowRowsForEveryChunkMap() {
        GeneratorOptions options = OPTIONS.toBuilder().setObjectCount(300).build();
        CatalogGenerator generator =
                new CatalogGenerator(options.toBuilder().setWide(true).build());
        List<Chunk> narrow = generateChunks(new CatalogGenerator(options), ChunkPlanner.createGrid(0));
        List<Chunk> wide = generateChunks(generator, ChunkPlanner.createGrid(0));
        assertThat(generator.getTables().stream().map(table -> table.columns().size()))
                .containsExactly(1000, 58, 10);
        assertThat(collectRows(wide, Chunk::objects).stream().map(row -> row.subList(0, 45)))
                .containsExactlyElementsOf(collectRows(narrow, Chunk::objects));
        assertThat(collectRows(wide, Chunk::detections).stream().map(row -> row.subList(0, 17)))
                .containsExactlyElementsOf(collectRows(narrow, Chunk::detections));
        assertThat(collectRows(wide, Chunk::objects))
                .allMatch(row -> row.size() == 1000 && new HashSet<>(row).size() > 400)
                .isEqualTo(collectRows(generateChunks(generator, ChunkPlanner.createGrid(1)), Chunk::objects));
    }

    @Test
    void ordersObjectsByPositionAndDetectionsByParent() {
        ChunkMap chunks = ChunkPlanner.createGrid(1);
        List<Chunk> generated = generateChunks(GENERATOR, chunks);
        for (int id = 0; id < generated.size(); id++) {
            Chunk chunk = generated.get(id);
            long[] indexes = chunk.objects.stream()
                    .mapToLong(row -> Healpix.getIndex(29, (double) row.get(1), (double) row.get(2)))
                    .toArray();
            assertThat(indexes).isSorted();
            assertThat(Arrays.stream(indexes).mapToInt(chunks::findChunk)).containsOnly(id);
            for (int parent = 0; parent < indexes.length; parent++) {
                List<Object> object = chunk.objects.get(parent);
                assertThat(chunk.detections.subList(chunk.offsets[parent], chunk.offsets[parent + 1]))
                        .hasSize((int) object.get(43))
                        .allMatch(row -> row.get(1).equals(object.get(0))
                                && Sphere.getDistance(
                                                (double) row.get(5),
                                                (double) row.get(6),
                                                (double) object.get(1),
                                                (double) object.get(2))
                                        < 3.0 / 3600);
            }
            assertThat(chunk.detections.stream()
                            .skip(chunk.offsets[indexes.length])
                            .map(row -> (Long) row.get(1))
                            .toList())
                    .isSortedAccordingTo(Comparator.nullsLast(Comparator.naturalOrder()));
        }
        assertThat(collectRows(generated, Chunk::detections).stream()
                        .map(List::getFirst)
                        .toList())
                .doesNotHaveDuplicates();
    }

    @Test
    void deepRowsShareVisitsAndAreEqualForEveryChunkMap() {
        CatalogGenerator generator = new CatalogGenerator(DEEP_OPTIONS);
        List<Chunk> chunks = generateChunks(generator, ChunkPlanner.createGrid(0));
        List<Chunk> fine = generateChunks(
                new CatalogGenerator(DEEP_OPTIONS),
                ChunkPlanner.createAdaptiveMap(generator::estimateBytes, 20_000, 0));
        List<List<Object>> objects = collectRows(chunks, Chunk::objects);
        List<List<Object>> detections = collectRows(chunks, Chunk::detections);
        assertThat(collectRows(fine, Chunk::objects)).isEqualTo(objects);
        assertThat(new HashSet<>(collectRows(fine, Chunk::detections))).isEqualTo(new HashSet<>(detections));
        assertThat(detections.stream().map(List::getFirst).distinct().count()).isEqualTo(detections.size());
        assertThat(objects.stream().filter(row -> (int) row.get(43) == 16 * 50)).hasSize(10);
        assertThat(objects.stream().mapToInt(row -> (int) row.get(43)).average().orElseThrow())
                .isCloseTo(50, within(1.0));
        List<List<Object>> visits = readRows(generator.generateVisits());
        assertThat(visits.stream().map(row -> (double) row.get(2))).isSorted();
        assertThat(detections)
                .allMatch(row -> row.subList(2, 5)
                        .equals(visits.get((int) row.get(2) - 1).subList(0, 3)));
        for (Chunk chunk : chunks) {
            Set<Object> visitIds = new HashSet<>();
            for (int parent = 0; parent < chunk.objects.size(); parent++) {
                List<List<Object>> curve = chunk.detections.subList(chunk.offsets[parent], chunk.offsets[parent + 1]);
                assertThat(curve)
                        .isSortedAccordingTo(Comparator.comparing((List<Object> row) -> (String) row.get(3))
                                .thenComparingDouble(row -> (double) row.get(4)));
                if (curve.size() <= 50) {
                    curve.forEach(row -> visitIds.add(row.get(2)));
                } else {
                    double[] dates = curve.stream()
                            .mapToDouble(row -> (double) row.get(4))
                            .sorted()
                            .toArray();
                    assertThat(IntStream.range(1, dates.length).filter(index -> dates[index] - dates[index - 1] > 100))
                            .as("gaps between seasons")
                            .hasSize(9);
                }
            }
            assertThat(visitIds).hasSize(50);
        }
    }

    @Test
    void variableStarsRepeatWithTheirTruePeriods() {
        List<Chunk> chunks = generateChunks(new CatalogGenerator(DEEP_OPTIONS), ChunkPlanner.createGrid(0));
        ObjectModel model = new ObjectModel(DEEP_OPTIONS);
        long ordinal = 0;
        int variableCount = 0;
        for (Chunk chunk : chunks) {
            for (int parent = 0; parent < chunk.objects.size(); parent++, ordinal++) {
                if (chunk.objects.get(parent).getLast() instanceof Double period) {
                    variableCount++;
                    ObjectModel.Variability variability = model.findVariability(ordinal);
                    for (List<Object> row :
                            chunk.detections.subList(chunk.offsets[parent], chunk.offsets[parent + 1])) {
                        double angle = 2 * Math.PI * ((double) row.get(4) / period + variability.phase());
                        if (row.get(7) instanceof Float flux) {
                            assertThat((double) flux)
                                    .isCloseTo(
                                            model.getFlux(ordinal) * (1 + variability.amplitude() * Math.sin(angle)),
                                            within(5.0 * (float) row.get(8)));
                        }
                    }
                }
            }
        }
        assertThat(variableCount).isBetween(10, 35);
    }

    @Test
    void overlapHoldsEveryNeighborFromAnotherChunk() {
        List<Chunk> chunks = generateChunks(GENERATOR, ChunkPlanner.createGrid(2));
        List<List<Object>> objects = collectRows(chunks, Chunk::objects);
        int crossingCount = 0;
        for (Chunk chunk : chunks) {
            Set<List<Object>> own = new HashSet<>(chunk.objects);
            assertThat(chunk.overlap).doesNotHaveDuplicates().noneMatch(own::contains);
            for (List<Object> other : objects) {
                if (chunk.objects.stream().anyMatch(row -> getDistance(row, other) <= MARGIN) && !own.contains(other)) {
                    assertThat(chunk.overlap).contains(other);
                    crossingCount++;
                }
            }
        }
        assertThat(crossingCount).isGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 5000})
    void indexLocatesEveryIdAndTotalsMatchTheRows(int shardCount) {
        ChunkMap map = ChunkPlanner.createGrid(1);
        List<Chunk> chunks = generateChunks(GENERATOR, map);
        TreeMap<Long, RowLocation> expected = new TreeMap<>();
        for (int id = 0; id < chunks.size(); id++) {
            for (List<Object> detection : chunks.get(id).detections) {
                if (detection.get(1) instanceof Long parentId) {
                    expected.put(
                            IdKeys.getKey(parentId), new RowLocation(IdKeys.getKey(parentId), id, RowLocation.ORPHANS));
                }
            }
            for (int row = 0; row < chunks.get(id).objects.size(); row++) {
                long key = IdKeys.getKey((long) chunks.get(id).objects.get(row).getFirst());
                expected.put(key, new RowLocation(key, id, row));
            }
        }
        List<Map.Entry<Long, RowLocation>> actual = new ArrayList<>();
        Map<String, BigInteger> totals = new HashMap<>();
        IntStream.range(0, shardCount)
                .forEach(shard -> GENERATOR
                        .generateIndexShard(map, shard, shardCount, (key, chunk, row) -> {
                            assertThat(IdKeys.getShard(key, shardCount)).isEqualTo(shard);
                            actual.add(Map.entry(key, new RowLocation(key, chunk, row)));
                        })
                        .forEach((sql, total) -> totals.merge(sql, total, BigInteger::add)));
        assertThat(actual).hasSizeGreaterThan(6200).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(totals.get("SELECT COUNT(*) FROM detection"))
                .isEqualTo(collectRows(chunks, Chunk::detections).size());
        assertThat(totals.get("SELECT SUM(object_id) FROM object"))
                .isEqualTo(collectRows(chunks, Chunk::objects).stream()
                        .map(row -> BigInteger.valueOf((long) row.getFirst()))
                        .reduce(BigInteger.ZERO, BigInteger::add));
    }

    @Test
    void densestCellHoldsAboutTwentyTimesTheMean() {
        CatalogGenerator generator = new CatalogGenerator(
                OPTIONS.toBuilder().setObjectCount(40_000_000_000L).build());
        ChunkMap grid = ChunkPlanner.createGrid(4);
        var bytes = IntStream.range(0, grid.getChunkCount())
                .mapToDouble(chunk -> generator.estimateBytes(grid.getStart(chunk), grid.getEnd(chunk)))
                .summaryStatistics();
        assertThat(bytes.getMax() / bytes.getAverage()).isBetween(18.0, 23.0);
    }

    @Test
    void fillsADenseRegion() {
        ObjectPositions positions = new ObjectPositions(OPTIONS.toBuilder()
                .setObjectCount(3_000_000)
                .setDenseRegion(DenseRegion.newBuilder()
                        .setRa(150)
                        .setDec(2)
                        .setRadius(0.8)
                        .setObjectsPerSquareDegree(1e6))
                .build());
        long cell = Healpix.getIndex(9, 150, 2);
        double count = (double) (positions.countBefore(Healpix.getFirstIndex(9, cell + 1))
                - positions.countBefore(Healpix.getFirstIndex(9, cell)));
        assertThat(count / (41_253.0 / (double) Healpix.getCellCount(9))).isBetween(0.95e6, 1.05e6);
        assertThat(positions.countBefore(ChunkMap.INDEX_COUNT)).isEqualTo(3_000_000);
    }

    @Test
    void normalVariatesHaveNormalMomentsAndTails() {
        KeyedRandom random = new KeyedRandom(1, KeyedRandom.Purpose.OBJECTS).seek(0);
        double[] values = DoubleStream.generate(() -> random.nextNormal(0, 1))
                .limit(4_000_000)
                .toArray();
        assertThat(Arrays.stream(values).average().orElseThrow()).isCloseTo(0, within(0.002));
        assertThat(Arrays.stream(values).map(value -> value * value).average().orElseThrow())
                .isCloseTo(1, within(0.003));
        assertThat(Arrays.stream(values).filter(value -> Math.abs(value) > 4).count())
                .isBetween(200L, 310L);
    }

    private static double getDistance(List<Object> left, List<Object> right) {
        return Sphere.getDistance(
                (double) left.get(1), (double) left.get(2), (double) right.get(1), (double) right.get(2));
    }

    private static List<List<Object>> collectRows(List<Chunk> chunks, Function<Chunk, List<List<Object>>> table) {
        return chunks.stream().flatMap(chunk -> table.apply(chunk).stream()).toList();
    }

    private static List<Chunk> generateChunks(CatalogGenerator generator, ChunkMap chunks) {
        return IntStream.range(0, chunks.getChunkCount())
                .mapToObj(chunk -> generator.generateChunk(chunks, chunk, MARGIN))
                .map(rows -> new Chunk(
                        readRows(rows.objects()),
                        readRows(rows.overlap()),
                        rows.detectionOffsets(),
                        readRows(rows.detections())))
                .toList();
    }

    private static List<List<Object>> readRows(BatchSource source) {
        return Batches.readAll(source).stream()
                .flatMap(batch -> Batches.toRows(batch).stream())
                .toList();
    }
}

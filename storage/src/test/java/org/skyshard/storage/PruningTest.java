package org.skyshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.CoordinateRange;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Moc;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.sky.Sphere;
import org.skyshard.storage.SampleRelease.Row;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.pruning.ChunkPruner;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.pruning.SlicePlanner;
import org.skyshard.storage.release.ChunkRead;

class PruningTest {
    private static final double INFINITY = Double.POSITIVE_INFINITY;

    private static SampleRelease release;
    private static ChunkStore store;
    private static ChunkPruner pruner;

    @BeforeAll
    static void writeRelease(@TempDir Path root) {
        release = new SampleRelease(root, DataType.BIGINT);
        store = new ChunkStore(root, StorageOptions.DEFAULTS);
        pruner = new ChunkPruner(release.manifest);
    }

    @AfterAll
    static void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"star", "epoch"})
    void keepsEveryRowOfARegion(String table) {
        Random random = new Random(1);
        List<Row> anchors = getRows(table).stream()
                .filter(row -> !Double.isNaN(row.ra() + row.dec()))
                .toList();
        List<Row> orphans = anchors.stream().filter(row -> row.parentRow() < 0).toList();
        for (int attempt = 0; attempt < 120; attempt++) {
            Row anchor = attempt < orphans.size() ? orphans.get(attempt) : anchors.get(random.nextInt(anchors.size()));
            double ra = anchor.ra();
            double dec = anchor.dec();
            double radius = Math.pow(10, random.nextDouble(-7, 2.4));
            checkRegion(
                    table,
                    new Cone(ra, dec, radius),
                    row -> Sphere.getDistance(ra, dec, row.ra(), row.dec()) <= radius);
            double size = Math.min(radius, 60);
            SkyPolygon polygon = new SkyPolygon(new double[] {
                ra, dec, ra + size, Math.max(-90, dec - size), ra + size / 3, dec, ra + size, Math.min(90, dec + size)
            });
            int order = attempt % (Healpix.MAX_ORDER + 1);
            long cell = Healpix.getIndex(order, ra, dec);
            checkRegion(table, Moc.fromRanges(order, cell, cell + 1, cell + 3, cell + 40), row -> {
                long offset = Healpix.getIndex(order, row.ra(), row.dec()) - cell;
                return !Double.isNaN(row.ra() + row.dec()) && (offset == 0 || (offset >= 3 && offset < 40));
            });
            checkRegion(table, polygon, row -> polygon.contains(row.ra(), row.dec()));
            checkRegion(
                    table,
                    new CoordinateRange(ra - size, ra, dec, dec + size),
                    row -> row.ra() >= ra - size && row.ra() <= ra && row.dec() >= dec && row.dec() <= dec + size);
            checkRegion(table, new CoordinateRange(-INFINITY, ra, -INFINITY, INFINITY), row -> row.ra() <= ra);
            checkRegion(
                    table,
                    new CoordinateRange(-INFINITY, INFINITY, dec - size, dec),
                    row -> row.dec() >= dec - size && row.dec() <= dec);
        }
    }

    @Test
    void estimatesTheChunksThatDisplacedRowsAdd() {
        Random random = new Random(1);
        double addedCount = 0;
        for (int attempt = 0; attempt < 1000; attempt++) {
            List<SkyRegion> point = List.of(
                    new Cone(random.nextDouble(360), Math.toDegrees(Math.asin(random.nextDouble(-1, 1))), 1e-6));
            addedCount += pruner.findRegionChunks(new RowConstraint.Regions("epoch", point))
                            .getCardinality()
                    - pruner.findRegionChunks(new RowConstraint.Regions("star", point))
                            .getCardinality();
        }

        assertThat(addedCount).isPositive();
        assertThat(pruner.estimateDisplacedChunks("epoch")).isBetween(addedCount / 1000 / 2, addedCount / 1000 * 2);
        assertThat(pruner.estimateDisplacedChunks("star")).isZero();
    }

    @Test
    void keepsEveryRowOfASample() {
        RowSample sample = new RowSample(3, 0.1, 64);
        Map<Integer, List<Slice>> slices = checkConstraint(
                new RowConstraint.Sample("star", sample),
                row -> sample.containsBlock(row.chunkId(), row.parentRow() / 64));
        assertThat(countParentRows(slices)).isBetween(1, release.parents.size() / 4);
    }

    @Test
    void selectsFewRowsForASmallRegion() {
        Map<Integer, List<Slice>> slices =
                findSlices(List.of(new RowConstraint.Regions("star", List.of(new Cone(200.1, 33.1, 0.03)))));
        assertThat(slices.size()).isBetween(1, 2);
        assertThat(countParentRows(slices)).isBetween(1, 300);
        SkyRegion halfOpen = new CoordinateRange(350, INFINITY, -INFINITY, INFINITY);
        assertThat(pruner.findChunks("star", List.of(new RowConstraint.Regions("star", List.of(halfOpen))))
                        .getCardinality())
                .isBetween(1, release.manifest.getChunkCount() / 4);
        assertThat(findSlices(List.of(new RowConstraint.Regions("star", List.of()))))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"star", "epoch"})
    void keepsEveryRowOfAColumnRange(String table) {
        for (int minimum : new int[] {-9000, -40, 77, 3290, 8990}) {
            Map<Integer, List<Slice>> slices = checkConstraint(
                    new RowConstraint.Range(table, 3, minimum, minimum + 5),
                    row -> row.zone() >= minimum && row.zone() <= minimum + 5);
            assertThat(countParentRows(slices)).isLessThan(release.parents.size() * 2 / 3);
        }
        assertThat(pruner.findChunks("star", List.of(new RowConstraint.Range("star", 3, 8990, 9000)))
                        .getCardinality())
                .isEqualTo(4);
    }

    @Test
    void keepsTheRowsAndOrphansOfIds() {
        Row child = release.children.get(5000);
        Row orphan = release.getIndexedRows().getLast();
        Map<Integer, List<Slice>> slices = checkConstraint(
                new RowConstraint.Ids("epoch", new long[] {orphan.getKey(), child.getKey()}),
                row -> row.id().equals(child.id()) || row.id().equals(orphan.id()));
        assertThat(countParentRows(slices)).isEqualTo(1);
    }

    @Test
    void cutsWholeChunksIntoDisjointSlices() {
        Map<Integer, List<Slice>> slices = checkConstraint(null, _ -> true);
        assertThat(countParentRows(slices)).isEqualTo(release.parents.size());
        slices.forEach((chunk, list) -> {
            try (ChunkRead chunkRead = store.openLookup(release.manifest, chunk, new LookupBudget())) {
                int[] offsets = chunkRead.getChildOffsets("epoch");
                assertThat(list)
                        .allMatch(slice ->
                                slice.endRow() - slice.firstRow() + offsets[slice.endRow()] - offsets[slice.firstRow()]
                                        <= 1008);
            }
        });
    }

    private static List<Row> getRows(String table) {
        return table.equals("star") ? release.parents : release.children;
    }

    private static void checkRegion(String table, SkyRegion region, Predicate<Row> predicate) {
        checkConstraint(new RowConstraint.Regions(table, List.of(region)), predicate);
    }

    private static Map<Integer, List<Slice>> checkConstraint(RowConstraint constraint, Predicate<Row> predicate) {
        Map<Integer, List<Slice>> slices = findSlices(constraint == null ? List.of() : List.of(constraint));
        for (Row row : getRows(constraint == null ? "epoch" : constraint.table())) {
            if (predicate.test(row)) {
                int count = 0;
                for (Slice slice : slices.getOrDefault(row.chunkId(), List.of())) {
                    boolean included = row.parentRow() < 0
                            ? slice.includesOrphans()
                            : row.parentRow() >= slice.firstRow() && row.parentRow() < slice.endRow();
                    count += included ? 1 : 0;
                }
                if (count != 1) {
                    throw new AssertionError(row + " is in " + count + " slices for " + constraint);
                }
            }
        }
        return slices;
    }

    private static Map<Integer, List<Slice>> findSlices(List<RowConstraint> constraints) {
        Map<Integer, List<Slice>> slices = new HashMap<>();
        for (int chunk : pruner.findChunks("star", constraints).toArray()) {
            try (ChunkRead chunkRead = store.openLookup(release.manifest, chunk, new LookupBudget())) {
                slices.put(chunk, SlicePlanner.findSlices(chunkRead, "star", List.of("epoch"), constraints, 1000));
            }
        }
        return slices;
    }

    private static int countParentRows(Map<Integer, List<Slice>> slices) {
        return slices.values().stream()
                .flatMap(List::stream)
                .mapToInt(slice -> slice.endRow() - slice.firstRow())
                .sum();
    }
}

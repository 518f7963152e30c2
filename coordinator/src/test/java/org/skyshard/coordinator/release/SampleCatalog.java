package org.skyshard.coordinator.release;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.common.sky.DegreeMath;

/** CSV files of two partitioned tables, two children and a replicated table, with orphans and dense edges. */
final class SampleCatalog {
    static final double MARGIN = 0.25;

    private static final String MANIFEST = """
            overlap_arcsec: 900
            tables:
              - {name: star, kind: partitioned, files: ["star-*.csv"], id_column: id, ra_column: ra, dec_column: dec}
              - {name: epoch, kind: child, files: ["epoch-*.csv"], parent: star, parent_id_column: id, ra_column: ra, dec_column: dec}
              - {name: note, kind: child, files: ["note-*.csv"], parent: star, parent_id_column: id}
              - {name: named, kind: partitioned, files: ["named-*.csv"], id_column: id, ra_column: ra, dec_column: dec}
              - {name: alias, kind: child, files: ["alias-*.csv"], parent: named, parent_id_column: id}
              - {name: filter, kind: replicated, files: ["filter-*.csv"]}
            """;

    /** Each row is the ID or parent ID, a serial number in input order, ra and dec. */
    final Map<String, List<List<Object>>> tables = new LinkedHashMap<>();

    private final Path directory;
    private final SplittableRandom random = new SplittableRandom(11);

    SampleCatalog(Path directory) throws IOException {
        this.directory = directory;
        addTable("star", 3000, row -> (1L << 55) + 7L * row);
        addTable(
                "epoch",
                12_000,
                _ -> random.nextInt(50) == 0
                        ? null
                        : (Object) ((1L << 55) + 7L * random.nextInt(random.nextBoolean() ? 3100 : 20)));
        addTable(
                "note",
                1000,
                _ -> random.nextInt(50) == 0 ? null : (Object) ((1L << 55) + 7L * random.nextInt(2900, 3100)));
        addTable("named", 500, row -> "HD é" + row);
        addTable("alias", 900, _ -> "HD é" + random.nextInt(520));
        addTable("filter", 3000, row -> (long) row);
    }

    LoadRequest createRequest(String release) throws IOException {
        Path manifest =
                Files.writeString(directory.resolve(release + ".yaml"), "release: " + release + "\n" + MANIFEST);
        return new LoadRequest(manifest.toString(), new LoadOptions(2, 35_000L, null));
    }

    private void addTable(String name, int rowCount, IntFunction<Object> createId) throws IOException {
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            double ra = random.nextInt(4) == 0
                    ? DegreeMath.normalizeLongitude(random.nextDouble(-1, 1))
                    : random.nextDouble(360);
            double dec = random.nextInt(8) == 0 ? 90 - random.nextInt(20) * 0.03 : random.nextDouble(-60, 60);
            rows.add(Arrays.asList(
                    createId.apply(row), (long) row, row % 100 == 0 ? 45.0 : ra, row % 100 == 0 ? 0.0 : dec));
        }
        tables.put(name, rows);
        for (int part = 0; part < 2; part++) {
            Stream<String> lines = rows.subList(part * rowCount / 2, (part + 1) * rowCount / 2).stream()
                    .map(row -> row.stream()
                            .map(value -> Objects.toString(value, ""))
                            .collect(Collectors.joining(",")));
            Files.write(
                    directory.resolve(name + "-" + part + ".csv"),
                    Stream.concat(Stream.of("id,serial,ra,dec"), lines).toList());
        }
    }
}

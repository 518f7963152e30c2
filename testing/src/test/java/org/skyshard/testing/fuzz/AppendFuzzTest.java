package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;

/**
 * Derives a chain of releases by random appends, replacements and drops, and compares each with one database that holds the same
 * rows. {@link FuzzOptions} lists the system properties that lengthen the run; the query count is that of each version.
 */
class AppendFuzzTest {
    private static final int VERSION_COUNT = 12;
    private static final Set<String> DROPPED_TABLES = Set.of("spectrum", "source");

    /** By table, the indexes of the catalog's rows that the latest version has. A dropped table has no entry. */
    private final Map<String, Set<Integer>> loadedRows = new HashMap<>();

    @Test
    void answersLikeOneDatabaseInEveryVersion(@TempDir Path directory) throws Exception {
        verifyVersions(directory);
    }

    void verifyVersions(Path directory) throws Exception {
        FuzzOptions options = FuzzOptions.readProperties(1, 8);
        // Seed 2 has VARCHAR IDs, sentinels and order_by.
        for (long seed = options.firstSeed() + 1; seed <= options.firstSeed() + options.roundCount(); seed++) {
            boolean hasLightCurves = seed % 5 == 0;
            FuzzCatalog catalog = Fuzzer.createCatalog(seed, hasLightCurves);
            ClusterShape shape = ClusterShape.pick(seed, catalog);
            Path roundDirectory = Files.createDirectory(directory.resolve("seed" + seed));
            try (ReferenceDatabase allRows = ReferenceDatabase.openDuckDb(catalog, true);
                    ClusterEngine engine = new ClusterEngine(
                            roundDirectory,
                            new ClusterShape(
                                    shape.workerCount(),
                                    shape.chunkBytes(),
                                    shape.exchangeBytes(),
                                    shape.scanMemoryBytes(),
                                    false,
                                    0),
                            false);
                    TapClient client = new TapClient(engine.getCluster().getUrl(0))) {
                ReleaseClient releases = new ReleaseClient(client);
                Fuzzer fuzzer = new Fuzzer(options, (_, _, _) -> engine, System.out);
                Random random = new Random(seed);
                loadedRows.clear();
                int passedCount = 0;
                for (int version = 0; version < VERSION_COUNT; version++) {
                    Path manifest = writeVersion(version, catalog, allRows, roundDirectory, random);
                    LoadOptions loadOptions =
                            new LoadOptions(2, version == 0 ? Long.valueOf(shape.chunkBytes()) : null, null);
                    releases.publishRelease(
                            releases.loadRelease(new LoadRequest(manifest.toString(), loadOptions), _ -> {})
                                    .release());
                    assertThat(version == 0 || releases.dropRelease("version_" + (version - 1)))
                            .isTrue();
                    FuzzCatalog expected = selectLoadedRows(Fuzzer.createCatalog(seed, hasLightCurves));
                    allRows.exportRows(
                            catalog.getTable("target"),
                            formatCondition(loadedRows.get("target")),
                            roundDirectory.resolve("target.parquet"));
                    verifyKeys(expected, engine, "seed=" + seed + ", version=" + version);
                    if (expected.getTables().stream()
                            .noneMatch(table -> table.rows().isEmpty())) {

                        passedCount = fuzzer.verifyCatalog(seed * 100 + version, hasLightCurves, expected, engine);
                    }
                }
                assertThat(releases.verifyRelease("version_" + (VERSION_COUNT - 1)))
                        .isEmpty();
                assertThat(passedCount).isGreaterThan(options.queriesPerRound() * VERSION_COUNT / 3);
                System.out.println("seed " + seed + ": " + passedCount + " queries passed");
            }
        }
    }

    /** Returns the manifest. Parents arrive in random order, so many child rows are orphans or have a sentinel ID at first. */
    private Path writeVersion(
            int version, FuzzCatalog catalog, ReferenceDatabase allRows, Path roundDirectory, Random random)
            throws IOException, SQLException {
        List<String> entries = new ArrayList<>();
        for (FuzzCatalog.Table table : catalog.getTables()) {
            String name = table.name();
            int action = random.nextInt(25);
            boolean isNew = !loadedRows.containsKey(name);
            if (!isNew && action == 0 && DROPPED_TABLES.contains(name)) {
                loadedRows.remove(name);
                entries.add("{name: " + name + ", mode: drop}");
            } else if (isNew || action < 21 || name.equals("visit")) {
                boolean isAppended = !isNew && action != 1;
                Set<Integer> previous = isAppended ? loadedRows.get(name) : Set.of();
                List<Integer> rows = IntStream.range(0, table.rows().size())
                        .filter(row -> !previous.contains(row))
                        .boxed()
                        .collect(Collectors.toCollection(ArrayList::new));
                Collections.shuffle(rows, random);
                int rowCount = isAppended
                        ? (int) (table.rows().size() * Math.pow(random.nextDouble(), 2) / 4)
                        : 1 + random.nextInt(rows.size() / 2);
                List<Integer> added = rows.subList(0, Math.min(rows.size(), rowCount));
                String file = name + "_" + version + ".parquet";
                allRows.exportRows(table, formatCondition(added), roundDirectory.resolve(file));
                loadedRows.put(name, Sets.union(previous, Set.copyOf(added)).immutableCopy());
                entries.add("{name: %s, files: %s, %s}"
                        .formatted(
                                name,
                                file,
                                isNew
                                        ? ClusterEngine.formatDefinition(catalog, table)
                                        : isAppended ? "mode: append" : "mode: replace"));
            }
        }
        String base = version == 0 ? "overlap_arcsec: " + catalog.getOverlapArcsec() : "base: version_" + (version - 1);
        return Files.writeString(
                roundDirectory.resolve("release.yaml"),
                "release: version_" + version + "\n" + base + "\ntables: " + entries);
    }

    private static String formatCondition(Collection<Integer> rows) {
        return "rowid IN (SELECT UNNEST(" + rows + "::BIGINT[]))";
    }

    /** Removes the other rows from the catalog. Its queries keep their constants, so they also ask for absent rows. */
    private FuzzCatalog selectLoadedRows(FuzzCatalog catalog) {
        for (FuzzCatalog.Table table : catalog.getTables()) {
            List<List<Object>> rows = loadedRows.getOrDefault(table.name(), Set.of()).stream()
                    .sorted()
                    .map(table.rows()::get)
                    .toList();
            table.rows().clear();
            table.rows().addAll(rows);
        }
        return catalog;
    }

    /** Checks what random queries would seldom reach: the NULL counts in the statistics, and many entries of each index. */
    private void verifyKeys(FuzzCatalog catalog, ClusterEngine engine, String description) {
        for (FuzzCatalog.Table table :
                Iterables.filter(catalog.getTables(), table -> loadedRows.containsKey(table.name()))) {
            List<String> names = Lists.transform(table.columns(), ColumnSchema::name);
            String counts = names.stream().map(name -> "COUNT(" + name + ")").collect(Collectors.joining(", "));
            assertThat(engine.executeQuery("SELECT " + counts + " FROM " + table.name())
                            .getFirst())
                    .as("%s, table=%s", description, table.name())
                    .isEqualTo(names.stream()
                            .map(name -> "" + streamValues(table, name).count())
                            .toList());
            Stream<String> idColumns =
                    table.kind() == TableKind.REPLICATED ? Stream.of() : Stream.of(names.get(table.getIdColumn()));
            Stream.concat(
                            idColumns,
                            catalog.listIndexes(table).stream()
                                    .filter(key -> key.size() == 1)
                                    .map(List::getFirst))
                    .forEach(column -> {
                        Set<Object> keys = streamValues(table, column)
                                .distinct()
                                .limit(300)
                                .collect(Collectors.toSet());
                        String list = keys.stream().map(DualSql::createLiteral).collect(Collectors.joining(", "));
                        if (!keys.isEmpty()) {
                            assertThat(engine.executeQuery("SELECT " + column + " FROM " + table.name() + " WHERE "
                                                    + column + " IN (" + list + ")")
                                            .size())
                                    .as("%s, table=%s, column=%s", description, table.name(), column)
                                    .isEqualTo(streamValues(table, column)
                                            .filter(keys::contains)
                                            .count());
                        }
                    });
        }
    }

    private static Stream<Object> streamValues(FuzzCatalog.Table table, String column) {
        int index = table.findColumn(column);
        return table.rows().stream().map(row -> row.get(index)).filter(Objects::nonNull);
    }
}

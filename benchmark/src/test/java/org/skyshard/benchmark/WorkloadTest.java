package org.skyshard.benchmark;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.benchmark.ColumnVariants.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.skyshard.benchmark.BenchmarkOptions.TemplateSet;
import org.skyshard.benchmark.BenchmarkReport.Guard;
import org.skyshard.benchmark.InteractiveLoad.Timing;
import org.skyshard.benchmark.ObjectSample.SampledObject;
import org.skyshard.benchmark.ScanRunner.Completion;

class WorkloadTest {
    @ParameterizedTest
    @EnumSource(TemplateSet.class)
    void scanListHasTheFixedMixAndFreshConstants(TemplateSet templates) {
        List<Scan> scans = Scan.generateList(240, templates, true, NONE, 1);
        assertThat(scans.stream().collect(groupingBy(Scan::className, counting())))
                .isEqualTo(Map.of("object", 96L, "detection", 48L, "join", 72L, "neighbor", 24L));
        assertThat(scans)
                .noneMatch(scan -> scan.sql().contains("$") || scan.sql().contains("MAG("));
        assertThat(scans.stream().map(Scan::sql).distinct().count()).isGreaterThan(230);
        assertThat(Scan.generateList(240, templates, true, NONE, 1)).isEqualTo(scans);
        assertThat(Scan.generateList(240, templates, true, NONE, 2).stream().map(Scan::template))
                .containsExactlyInAnyOrderElementsOf(
                        scans.stream().map(Scan::template).toList());
    }

    @Test
    void listWithoutExtractionsKeepsItsLength() {
        List<String> extractions = QueryGroup.getScanGroups().stream()
                .filter(QueryGroup::isExtraction)
                .flatMap(group -> QueryTemplate.getTemplates(group, NONE).stream())
                .map(QueryTemplate::name)
                .toList();
        assertThat(Scan.generateList(80, TemplateSet.ALL, true, NONE, 1))
                .filteredOn(scan -> extractions.contains(scan.template()))
                .hasSize(5);
        assertThat(Scan.generateList(80, TemplateSet.ALL, false, NONE, 1).stream()
                        .map(Scan::template))
                .hasSize(80)
                .doesNotContainAnyElementsOf(extractions);
    }

    @Test
    void heldOutTemplatesAreNotInTheMainList() {
        assertThat(Scan.generateList(240, TemplateSet.HELD_OUT, true, NONE, 1).stream()
                        .map(Scan::template))
                .doesNotContainAnyElementsOf(Scan.generateList(240, TemplateSet.MAIN, true, NONE, 1).stream()
                        .map(Scan::template)
                        .toList());
    }

    @Test
    void interactiveQueriesFollowTheirWeightsAndZipfsLaw() {
        ObjectSample sample = new ObjectSample(IntStream.range(0, 10_000)
                .mapToObj(rank -> new SampledObject(rank, 0, 90, 1))
                .toList());
        InteractiveGenerator generator =
                new InteractiveGenerator(QueryGroup.getInteractiveGroups(), sample, NONE, 0.1, 1);
        List<InteractiveQuery> queries =
                Stream.generate(generator::generateQuery).limit(10_000).toList();
        assertThat(queries).noneMatch(query -> query.sql().contains("$"));
        assertThat(queries.stream().filter(query -> query.region() != null).count())
                .isBetween(4000L, 4400L);
        assertThat(queries.stream()
                        .filter(query -> query.objects().getFirst().id() < 100)
                        .count())
                .isBetween(4800L, 5200L);
    }

    @Test
    void wideScansDrawOneVariantOfEachMeasurement() {
        ColumnVariants variants = ColumnVariants.findVariants(
                List.of("ra", "g_psf_flux_v1", "g_psf_flux_v2", "r_psf_flux_err_v1", "r_psf_flux_err_v2"));
        Random random = new Random(1);
        Map<String, Long> counts = Stream.generate(
                        () -> variants.drawColumns("ra, o.g_psf_flux / r_psf_flux_err", random))
                .limit(1000)
                .collect(groupingBy(sql -> sql, counting()));
        assertThat(counts)
                .containsOnlyKeys(
                        "ra, o.g_psf_flux / r_psf_flux_err",
                        "ra, o.g_psf_flux_v1 / r_psf_flux_err_v1",
                        "ra, o.g_psf_flux_v2 / r_psf_flux_err_v2");
        assertThat(counts.get("ra, o.g_psf_flux / r_psf_flux_err")).isBetween(450L, 550L);
        assertThat(Scan.generateList(80, TemplateSet.MAIN, true, variants, 1))
                .filteredOn(scan -> scan.sql().startsWith("SELECT * FROM object"))
                .hasSize(2);
    }

    @Test
    void aThirdOfWideLookupsSelectAllColumns() {
        InteractiveGenerator generator = new InteractiveGenerator(
                QueryGroup.getInteractiveGroups(),
                new ObjectSample(List.of(new SampledObject(1, 0, 0, 1))),
                ColumnVariants.findVariants(List.of("photo_z_v1")),
                0.1,
                1);
        assertThat(Stream.generate(generator::generateQuery)
                        .limit(10_000)
                        .filter(query -> query.template().selectsAllColumns())
                        .count())
                .isBetween(1800L, 2000L);
    }

    @Test
    void checksRejectMissingAndRepeatedRows() {
        List<SampledObject> objects = List.of(new SampledObject(7, 0, 0, 2));
        List<List<String>> once = List.of(List.of("7"));
        List<List<String>> twice = List.of(List.of("7"), List.of("7"));
        assertThat(Stream.of(ResultCheck.values()).map(check -> check.isSatisfied(objects, once)))
                .containsExactly(true, false, true);
        assertThat(Stream.of(ResultCheck.values()).map(check -> check.isSatisfied(objects, twice)))
                .containsExactly(false, true, false);
        assertThat(ResultCheck.values()).noneMatch(check -> check.isSatisfied(objects, List.of()));
    }

    @Test
    void guardsCountErrorsAsMissesAndFindTheWorstWindow() {
        List<Timing> timings = new ArrayList<>();
        for (int index = 0; index < 6000; index++) {
            double latency = index == 0 ? Double.POSITIVE_INFINITY : index >= 3000 && index < 3020 ? 2500 : 5;
            timings.add(new Timing(index < 100 ? QueryGroup.CONE : QueryGroup.ID_ROW, index / 100.0, latency));
        }
        Scan first = new Scan(0, "histogram", QueryGroup.OBJECT, "");
        Scan second = new Scan(1, "histogram", QueryGroup.OBJECT, "");
        RunStatistics statistics = new RunStatistics(
                List.of(
                        new Completion(first, 10, 1, 0, ScanTimeline.UNKNOWN),
                        new Completion(second, 100, 1, 0, ScanTimeline.UNKNOWN)),
                List.of(new Completion(first, 2, 1, 0, ScanTimeline.UNKNOWN)),
                timings);
        assertThat(statistics.findWorstWindow().startSecond()).isEqualTo(21);
        assertThat(statistics.evaluateGuards().stream().map(Guard::value))
                .containsExactly(5.0, Double.POSITIVE_INFINITY, 2500.0, 50.0, 50.0);
        assertThat(statistics.evaluateGuards().stream().map(Guard::met))
                .containsExactly(true, false, false, false, true);
    }

    @Test
    void countersOfARestartedNodeCountFromItsRestart() {
        NodeCounters before = new NodeCounters(Map.of("a", Map.of("cpu_nanos", 10L), "b", Map.of("cpu_nanos", 50L)), 0);
        NodeCounters after = new NodeCounters(Map.of("a", Map.of("cpu_nanos", 30L), "b", Map.of("cpu_nanos", 4L)), 1);
        assertThat(after.subtract(before)).isEqualTo(Map.of("cpu_nanos", 24L));
    }
}

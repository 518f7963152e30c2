package org.skyshard.benchmark;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.ObjectSample.SampledObject;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Renders the selective queries in turn, with constants from the release, so that they select few rows at any size. For one thread. */
final class SelectiveGenerator {
    private static final int SELECTED_OBJECT_COUNT = 32;
    private static final int LIGHT_CURVE_COUNT = 20;
    private static final int MINIMUM_UPLOADED_ID_COUNT = 2_500;
    private static final int MAXIMUM_UPLOADED_ID_COUNT = 8_000;

    private final ObjectSample sample;
    private final ColumnVariants variants;
    private final Random random;
    private final List<QueryTemplate> templates;
    private final String color;
    /** The visit ID and the night of some detections. */
    private final List<List<@Nullable String>> epochs;

    private int generatedCount;

    SelectiveGenerator(Coordinators coordinators, ObjectSample sample, ColumnVariants variants, long seed) {
        this.sample = sample;
        this.variants = variants;
        random = new Random(seed);
        templates = QueryGroup.getSelectiveGroups().stream()
                .flatMap(group -> QueryTemplate.getTemplates(group, variants).stream())
                .toList();
        color = Objects.requireNonNull(fetchRows(
                        coordinators,
                        "SELECT TOP " + SELECTED_OBJECT_COUNT
                                + " g_psf_flux / NULLIF(i_psf_flux, 0) AS color FROM object"
                                + " WHERE g_psf_flux / NULLIF(i_psf_flux, 0) IS NOT NULL ORDER BY color DESC")
                .getLast()
                .getFirst());
        epochs = fetchRows(
                coordinators,
                "SELECT DISTINCT visit_id, FLOOR(mjd) FROM detection WHERE visit_id IS NOT NULL AND mjd IS NOT NULL AND object_id IN ("
                        + listIds(0, LIGHT_CURVE_COUNT).map(Object::toString).collect(joining(", "))
                        + ") ORDER BY 1, 2");
    }

    Scan generateScan(int index) {
        QueryTemplate template = templates.get(generatedCount++ % templates.size());
        List<@Nullable String> epoch = epochs.get(random.nextInt(epochs.size()));
        Map<String, String> constants = Map.of(
                "color", color,
                "visit_id", Objects.requireNonNull(epoch.getFirst()),
                "night", Objects.requireNonNull(epoch.getLast()));
        String sql = variants.drawColumns(TemplateRenderer.renderSql(template.sql(), constants, random), random);
        return new Scan(
                index,
                template.name(),
                template.group(),
                sql,
                template.group() == QueryGroup.UPLOADED_IDS ? drawIds() : List.of());
    }

    /** The sample is shuffled, so consecutive objects lie all over the sky. */
    private List<Long> drawIds() {
        int idCount = random.nextInt(MINIMUM_UPLOADED_ID_COUNT, MAXIMUM_UPLOADED_ID_COUNT);
        return listIds(random.nextInt(Math.max(1, sample.objects().size() - idCount)), idCount)
                .toList();
    }

    private Stream<Long> listIds(int firstIndex, int maximumCount) {
        return sample.objects().stream().skip(firstIndex).limit(maximumCount).map(SampledObject::id);
    }

    private static List<List<@Nullable String>> fetchRows(Coordinators coordinators, String sql) {
        List<List<@Nullable String>> rows = coordinators.sendRequest(Duration.ZERO, client -> client.fetchRows(sql));
        if (rows.isEmpty()) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "the selective queries need a row of: " + sql);
        }
        return rows;
    }
}

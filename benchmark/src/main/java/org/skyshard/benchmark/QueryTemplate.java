package org.skyshard.benchmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.BenchmarkOptions.TemplateSet;

/**
 * A query with placeholders for its constants.
 *
 * @param set null for the main set
 * @param wideOnly used only on a wide release
 */
record QueryTemplate(
        String name,
        QueryGroup group,
        @Nullable TemplateSet set,
        boolean wideOnly,
        @Nullable ResultCheck check,
        String sql) {
    private static final List<QueryTemplate> ALL = readTemplates();

    static List<QueryTemplate> getTemplates(QueryGroup group, ColumnVariants variants) {
        return ALL.stream()
                .filter(template -> template.group == group && (variants.isWide() || !template.wideOnly))
                .toList();
    }

    boolean belongsTo(TemplateSet selected) {
        return selected == TemplateSet.ALL || selected == Objects.requireNonNullElse(set, TemplateSet.MAIN);
    }

    boolean selectsAllColumns() {
        return sql.startsWith("SELECT * ");
    }

    private static List<QueryTemplate> readTemplates() {
        ObjectMapper mapper = new YAMLMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        List<QueryTemplate> templates = new ArrayList<>();
        for (String file : List.of(
                "object.yaml",
                "detection.yaml",
                "join.yaml",
                "science.yaml",
                "science_held_out.yaml",
                "selective.yaml",
                "interactive.yaml")) {
            try (InputStream input = QueryTemplate.class.getResourceAsStream(file)) {
                templates.addAll(List.of(mapper.readValue(input, QueryTemplate[].class)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return List.copyOf(templates);
    }
}

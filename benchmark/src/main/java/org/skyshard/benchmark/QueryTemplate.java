package org.skyshard.benchmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query with placeholders for its constants.
 *
 * @param heldOut kept out of the default workload, so that it can show whether tuning generalizes
 */
record QueryTemplate(
        String name,
        QueryGroup group,
        boolean heldOut,
        @Nullable ResultCheck check,
        String sql) {
    private static final List<QueryTemplate> ALL = readTemplates();

    static List<QueryTemplate> getTemplates(QueryGroup group) {
        return ALL.stream().filter(template -> template.group == group).toList();
    }

    private static List<QueryTemplate> readTemplates() {
        ObjectMapper mapper = new YAMLMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        List<QueryTemplate> templates = new ArrayList<>();
        for (String file : List.of("object.yaml", "detection.yaml", "join.yaml", "interactive.yaml")) {
            try (InputStream input = QueryTemplate.class.getResourceAsStream(file)) {
                templates.addAll(List.of(mapper.readValue(input, QueryTemplate[].class)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return List.copyOf(templates);
    }
}

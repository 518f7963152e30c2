package org.skyshard.benchmark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.skyshard.benchmark.BenchmarkOptions.TemplateSet;

/** One query of the scan list, or beside it. Unless {@code uploadedIds} is empty, it is the column id of TAP_UPLOAD.ids. */
record Scan(int index, String template, QueryGroup group, String sql, List<Long> uploadedIds) {
    Scan(int index, String template, QueryGroup group, String sql) {
        this(index, template, group, sql, List.of());
    }

    String className() {
        return group.getClassName();
    }

    /**
     * Returns a shuffled list in which every 80 scans have the same mix. The count of each template depends only on the
     * list's length, so seeds differ only in constants and order.
     */
    static List<Scan> generateList(
            int scanCount, TemplateSet templateSet, boolean extractions, ColumnVariants variants, long seed) {
        List<QueryGroup> groups = QueryGroup.getScanGroups().stream()
                .filter(group -> extractions || !group.isExtraction())
                .toList();
        Map<QueryGroup, Integer> counts = new EnumMap<>(QueryGroup.class);
        List<QueryTemplate> templates = new ArrayList<>();
        for (int index = 0; index < scanCount; index++) {
            QueryGroup group = Collections.min(
                    groups,
                    Comparator.comparingDouble(each -> (counts.getOrDefault(each, 0) + 0.5) / each.getWeight()));
            List<QueryTemplate> candidates = QueryTemplate.getTemplates(group, variants).stream()
                    .filter(each -> each.belongsTo(templateSet))
                    .toList();
            templates.add(candidates.get((counts.merge(group, 1, Integer::sum) - 1) % candidates.size()));
        }
        Random random = new Random(seed);
        Collections.shuffle(templates, random);
        List<Scan> scans = new ArrayList<>();
        for (QueryTemplate template : templates) {
            scans.add(renderScan(scans.size(), template, variants, random));
        }
        return scans;
    }

    static Scan renderScan(int index, QueryTemplate template, ColumnVariants variants, Random random) {
        String sql = variants.drawColumns(TemplateRenderer.renderSql(template.sql(), Map.of(), random), random);
        return new Scan(index, template.name(), template.group(), sql);
    }
}

package org.skyshard.planner.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.skyshard.planner.Planner;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.syntax.QueryText;

/**
 * Plans statements, and reuses a plan where a {@link PlanTemplate} proves it valid. Nothing is ever invalidated: each use checks the
 * releases and permissions of its own context. See journal/plan-cache.md. Thread-safe.
 */
public final class PlanCache {
    private static final int MAXIMUM_TEMPLATES_PER_KEY = 8;

    /** One in this many misses of a new key is traced, in case the shape's fixed literals were fixed only by coincidence. */
    private static final int TRACING_INTERVAL = 64;

    private record Key(String shapeText, List<String> fixedLiterals) {}

    private final Planner planner;

    /** The indexes of the literals that each shape's latest template has fixed. */
    private final Cache<String, BitSet> fixedIndexesByShape;

    private final Cache<Key, List<PlanTemplate>> templatesByKey;
    private final LongAdder hitCount;
    private final AtomicLong newKeyCount = new AtomicLong();

    public PlanCache(Planner planner, long byteLimit, LongAdder hitCount) {
        this.planner = planner;
        this.hitCount = hitCount;
        fixedIndexesByShape = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(byteLimit / 16)
                .<String, BitSet>weigher((text, _) -> estimateKeyBytes(text))
                .build();
        templatesByKey = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(byteLimit - byteLimit / 16)
                .<Key, List<PlanTemplate>>weigher(
                        (key, templates) -> Ints.saturatedCast(estimateKeyBytes(key.shapeText())
                                + 64L * key.fixedLiterals().size()
                                + templates.stream()
                                        .mapToLong(PlanTemplate::estimateHeapBytes)
                                        .sum()))
                .build();
    }

    /** Returns the caches, weighted in bytes, so that a node can resize them. */
    public List<Cache<?, ?>> listCaches() {
        return List.of(fixedIndexesByShape, templatesByKey);
    }

    private static int estimateKeyBytes(String shapeText) {
        return 256 + 2 * shapeText.length();
    }

    /** As {@link Planner#plan(String, PlanningContext)}. A template costs more than a plan, so it is created when its key recurs. */
    public PlannedQuery planQuery(String sql, PlanningContext context) {
        QueryShape shape = QueryShape.findShape(sql);
        if (shape == null) {
            return planner.plan(sql, context);
        }
        Key key = createKey(
                shape, Objects.requireNonNullElseGet(fixedIndexesByShape.getIfPresent(shape.text()), BitSet::new));
        List<PlanTemplate> templates = templatesByKey.getIfPresent(key);
        if (templates == null) {
            templatesByKey.asMap().putIfAbsent(key, List.of());
            return newKeyCount.incrementAndGet() % TRACING_INTERVAL == 0
                    ? planTraced(sql, shape, context)
                    : planner.plan(sql, context);
        }
        for (PlanTemplate template : templates) {
            PlannedQuery query = template.tryBind(shape, context);
            if (query != null) {
                hitCount.increment();
                return query;
            }
        }
        return planTraced(sql, shape, context);
    }

    private PlannedQuery planTraced(String sql, QueryShape shape, PlanningContext context) {
        QueryText text = new QueryText(sql);
        ParameterTrace trace = new ParameterTrace();
        RecordingContext recording = new RecordingContext(context);
        PlannedQuery query = trace.runTraced(() -> planner.plan(text, recording));
        PlanTemplate template = new PlanTemplate(shape, text, query, trace, recording);
        if (template.isReusable()) {
            fixedIndexesByShape.put(shape.text(), template.getFixedIndexes());
            templatesByKey
                    .asMap()
                    .merge(
                            createKey(shape, template.getFixedIndexes()),
                            List.of(template),
                            (older, newer) -> Stream.concat(newer.stream(), older.stream())
                                    .limit(MAXIMUM_TEMPLATES_PER_KEY)
                                    .toList());
        }
        return query;
    }

    private static Key createKey(QueryShape shape, BitSet fixedIndexes) {
        List<String> fixedLiterals = new ArrayList<>();
        for (int index = fixedIndexes.nextSetBit(0); index >= 0; index = fixedIndexes.nextSetBit(index + 1)) {
            fixedLiterals.add(shape.literals().get(index));
        }
        return new Key(shape.text(), fixedLiterals);
    }
}

package org.skyshard.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.api.Replanner;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.UnpartitionedWork;
import org.skyshard.planner.physical.PassCount;
import org.skyshard.planner.physical.StagePlanner;
import org.skyshard.planner.rewrite.Optimizer;
import org.skyshard.planner.rewrite.ReusableRows;
import org.skyshard.planner.scalar.Column;

/**
 * Chooses the rows that a query keeps for its later stages. It plans the query with each candidate, and accepts those that save a
 * pass, so it needs no knowledge of the operators that read their input twice. See journal/kept-rows.md.
 */
final class AdaptivePlanner implements Replanner {
    private static final int MAXIMUM_TRIAL_COUNT = 64;
    private static final double KEPT_BYTES_PER_WORKER = 2L << 30;
    /** Keeping this much takes about as long as starting another pass over cached columns. */
    private static final double MINIMUM_KEPT_BYTES_PER_WORKER = 1 << 20;
    /** Writing a byte and reading it again costs about as much as scanning this many (journal/kept-rows.md). */
    private static final double SCANNED_BYTES_PER_KEPT_BYTE = 8;

    /** @param keptBytes the estimated size of the PENDING rows */
    record Result(QueryPlan plan, double unpartitionedRowCount, double keptBytes) {}

    private record Trial(List<KeptRows> kept, Result result, PassCount passes) {}

    private final Relation root;
    private final List<Column> columns;
    private final PlannerOptions options;
    private final PlanningContext context;
    private final ChunkMaps chunkMaps;
    /** Adds what only the binder knows, such as the models that each stage needs. */
    private final UnaryOperator<QueryPlan> annotation;

    private final Map<String, Long> rowCountsByTable = new HashMap<>();
    private List<ReusableRows> candidates = List.of();

    AdaptivePlanner(
            Relation bound,
            List<Column> columns,
            PlannerOptions options,
            PlanningContext context,
            ChunkMaps chunkMaps,
            UnaryOperator<QueryPlan> annotation) {
        this.annotation = annotation;
        this.root = Optimizer.pushPredicates(bound);
        this.columns = columns;
        this.options = options;
        this.context = context;
        this.chunkMaps = chunkMaps;
    }

    Result createFirstPlan() {
        Result plain = planQuery(List.of());
        if (plain.plan().getStagesCount() < 2) {
            return plain;
        }
        collectRowCounts(root);
        Trial trial = createTrial(List.of(), plain);
        if (trial.passes().stageCount() < 2) {
            return plain;
        }
        candidates = ReusableRows.findCandidates(root);
        return addKeptRows(trial, List.of()).result();
    }

    @Override
    public @Nullable QueryPlan createPlan(List<KeptRows> outcomes) {
        List<KeptRows> measured = new ArrayList<>();
        List<KeptRows> abandoned = new ArrayList<>();
        for (KeptRows outcome : outcomes) {
            // The outcomes of a job may come from a coordinator of another version.
            if (outcome.getCandidate() < candidates.size()) {
                if (outcome.getState() == KeptRows.State.ABANDONED) {
                    abandoned.add(outcome.toBuilder().clearStages().build());
                } else if (outcome.getState() == KeptRows.State.MEASURED && !overlapsAny(outcome, measured)) {
                    measured.add(outcome);
                }
            }
        }
        Trial trial = tryPlan(measured);
        return trial == null
                ? null
                : addKeptRows(trial, abandoned).result().plan().toBuilder()
                        .addAllKeptRows(abandoned)
                        .build();
    }

    /** Adds the candidate that saves most passes, and of those the smallest, until none saves any. */
    private Trial addKeptRows(Trial first, List<KeptRows> abandoned) {
        Comparator<Trial> costOrder = Comparator.<Trial>comparingInt(
                        trial -> trial.passes().waitCount())
                .thenComparingInt(trial -> trial.passes().stageCount())
                .thenComparingDouble(trial -> trial.result().keptBytes());
        Trial current = first;
        int trialCount = 0;
        while (true) {
            Trial best = null;
            for (int index = 0; index < candidates.size() && trialCount < MAXIMUM_TRIAL_COUNT; index++) {
                ReusableRows candidate = candidates.get(index);
                KeptRows added = KeptRows.newBuilder().setCandidate(index).build();
                if ((current.passes().waitCount() == 0 && !candidate.repeatsAggregate())
                        || overlapsAny(added, current.kept())
                        || abandoned.stream().map(this::getCandidate).anyMatch(candidate::containsScansOf)) {
                    continue;
                }
                trialCount++;
                Trial trial = tryPlan(Relations.concatenate(current.kept(), List.of(added)));
                if (trial != null
                        && savesPasses(trial.passes(), current.passes(), candidate)
                        && (best == null || costOrder.compare(trial, best) < 0)) {
                    best = trial;
                }
            }
            if (best == null) {
                return current;
            }
            current = best;
        }
    }

    /** Concurrent passes share their reads, so replacing two of them by one saves only their common computation. */
    private static boolean savesPasses(PassCount passes, PassCount previous, ReusableRows candidate) {
        return passes.readRowCount() < previous.readRowCount()
                && (passes.waitCount() < previous.waitCount()
                        || (passes.waitCount() == previous.waitCount() && candidate.repeatsAggregate()));
    }

    private ReusableRows getCandidate(KeptRows rows) {
        return candidates.get(rows.getCandidate());
    }

    private boolean overlapsAny(KeptRows rows, List<KeptRows> others) {
        return others.stream().map(this::getCandidate).anyMatch(getCandidate(rows)::overlaps);
    }

    private @Nullable Trial tryPlan(List<KeptRows> kept) {
        try {
            Result result = planQuery(kept);
            return Double.isInfinite(result.keptBytes()) ? null : createTrial(kept, result);
        } catch (SkyshardException _) {
            // The plan exceeds a limit on its size.
            return null;
        }
    }

    private Trial createTrial(List<KeptRows> kept, Result result) {
        return new Trial(
                kept,
                result,
                PassCount.countPasses(result.plan(), table -> rowCountsByTable.getOrDefault(table, 0L), options));
    }

    /** The result's keptBytes are infinite if PENDING rows cannot fit their budget, or do not reduce their input. */
    private Result planQuery(List<KeptRows> kept) {
        Estimator estimator = new Estimator();
        Map<ReusableRows, Relation> references = new LinkedHashMap<>();
        List<Relation.SharedKey> keys = new ArrayList<>();
        for (KeptRows rows : kept) {
            Relation source = getCandidate(rows).getSource();
            keys.add(new Relation.SharedKey(
                    rows.getState() == KeptRows.State.MEASURED
                            ? (double) rows.getRowCount() / estimator.estimateRows(source)
                            : 1));
            references.put(getCandidate(rows), Relation.Reference.create(keys.getLast(), source));
        }
        Relation relation = optimizeRelation(ReusableRows.replaceSubtrees(root, references), columns, estimator);
        StagePlanner stages = new StagePlanner(estimator, options, context, chunkMaps);
        double unpartitionedRowCount = UnpartitionedWork.estimateRows(relation, estimator);
        double keptBytes = 0;
        for (int index = 0; index < kept.size(); index++) {
            KeptRows rows = kept.get(index);
            Set<Column> referenced = new HashSet<>();
            Relations.streamReferences(relation, keys.get(index))
                    .forEach(reference -> referenced.addAll(reference.columns()));
            Relation written = getCandidate(rows).getSource();
            Relation source = optimizeRelation(
                    written,
                    written.getColumns().stream().filter(referenced::contains).toList(),
                    estimator);
            double byteBudget = computeByteBudget(source, estimator);
            stages.keepRows(
                    keys.get(index),
                    source,
                    rows.toBuilder().setByteBudget((long) byteBudget).build());
            unpartitionedRowCount += UnpartitionedWork.estimateRows(source, estimator);
            if (rows.getState() == KeptRows.State.PENDING) {
                double bytes = estimator.estimateBytes(source);
                // Rows that outnumber the scanned ones are the pairs of a join, which a later operator may bound.
                boolean isUseless = (bytes > byteBudget && hasKnownSize(source))
                        || estimator.estimateRows(source) > sumOverScans(source, estimator::estimateRows);
                keptBytes += isUseless ? Double.POSITIVE_INFINITY : bytes;
            }
        }
        return new Result(annotation.apply(stages.createPlan(relation)), unpartitionedRowCount, keptBytes);
    }

    private Relation optimizeRelation(Relation relation, List<Column> outputs, Estimator estimator) {
        return new Optimizer(estimator, options, chunkMaps, context).optimize(relation, outputs);
    }

    private double computeByteBudget(Relation source, Estimator estimator) {
        double scaledWorkerCount = options.getScale() * context.getWorkerCount();
        return Math.clamp(
                sumOverScans(source, estimator::estimateBytes) / SCANNED_BYTES_PER_KEPT_BYTE,
                MINIMUM_KEPT_BYTES_PER_WORKER * scaledWorkerCount,
                KEPT_BYTES_PER_WORKER * scaledWorkerCount);
    }

    private static double sumOverScans(Relation relation, ToDoubleFunction<Relation> size) {
        return relation instanceof Relation.Scan
                ? size.applyAsDouble(relation)
                : relation.getInputs().stream()
                        .mapToDouble(input -> sumOverScans(input, size))
                        .sum();
    }

    /** Returns true if the relation has all rows of one table, so that its estimate is exact. */
    private static boolean hasKnownSize(Relation relation) {
        return !Relations.contains(
                relation,
                node -> !(node instanceof Relation.Scan
                        || node instanceof Relation.Project
                        || node instanceof Relation.Window));
    }

    private void collectRowCounts(Relation relation) {
        if (relation instanceof Relation.Scan scan && ChunkLocality.isChunked(scan.table())) {
            rowCountsByTable.put(scan.table().name(), scan.table().rowCount());
        }
        relation.getInputs().forEach(this::collectRowCounts);
    }
}

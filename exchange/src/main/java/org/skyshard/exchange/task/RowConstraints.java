package org.skyshard.exchange.task;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.IdList;
import org.skyshard.plan.Literal;
import org.skyshard.plan.Regions;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.release.IdKeys;

/** Converts a plan's constraints to the storage layer's. */
public final class RowConstraints {
    private RowConstraints() {}

    /** Returns the constraint that the rows which a task receives from a routed input put on the scanned rows. */
    public static RowConstraint readRoutedInput(RoutedInput input, RunningTask task) {
        ChunkRouting routing = input.getRouting();
        List<SkyRegion> cones = new ArrayList<>();
        LongStream.Builder keys = LongStream.builder();
        try (BatchSource source = task.openInput(input.getStage(), 0)) {
            for (Batch batch : Batches.readAll(source)) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    if (routing.hasCircle()) {
                        cones.add(Objects.requireNonNull(ChunkRouter.createCone(routing.getCircle(), batch, row)));
                    } else {
                        keys.add(IdKeys.getKey(batch.getColumn(routing.getIdColumn()), row));
                    }
                }
            }
        }
        return routing.hasCircle()
                ? new RowConstraint.Regions(routing.getTable(), cones)
                : new RowConstraint.Ids(routing.getTable(), keys.build().toArray());
    }

    /** The constraint must not be a routed input or a list of index keys. */
    public static RowConstraint convert(ScanConstraint constraint) {
        String table = constraint.getTable();
        return switch (constraint.getKindCase()) {
            case REGIONS -> new RowConstraint.Regions(table, Regions.decodeRegions(constraint.getRegions()));
            case IDS -> new RowConstraint.Ids(table, getKeys(constraint.getIds()));
            case RANGE ->
                new RowConstraint.Range(
                        table,
                        constraint.getRange().getColumn(),
                        constraint.getRange().getMinimum(),
                        constraint.getRange().getMaximum());
            case SAMPLE ->
                new RowConstraint.Sample(
                        table,
                        new RowSample(
                                constraint.getSample().getSeed(),
                                constraint.getSample().getFraction(),
                                constraint.getSample().getBlockRowCount()));
            case ROUTED, KEYS, KIND_NOT_SET ->
                throw new IllegalArgumentException(
                        "the constraint on " + table + " has kind " + constraint.getKindCase());
        };
    }

    /** Returns the distinct index keys of the IDs that are not NULL. */
    public static long[] getKeys(IdList ids) {
        Set<Long> keys = new LinkedHashSet<>();
        for (Literal id : ids.getValuesList()) {
            if (id.getValueCase() != Literal.ValueCase.VALUE_NOT_SET) {
                keys.add(getKey(id));
            }
        }
        return Longs.toArray(keys);
    }

    private static long getKey(Literal id) {
        return switch (id.getValueCase()) {
            case LONG_VALUE -> IdKeys.getKey(id.getLongValue());
            case STRING_VALUE -> IdKeys.getKey(id.getStringValue());
            case BOOLEAN_VALUE, DOUBLE_VALUE, ARRAY_VALUE, VALUE_NOT_SET ->
                throw new IllegalArgumentException("an ID cannot be a " + id.getValueCase());
        };
    }
}

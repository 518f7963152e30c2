package org.skyshard.coordinator.schedule;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.plan.Stages;

/**
 * Estimates the remaining time of an execution along its longest chain of stages. A stage that has completed units continues at its own rate,
 * under all owners, so lost work and waiting both delay it. A later stage costs as much for each byte as the largest scan.
 */
final class CompletionEstimator {
    private CompletionEstimator() {}

    /** Returns 0 if it is unknown: while a running stage has completed nothing, or until an expensive stage has begun. */
    static long estimateRemainingNanos(
            List<StageExecution> stages, Map<Integer, StageChunks> stageChunks, long elapsedNanos) {
        double[] remainingNanos = new double[stages.size()];
        double[] outputBytes = new double[stages.size()];
        double nanosPerByte = Double.NaN;
        double largestBytes = -1;
        for (StageExecution stage : stages) {
            double bytes = estimateInputBytes(stage, stageChunks, outputBytes);
            double fraction = stage.isComplete() || !stage.needed
                    ? 1
                    : (double) stage.getLedger().getAcceptedCount()
                            / stage.getLedger().getPlannedCount();
            double ownNanos;
            if (fraction > 0) {
                double totalNanos = (double) stage.getRunningNanos(elapsedNanos) / fraction;
                ownNanos = totalNanos * (1 - fraction);
                outputBytes[stage.id] = (double) stage.getByteCount() / fraction;
                if (stage.isChunkStage() && bytes > largestBytes) {
                    largestBytes = bytes;
                    nanosPerByte = totalNanos / Math.max(1, bytes);
                }
            } else {
                ownNanos = stage.hasCompleteInputs() || Stages.isExpensive(stage.stage)
                        ? Double.NaN
                        : bytes * nanosPerByte;
            }
            double inputNanos = 0;
            for (StageExecution input : stage.inputs) {
                inputNanos = Math.max(inputNanos, remainingNanos[input.id]);
            }
            remainingNanos[stage.id] = fraction == 1 ? 0 : inputNanos + ownNanos;
        }
        double nanos = remainingNanos[stages.size() - 1];
        return Double.isNaN(nanos) ? 0 : Math.max(1, (long) nanos);
    }

    private static double estimateInputBytes(
            StageExecution stage, Map<Integer, StageChunks> stageChunks, double[] outputBytes) {
        if (!stage.isChunkStage()) {
            return stage.inputs.stream()
                    .mapToDouble(input -> outputBytes[input.id])
                    .sum();
        }
        // A scan of no column still visits its rows.
        StageChunks chunks = Objects.requireNonNull(stageChunks.get(stage.id));
        return (double) chunks.estimatedByteCount() + (double) chunks.estimatedRowCount();
    }
}

package org.skyshard.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.proto.JobReplication;
import org.skyshard.coordinator.job.store.JobReplicaAudit;

/** The part of {@code cluster health} about the files of jobs, from the result of {@code fetchJobReplication}. */
record JobHealth(Map<String, JobReplication> sharesByCoordinator) {
    static JobHealth fetchHealth(ClusterAdministration administration) {
        return new JobHealth(administration.fetchJobReplication());
    }

    /** Checks every replica of every job from this process. */
    static JobHealth auditJobs(ClusterAdministration administration, boolean verifiesChecksums) {
        return new JobHealth(
                Map.of("this command", new JobReplicaAudit(administration, verifiesChecksums).checkAllJobs()));
    }

    void printSummary() {
        System.out.printf(
                "%nJobs and personal tables: %d with files, %d under-replicated or unverified, %d lost%n",
                sumCounts(JobReplication::getJobCount),
                sumCounts(JobReplication::getUnsafeJobCount),
                sumCounts(JobReplication::getLostJobCount));
    }

    List<String> listProblems(boolean ignoresLostJobs) {
        List<String> problems = new ArrayList<>();
        List<String> incompleteIds = sharesByCoordinator.entrySet().stream()
                .filter(entry -> entry.getValue().getCoordinatorCount() != sharesByCoordinator.size())
                .map(Map.Entry::getKey)
                .toList();
        if (sharesByCoordinator.isEmpty()) {
            problems.add("no coordinator is registered");
        } else if (!incompleteIds.isEmpty()) {
            problems.add(
                    "a coordinator does not answer or is cut off from the workers, or these are still checking or repairing the files of jobs: "
                            + String.join(", ", incompleteIds));
        }
        int unsafeCount = sumCounts(JobReplication::getUnsafeJobCount);
        if (unsafeCount > 0) {
            String holderIds = joinValues(JobReplication::getIneligibleHolderIdsList);
            problems.add(unsafeCount + " jobs or personal tables have missing or unverified replicas"
                    + (holderIds.isEmpty() ? "" : " (down or draining: " + holderIds + ")"));
        }
        int lostCount = sumCounts(JobReplication::getLostJobCount);
        if (lostCount > 0 && !ignoresLostJobs) {
            problems.add(lostCount + " jobs or personal tables have files of which no replica is left, such as "
                    + joinValues(JobReplication::getLostJobIdsList) + " (--ignore-lost accepts that)");
        }
        return problems;
    }

    private Stream<JobReplication> streamShares() {
        return sharesByCoordinator.values().stream();
    }

    private int sumCounts(ToIntFunction<JobReplication> field) {
        return streamShares().mapToInt(field).sum();
    }

    private String joinValues(Function<JobReplication, List<String>> field) {
        return streamShares()
                .map(field)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
    }
}

package org.skyshard.testing.fault;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.testing.ProcessCluster;

/** Counts chunk executions in the workers' debug logs, which outlast their processes and disks. */
final class ExecutionLog {
    private static final Pattern EXECUTION = Pattern.compile("query (\\S+) executed chunk ");

    private final ProcessCluster cluster;
    private final Map<String, Long> offsetsByWorker = new HashMap<>();
    private final Map<String, Multiset<String>> queryIdsByWorker = new HashMap<>();

    ExecutionLog(ProcessCluster cluster) {
        this.cluster = cluster;
    }

    long countExecutions() throws IOException {
        return countByQuery(_ -> true).size();
    }

    /** Returns the ID of each query once for each of its executions on the selected workers. */
    Multiset<String> countByQuery(Predicate<String> isSelectedWorker) throws IOException {
        Multiset<String> queryIds = HashMultiset.create();
        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            if (isSelectedWorker.test(workerId)) {
                queryIds.addAll(readQueryIds(workerId));
            }
        }
        return queryIds;
    }

    private Multiset<String> readQueryIds(String workerId) throws IOException {
        Multiset<String> queryIds = queryIdsByWorker.computeIfAbsent(workerId, _ -> HashMultiset.create());
        try (InputStream input = Files.newInputStream(cluster.getNode(workerId).getLogFile())) {
            input.skipNBytes(offsetsByWorker.getOrDefault(workerId, 0L));
            String text = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
            String lines = text.substring(0, text.lastIndexOf('\n') + 1);
            offsetsByWorker.merge(workerId, (long) lines.length(), Long::sum);
            EXECUTION.matcher(lines).results().forEach(match -> queryIds.add(match.group(1)));
        }
        return queryIds;
    }
}

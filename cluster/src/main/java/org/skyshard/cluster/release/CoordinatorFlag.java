package org.skyshard.cluster.release;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;

/**
 * A condition that each coordinator reports about itself, so that the others take over its maintenance. Its level is 0 while it is not
 * set. Thread-safe.
 */
final class CoordinatorFlag {
    private static final char LEVEL_SEPARATOR = '#';

    private final ReleaseServices services;
    private final String directory;
    private volatile Map<String, Integer> levelsByName = Map.of();

    CoordinatorFlag(ReleaseServices services, String name) {
        this.services = services;
        directory = "/cluster/" + name;
    }

    void updateFlag(boolean isSet) {
        updateLevel(isSet ? 1 : 0);
    }

    /** Publishes this coordinator's level, and reads those of the others. */
    void updateLevel(int level) {
        String prefix = services.localNode().getProcessName() + LEVEL_SEPARATOR;
        List<String> entries = services.metadata().listChildren(directory);
        Set<String> storedEntries =
                entries.stream().filter(entry -> entry.startsWith(prefix)).collect(Collectors.toSet());
        Set<String> expectedEntries = level == 0 ? Set.of() : Set.of(prefix + level);
        if (!storedEntries.equals(expectedEntries)) {
            for (String name : Sets.union(expectedEntries, storedEntries)) {
                Subscription entry = services.metadata().createEphemeral(directory + "/" + name, new byte[0]);
                if (!expectedEntries.contains(name)) {
                    entry.close();
                }
            }
            entries = services.metadata().listChildren(directory);
        }
        levelsByName = entries.stream()
                .collect(Collectors.toMap(
                        entry -> entry.substring(0, entry.lastIndexOf(LEVEL_SEPARATOR)),
                        entry -> Integer.parseInt(entry.substring(entry.lastIndexOf(LEVEL_SEPARATOR) + 1)),
                        Math::max));
    }

    /** Returns the {@code coordinators} with the lowest level. */
    List<NodeInfo> excludeFlagged(List<NodeInfo> coordinators) {
        Map<String, Integer> levels = levelsByName;
        ToIntFunction<NodeInfo> level = node -> levels.getOrDefault(node.getProcessName(), 0);
        int minimumLevel = coordinators.stream().mapToInt(level).min().orElse(0);
        return coordinators.stream()
                .filter(node -> level.applyAsInt(node) == minimumLevel)
                .toList();
    }
}

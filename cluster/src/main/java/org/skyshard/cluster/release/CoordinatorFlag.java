package org.skyshard.cluster.release;

import java.util.List;
import java.util.Set;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;

/** A condition that each coordinator reports about itself, so that the others take over its maintenance. Thread-safe. */
final class CoordinatorFlag {
    private final ReleaseServices services;
    private final String directory;
    private volatile Set<String> flaggedNames = Set.of();

    CoordinatorFlag(ReleaseServices services, String name) {
        this.services = services;
        directory = "/cluster/" + name;
    }

    /** Publishes this coordinator's value, and reads those of the others. */
    void updateFlag(boolean isSet) {
        String localName = services.localNode().getProcessName();
        flaggedNames = Set.copyOf(services.metadata().listChildren(directory));
        if (isSet != flaggedNames.contains(localName)) {
            Subscription entry = services.metadata().createEphemeral(directory + "/" + localName, new byte[0]);
            if (!isSet) {
                entry.close();
            }
            flaggedNames = Set.copyOf(services.metadata().listChildren(directory));
        }
    }

    /** Returns the {@code coordinators} whose flag is not set, or all if every flag is. */
    List<NodeInfo> excludeFlagged(List<NodeInfo> coordinators) {
        Set<String> names = flaggedNames;
        List<NodeInfo> others = coordinators.stream()
                .filter(node -> !names.contains(node.getProcessName()))
                .toList();
        return others.isEmpty() ? coordinators : others;
    }
}

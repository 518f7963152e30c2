package org.skyshard.cluster.registry;

import java.nio.charset.StandardCharsets;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;

/** The last process of each node that an operator has stopped, so that its work does not count the stop as a crash. */
public record PlannedShutdowns(MetadataStore metadata) {
    private static final String ROOT = "/cluster/planned-shutdowns";

    /** Call this before the node leaves the membership. */
    public void recordShutdown(NodeInfo node) {
        String path = ROOT + "/" + node.id();
        byte[] data = node.getProcessName().getBytes(StandardCharsets.UTF_8);
        metadata.commit(
                metadata.getValue(path).isEmpty()
                        ? new MetadataOperation.Create(path, data)
                        : new MetadataOperation.Update(path, data, MetadataOperation.ANY_VERSION));
    }

    /** {@code processName} is that of {@link NodeInfo#getProcessName}. */
    public boolean wasStopped(String processName) {
        return metadata.getValue(ROOT + "/" + processName.substring(0, processName.indexOf('@')))
                .filter(value -> new String(value.data(), StandardCharsets.UTF_8).equals(processName))
                .isPresent();
    }
}

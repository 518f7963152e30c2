package org.skyshard.exchange.task;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.partial.QueryScopes;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.skyshard.exchange.task.AdoptableTasks.Orphan;

/**
 * Ends the {@link AdoptableTasks} that have lost their call. A server cannot tell a cancellation from a broken connection, so a
 * task counts as cancelled if its owner's process is registered and answers. Any other runs for the duration of a lease, and
 * its partials stay until the job ends.
 */
final class OrphanMonitor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final AdoptableTasks tasks;
    private final QueryScopes scopes;
    private final Membership membership;
    private final RpcChannels channels;
    private final BackgroundTask ownerCheck = new BackgroundTask("orphan-owners", INTERVAL, this::removeCancelledTasks);

    /** It can wait for a quorum, which must not delay a cancellation. */
    private final BackgroundTask expiry =
            new BackgroundTask("orphan-expiry", Duration.ofSeconds(10), this::expireTasks);

    OrphanMonitor(AdoptableTasks tasks, QueryScopes scopes, Membership membership, RpcChannels channels) {
        this.tasks = tasks;
        this.scopes = scopes;
        this.membership = membership;
        this.channels = channels;
        ownerCheck.start();
        expiry.start();
    }

    void requestOwnerCheck() {
        ownerCheck.requestRun();
    }

    private void removeCancelledTasks() {
        tasks.listOrphans().stream()
                .collect(Collectors.groupingBy(orphan -> orphan.request().getOwner()))
                .forEach((owner, orphans) -> {
                    if (membership.getCoordinators().stream()
                            .anyMatch(node -> node.getProcessName().equals(owner) && probeNode(node))) {
                        orphans.forEach(tasks::removeOrphan);
                    }
                });
    }

    private boolean probeNode(NodeInfo node) {
        try {
            var _ = RpcErrors.invokeCall(
                    () -> TaskServiceGrpc.newBlockingStub(channels.getChannel(node, PriorityClass.BULK))
                            .withDeadlineAfter(INTERVAL)
                            .updateLeases(LeaseRequest.getDefaultInstance()));
            return true;
        } catch (SkyshardException _) {
            return false;
        }
    }

    private void expireTasks() {
        List<Orphan> orphans = tasks.listOrphans();
        if (orphans.isEmpty()) {
            return;
        }
        orphans.stream()
                .filter(orphan -> System.nanoTime() - orphan.detachNanos()
                        > scopes.getLeaseDuration().toNanos())
                .forEach(tasks::stopOrphan);
        Set<String> endedIds = scopes.selectEndedJobs(
                orphans.stream().map(OrphanMonitor::getJobId).distinct().toList());
        orphans.stream().filter(orphan -> endedIds.contains(getJobId(orphan))).forEach(tasks::removeOrphan);
    }

    private static String getJobId(Orphan orphan) {
        return orphan.request().getQuery().getId();
    }

    @Override
    public void close() {
        ownerCheck.close();
        expiry.close();
    }
}

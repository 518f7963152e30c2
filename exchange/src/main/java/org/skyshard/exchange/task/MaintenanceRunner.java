package org.skyshard.exchange.task;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.partial.PartialCopier;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.QueryScope;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;

/** Runs the {@link Maintenance} of a task. */
record MaintenanceRunner(RunningTask task, QueryScope scope, PartialFetcher fetcher) {
    PartialList maintainPartials() {
        Maintenance maintenance = task.getRequest().getMaintenance();
        PartialList.Builder results = PartialList.newBuilder();
        for (Partial partial : maintenance.getPartialsList()) {
            results.addPartials(
                    switch (maintenance.getKind()) {
                        case CHECK -> scope.selectIntactFiles(partial, _ -> task.checkCancelled());
                        case VERIFY ->
                            scope.selectIntactFiles(partial, file -> {
                                task.checkCancelled();
                                file.verifyFrames();
                            });
                        case COPY -> PartialCopier.copyPartial(scope, partial, fetcher, task::checkCancelled);
                        case UNRECOGNIZED ->
                            throw new SkyshardException(
                                    ErrorCode.UNAVAILABLE, "unknown maintenance kind " + maintenance.getKindValue());
                    });
        }
        return results.build();
    }
}

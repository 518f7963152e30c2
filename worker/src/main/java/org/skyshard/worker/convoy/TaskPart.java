package org.skyshard.worker.convoy;

import java.util.List;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.worker.schedule.ConvoyKey;
import org.skyshard.worker.schedule.ScanRequest;

/** The chunks that a task reads in one way. */
final class TaskPart extends ScanRequest {
    enum Kind {
        /** Executes the task's stage on all rows that its constraints allow. */
        ALL_ROWS,
        /** Executes one of its prefilters, in chunk reads that no other task shares. The chunk then moves to another part. */
        PREFILTER,
        /** Executes its stage on the rows that the prefilters have left, likewise unshared. */
        SELECTED_ROWS
    }

    final ScanTask task;
    final Kind kind;
    final ScanDemand demand;

    TaskPart(ScanTask task, Kind kind, ScanDemand demand, ConvoyKey key, List<ColumnCost> columns) {
        super(key, columns, System.nanoTime() - task.running.getRequest().getScanAgeNanos());
        this.task = task;
        this.kind = kind;
        this.demand = demand;
    }
}

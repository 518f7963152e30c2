package org.skyshard.coordinator.job;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.exchange.AdmissionQueue;

/** The scan slot of a job in phase EXECUTING while it is planned again, so that no queued job takes it. For one thread. */
final class SlotReservation implements AutoCloseable {
    private final QueryRunner runner;
    private AdmissionQueue.@Nullable Ticket ticket;

    SlotReservation(QueryRunner runner) {
        this.runner = runner;
    }

    void reserveIfExecuting(JobRecord record) {
        if (ticket == null && record.getPhase() == JobRecord.Phase.EXECUTING) {
            ticket = runner.reserveSlot(record.getUser());
        }
    }

    Optional<AdmissionQueue.Ticket> takeTicket() {
        Optional<AdmissionQueue.Ticket> taken = Optional.ofNullable(ticket);
        ticket = null;
        return taken;
    }

    @Override
    public void close() {
        takeTicket().ifPresent(AdmissionQueue.Ticket::close);
    }
}

package org.skyshard.coordinator.api;

/** The UWS phases that a job can have. */
public enum JobPhase {
    PENDING,
    QUEUED,
    EXECUTING,
    COMPLETED,
    ERROR,
    ABORTED;

    public boolean isFinal() {
        return this == COMPLETED || this == ERROR || this == ABORTED;
    }
}

package org.skyshard.testing.fault;

/**
 * What a client sent. Absent numbers are -1 and absent texts are empty.
 *
 * @param generation the release that the operation or the query names
 * @param tableName a personal table, whose rows come from the query {@code queryIndex}
 */
record Request(
        Request.Operation operation,
        int coordinatorIndex,
        int queryIndex,
        int generation,
        String jobId,
        String tableName,
        String idempotencyKey) {
    enum Operation {
        QUERY,
        SUBMIT,
        STATUS,
        ABORT,
        RESULT,
        LOAD,
        PUBLISH,
        DROP,
        CREATE_TABLE,
        /** Submits CREATE TABLE as a job, waits for its completion, and deletes the job. */
        CREATE_TABLE_BY_JOB,
        READ_TABLE,
        /** Reads a table through an outer join with the current release that keeps each row once. */
        JOIN_TABLE,
        DROP_TABLE,
        /** The operations of {@link RepeatLoad}, which sends each several times with one key. */
        REPEATED_SUBMIT,
        REPEATED_CREATE,
        REPEATED_DROP;

        boolean createsTable() {
            return this == CREATE_TABLE || this == CREATE_TABLE_BY_JOB;
        }

        boolean readsTable() {
            return this == READ_TABLE || this == JOIN_TABLE;
        }

        boolean usesTable() {
            return createsTable() || readsTable() || this == DROP_TABLE;
        }
    }

    Request(Operation operation, int coordinatorIndex, int queryIndex, int generation, String jobId) {
        this(operation, coordinatorIndex, queryIndex, generation, jobId, "");
    }

    Request(Operation operation, int coordinatorIndex, int queryIndex, int generation, String jobId, String tableName) {
        this(operation, coordinatorIndex, queryIndex, generation, jobId, tableName, "");
    }
}

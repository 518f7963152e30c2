package org.skyshard.testing.fault;

/**
 * What a client sent. Absent numbers are -1 and absent texts are empty.
 *
 * @param generation the release that the operation or the query names
 */
record Request(Request.Operation operation, int coordinatorIndex, int queryIndex, int generation, String jobId) {
    enum Operation {
        QUERY,
        SUBMIT,
        STATUS,
        ABORT,
        RESULT,
        LOAD,
        PUBLISH,
        DROP
    }
}

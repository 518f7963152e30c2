package org.skyshard.testing.fault;

/** A request and its reply, in monotonic microseconds since the run began. A lookup starts at its scheduled time. */
record Event(long startMicros, long endMicros, Request request, Reply reply) {
    Request.Operation getOperation() {
        return request.operation();
    }
}

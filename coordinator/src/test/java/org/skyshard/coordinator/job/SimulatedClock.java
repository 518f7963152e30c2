package org.skyshard.coordinator.job;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A single-threaded event queue in simulated milliseconds. */
final class SimulatedClock {
    private record Event(long millis, long sequence, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::sequence));
    private long millis;
    private long sequence;

    long getMillis() {
        return millis;
    }

    void schedule(long delayMillis, Runnable action) {
        events.add(new Event(millis + delayMillis, sequence++, action));
    }

    void runNextEvent() {
        Event event = events.remove();
        millis = event.millis();
        event.action().run();
    }
}

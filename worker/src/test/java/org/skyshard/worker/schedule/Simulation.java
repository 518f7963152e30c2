package org.skyshard.worker.schedule;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/** A clock, an event queue and a seeded random generator. */
final class Simulation {
    private record Event(long nanos, long sequence, Runnable action) {}

    final Random random;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private long nanos;
    private long sequence;

    Simulation(long seed) {
        random = new Random(seed);
    }

    long getNanos() {
        return nanos;
    }

    void runAfter(double delayNanos, Runnable action) {
        events.add(new Event(nanos + Math.round(delayNanos), sequence++, action));
    }

    void runUntilIdle() {
        for (Event event = events.poll(); event != null; event = events.poll()) {
            nanos = event.nanos;
            event.action.run();
        }
    }
}

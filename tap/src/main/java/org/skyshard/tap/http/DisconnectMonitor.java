package org.skyshard.tap.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.BackgroundTask;

/**
 * Interrupts blocked request threads whose clients have disconnected. HTTP/1.1 gives no notice while a handler runs,
 * so one thread polls their sockets; a call that returns between two polls costs no system call.
 */
public final class DisconnectMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();
    private final BackgroundTask timer = new BackgroundTask(
            "http-disconnect-monitor", POLL_INTERVAL, () -> registrations.forEach(Registration::pollConnection));

    public DisconnectMonitor() {
        timer.start();
    }

    /** Runs an action that neither reads the request nor touches the response. */
    public <T> T runWhileConnected(HttpCall call, Supplier<T> action) {
        Registration registration = new Registration(call);
        registrations.add(registration);
        try {
            return action.get();
        } finally {
            registration.stopPolling();
            registrations.remove(registration);
            Thread.interrupted();
        }
    }

    @Override
    public void close() {
        timer.close();
    }

    private static final class Registration {
        private final HttpCall call;
        private final Thread thread = Thread.currentThread();

        @GuardedBy("this")
        private boolean polling = true;

        Registration(HttpCall call) {
            this.call = call;
        }

        synchronized void pollConnection() {
            if (polling && call.isDisconnected()) {
                polling = false;
                thread.interrupt();
            }
        }

        synchronized void stopPolling() {
            polling = false;
        }
    }
}

package org.skyshard.cluster.metadata;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.common.SkyshardException;

/** Delivers the events of one persistent watch on its own thread. A failed delivery is repeated with the root path. */
final class SubtreeWatch implements Watcher {
    private final String rootPath;
    private final Consumer<String> listener;
    private final Consumer<Watcher> registrar;
    private final BackgroundTask deliveryTask;
    private final AtomicBoolean registrationNeeded = new AtomicBoolean();

    /** Guarded by itself. */
    private final Set<String> changedPaths = new LinkedHashSet<>();

    SubtreeWatch(String rootPath, Consumer<String> listener, Consumer<Watcher> registrar) {
        this.rootPath = rootPath;
        this.listener = listener;
        this.registrar = registrar;
        deliveryTask = new BackgroundTask("watch " + rootPath, Duration.ofHours(1), this::deliverEvents);
    }

    /** Registers the watch before returning if {@code connected}, and otherwise after the next connection. */
    void start(boolean connected) {
        try {
            if (connected) {
                registrar.accept(this);
            }
        } catch (SkyshardException _) {
            requestRegistration();
        }
        deliveryTask.start();
    }

    void requestRegistration() {
        registrationNeeded.set(true);
        deliveryTask.requestRun();
    }

    @Override
    public void process(WatchedEvent event) {
        if (event.getPath() != null) {
            synchronized (changedPaths) {
                changedPaths.add(event.getPath());
            }
            deliveryTask.requestRun();
        }
    }

    void close() {
        deliveryTask.close();
    }

    private void deliverEvents() {
        try {
            if (registrationNeeded.getAndSet(false)) {
                registrar.accept(this);
                listener.accept(rootPath);
            }
            List<String> paths;
            synchronized (changedPaths) {
                paths = List.copyOf(changedPaths);
                changedPaths.clear();
            }
            paths.forEach(listener);
        } catch (RuntimeException failure) {
            registrationNeeded.set(true);
            throw failure;
        }
    }
}

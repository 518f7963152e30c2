package org.skyshard.cluster;

import java.time.Duration;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.DataDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a disk on which a small synchronous write does not return. Operations such as a load's units have no deadline,
 * because their size is unknown, and would otherwise wait forever for a worker that still answers requests.
 */
final class DiskWatchdog implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
    private static final int PROBES_PER_TIMEOUT = 6;

    private final DataDirectory directory;
    private final Consumer<Boolean> hangListener;
    private final BackgroundTask prober;
    private final BackgroundTask monitor;
    private volatile boolean probeReturned;

    /** Used by the monitor's thread only. Counting intervals instead of time disregards a pause of the process. */
    private int silentIntervalCount;

    /** {@code hangListener} receives true when a write has taken {@code timeout}, and false when it has returned. */
    DiskWatchdog(DataDirectory directory, Duration timeout, Consumer<Boolean> hangListener) {
        this.directory = directory;
        this.hangListener = hangListener;
        prober = new BackgroundTask("disk-probe", timeout.dividedBy(PROBES_PER_TIMEOUT), this::writeProbe);
        monitor = new BackgroundTask("disk-watchdog", timeout.dividedBy(PROBES_PER_TIMEOUT), this::checkProbe);
        prober.start();
        monitor.start();
    }

    private void writeProbe() {
        directory.writeProbe();
        directory.readProbe();
        probeReturned = true;
    }

    /** Logs only after the listener has run, because the log may be on the same disk. */
    private void checkProbe() {
        boolean wasHung = silentIntervalCount >= PROBES_PER_TIMEOUT;
        silentIntervalCount = probeReturned ? 0 : silentIntervalCount + 1;
        probeReturned = false;
        boolean hung = silentIntervalCount >= PROBES_PER_TIMEOUT;
        if (hung != wasHung) {
            hangListener.accept(hung);
            LOG.warn(
                    hung
                            ? "a write to {} has exceeded disk.timeout; a node without another disk leaves the membership"
                            : "a write to {} has returned",
                    directory.getPath());
        }
    }

    @Override
    public void close() {
        monitor.close();
        prober.close();
    }
}

package org.skyshard.cluster.replica;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of a replica on this worker, and what is known of its contents. Thread-safe. */
final class ReplicaFile {
    enum State {
        /** It matched its checksum when it was stored, still has its size, and has failed no read since. */
        VERIFIED,
        /** It failed a read or was not stored by this process, and awaits a comparison with its checksum. */
        SUSPECT,
        DAMAGED,
        /** It is absent or has the wrong size. */
        MISSING
    }

    /** An empty file with this suffix marks a damaged or unreadable file, whose size would make it count as verified after a restart. */
    static final String MARKER_SUFFIX = ".damaged";

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFile.class);

    private final LocalFileStore store;
    private final FileInfo info;
    private volatile State state;

    /** Whether this process has seen the file, and has not deleted it since. */
    private volatile boolean wasStored;

    private volatile @Nullable Long surplusSinceNanos;

    /** Whether this process has compared the file with the checksum in its manifest. Guarded by {@code this}. */
    private boolean wasChecksummed;

    /** Guarded by {@code this}. */
    private boolean hasMarker;

    ReplicaFile(LocalFileStore store, FileInfo info) {
        this.store = store;
        this.info = info;
        state = store.hasExpectedSize(info) ? State.VERIFIED : State.MISSING;
        wasStored = isVerified();
        if (wasStored && store.getUnmarkedDamage().containsFile(info.name())) {
            state = State.SUSPECT;
        }
    }

    /** Returns the name of the file that a marker belongs to, and any other name unchanged. */
    static String removeMarkerSuffix(String name) {
        return name.endsWith(MARKER_SUFFIX) ? name.substring(0, name.length() - MARKER_SUFFIX.length()) : name;
    }

    FileInfo getInfo() {
        return info;
    }

    State getState() {
        return state;
    }

    boolean isVerified() {
        return state == State.VERIFIED;
    }

    /** Returns whether the file was stored here, and is damaged or missing now. */
    boolean isLost() {
        return wasStored && (state == State.DAMAGED || state == State.MISSING);
    }

    /** Starts the deletion delay again. */
    void resetSurplusTime() {
        surplusSinceNanos = System.nanoTime();
    }

    /** Starts the deletion delay, unless another release has started it. */
    synchronized void startSurplusTime() {
        if (surplusSinceNanos == null) {
            resetSurplusTime();
        }
    }

    boolean isSurplusFor(Duration duration) {
        Long sinceNanos = surplusSinceNanos;
        return sinceNanos != null && System.nanoTime() - sinceNanos >= duration.toNanos();
    }

    void recordDeletion() {
        wasStored = false;
        checkSize();
    }

    /** Holds no lock during the disk call, which may never return. A concurrent change of the state repeats that call. */
    void checkSize() {
        State previous;
        do {
            previous = state;
        } while (!recordSize(previous, store.hasExpectedSize(info)));
    }

    private synchronized boolean recordSize(State expectedState, boolean hasExpectedSize) {
        if (state != expectedState) {
            return false;
        }
        if (!hasExpectedSize) {
            state = State.MISSING;
        } else if (state == State.MISSING) {
            wasStored = true;
            state = State.SUSPECT;
        }
        return true;
    }

    /** Reads the whole file, and returns whether it matches its checksum. */
    boolean verifyChecksum(IoClass ioClass, IntConsumer throttle) {
        State previous = state;
        boolean wasPresent = store.hasExpectedSize(info);
        AtomicBoolean hasReadError = new AtomicBoolean();
        boolean intact = store.isIntact(info, ioClass, throttle, () -> hasReadError.set(true));
        // A file on an absent disk may return intact, and only a missing one is checked again then.
        boolean isMissing = !intact && !(wasPresent && store.hasExpectedSize(info));
        synchronized (this) {
            // Otherwise the file was replaced or reported during the read.
            if (state == previous && isMissing) {
                state = State.MISSING;
            } else if (state == previous) {
                // A read error may be transient, and a DAMAGED file is not read again.
                State failureState = hasReadError.get() ? State.SUSPECT : State.DAMAGED;
                state = intact ? State.VERIFIED : failureState;
                wasChecksummed = true;
                updateMarker();
            }
        }
        return intact;
    }

    /** Returns whether the file counted as verified. */
    synchronized boolean markSuspect() {
        boolean wasVerified = isVerified();
        if (wasVerified) {
            state = State.SUSPECT;
        }
        return wasVerified;
    }

    synchronized void markVerified() {
        wasChecksummed = true;
        wasStored = true;
        state = State.VERIFIED;
        updateMarker();
    }

    /** Makes the file suspect unless this process has checksummed it, and returns whether that checksum is pending. */
    synchronized boolean requestChecksum() {
        if (!wasChecksummed) {
            var _ = markSuspect();
        }
        return !wasChecksummed && state == State.SUSPECT;
    }

    /** Records that an earlier process has left a marker. */
    synchronized void adoptMarker() {
        hasMarker = true;
        var _ = markSuspect();
    }

    private void updateMarker() {
        boolean needsMarker = !isVerified();
        try {
            if (needsMarker && !hasMarker) {
                store.writeFile(info.name() + MARKER_SUFFIX, new byte[0]);
            } else if (!needsMarker && hasMarker) {
                store.deleteByPrefix(info.name() + MARKER_SUFFIX);
            }
            hasMarker = needsMarker;
        } catch (SkyshardException failure) {
            LOG.warn("cannot update the damage marker of {}: {}", info.name(), failure.getMessage());
        }
        if (needsMarker && !hasMarker) {
            store.getUnmarkedDamage().addFile(info.name());
        } else {
            store.getUnmarkedDamage().removeFile(info.name());
        }
    }
}

package org.skyshard.coordinator.job;

import java.util.List;
import java.util.concurrent.Semaphore;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.proto.FileReferenceMessage;

/** Bounds the memory of the uploads that a coordinator's jobs have loaded. Further jobs wait in phase QUEUED. Thread-safe. */
final class UploadBudget {
    /** Smaller uploads never wait. */
    private static final int UNIT_BYTES = 64 << 10;

    /** Loading holds the file, the parsed message and the batches at once. */
    private static final int COPY_COUNT = 3;

    private final int unitCount;

    /** Not fair, so that a small upload can pass a large one that waits. */
    private final Semaphore units;

    UploadBudget(long limitBytes) {
        unitCount = Math.toIntExact(limitBytes / UNIT_BYTES);
        units = new Semaphore(unitCount);
    }

    /** Blocks until the uploads fit. One job reserves at most three quarters of the budget, however large its uploads are. */
    Subscription reserveUploads(List<FileReferenceMessage> uploads) throws InterruptedException {
        long bytes = COPY_COUNT
                * uploads.stream().mapToLong(FileReferenceMessage::getSizeBytes).sum();
        int count = Math.clamp(bytes / UNIT_BYTES, 0, unitCount * 3 / 4);
        units.acquire(count);
        return () -> units.release(count);
    }
}

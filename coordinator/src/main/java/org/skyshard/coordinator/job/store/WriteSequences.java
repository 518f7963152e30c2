package org.skyshard.coordinator.job.store;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.coordinator.protocol.JobRecord;

/**
 * Fences the writers of a job's uploads and result parts. A writer opens a sequence number in the record, and puts it in its file
 * names. Once the number is closed, the writer cannot commit, so those of its files that the record lacks are garbage.
 */
public final class WriteSequences {
    /** The number of a file whose name has none. It is never closed. */
    public static final long NONE = 0;

    /** The number of a submission's uploads, which the commit that replaces its placeholder closes. */
    public static final long SUBMISSION = 1;

    private WriteSequences() {}

    /** The new number is the record's {@code last_write_sequence}. */
    public static void openSequence(JobRecord.Builder record) {
        long sequence = record.getLastWriteSequence() + 1;
        record.setLastWriteSequence(sequence).addOpenWriteSequences(sequence);
    }

    /** Returns whether {@code sequence} was open. */
    public static boolean closeSequence(JobRecord.Builder record, long sequence) {
        List<Long> sequences = new ArrayList<>(record.getOpenWriteSequencesList());
        boolean wasOpen = sequences.removeIf(open -> open == sequence);
        record.clearOpenWriteSequences().addAllOpenWriteSequences(sequences);
        return wasOpen;
    }

    static boolean isClosed(JobRecord record, long sequence) {
        return sequence != NONE
                && sequence <= record.getLastWriteSequence()
                && !record.getOpenWriteSequencesList().contains(sequence);
    }
}

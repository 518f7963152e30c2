package org.skyshard.coordinator.job.store;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.coordinator.protocol.JobRecord;

/** The rules for which files a job needs, given a record that is not deleted or is still pinned. Immutable. */
public final class FileRetention {
    public enum State {
        /** Needed until the job is deleted or repaired. */
        RETAINED,
        /** Needed, or being written, until the job advances. */
        PENDING,
        /** The record refers to the file, but names only other holders. */
        SURPLUS,
        /** Neither this version of the record nor a later one can refer to the file. */
        OBSOLETE
    }

    private final JobRecord record;
    private final Map<String, FileReferenceMessage> referencesByName = new HashMap<>();

    /** {@code references} is the result of {@link JobFiles#listFiles} for {@code record}. */
    public FileRetention(JobRecord record, List<FileReferenceMessage> references) {
        this.record = record;
        Iterables.concat(references, record.getAttachmentsMap().values())
                .forEach(file -> referencesByName.put(file.getName(), file));
    }

    public JobRecord getRecord() {
        return record;
    }

    /** Returns the reference of a file in state SURPLUS. */
    public FileReferenceMessage getReference(String name) {
        return Objects.requireNonNull(referencesByName.get(name), name);
    }

    public State classifyFile(String name, String workerId) {
        return classifyFile(name, workerId, false);
    }

    /** With {@code retainsCheckpoint}, the last checkpoint outlasts the job's end; see {@link PreviewRetention}. */
    public State classifyFile(String name, String workerId, boolean retainsCheckpoint) {
        boolean isPending = record.getPhase() == JobRecord.Phase.PENDING;
        boolean hasEnded = !isPending && !JobStore.isActive(record);
        FileReferenceMessage reference = referencesByName.get(name);
        if (reference != null) {
            if (!reference.getHolderIdsList().contains(workerId)) {
                return State.SURPLUS;
            }
            return hasEnded ? State.RETAINED : State.PENDING;
        }
        String kind = JobFiles.parseKind(name);
        long sequence = JobFiles.parseSequence(name);
        boolean isObsolete;
        if (kind.equals(JobFiles.CHECKPOINT_DIRECTORY)) {
            isObsolete = (hasEnded && !retainsCheckpoint) || isReplacedCheckpoint(sequence);
        } else if (kind.equals(JobFiles.UPLOAD_DIRECTORY)) {
            isObsolete = !isPending || WriteSequences.isClosed(record, sequence);
        } else if (kind.startsWith(JobFiles.RESULT_DIRECTORY_PREFIX)) {
            isObsolete = hasEnded || WriteSequences.isClosed(record, sequence);
        } else if (kind.equals(JobFiles.RETENTION_DIRECTORY)) {
            return sequence < record.getRetentionMarkerTime() ? State.OBSOLETE : State.RETAINED;
        } else {
            // A metadata backup may refer to a replaced payload, and an attachment may be committed at any time.
            return State.RETAINED;
        }
        return isObsolete ? State.OBSOLETE : State.PENDING;
    }

    private boolean isReplacedCheckpoint(long sequence) {
        return sequence != WriteSequences.NONE
                && sequence < JobFiles.parseSequence(record.getCheckpoint().getName())
                && !record.getSegmentSequencesList().contains(sequence);
    }
}

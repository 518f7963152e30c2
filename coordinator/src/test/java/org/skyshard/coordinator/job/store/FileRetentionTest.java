package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.coordinator.job.store.FileRetention.State;
import org.skyshard.coordinator.protocol.JobRecord;

class FileRetentionTest {
    private final JobRecord.Builder record = JobRecord.newBuilder();
    private final List<FileReferenceMessage> references = new ArrayList<>();

    private State classifyFile(String name) {
        return new FileRetention(record.build(), references).classifyFile(name, "worker");
    }

    private static String createName(String kind, long sequence) {
        return JobFiles.createName("job", kind, sequence);
    }

    private static FileReferenceMessage createReference(String name, String holderId) {
        return FileReferenceMessage.newBuilder()
                .setName(name)
                .addHolderIds(holderId)
                .build();
    }

    @Test
    void keepsUploadsWhoseWritersCanCommit() {
        assertThat(classifyFile(createName("upload", WriteSequences.SUBMISSION)))
                .isEqualTo(State.PENDING);
        WriteSequences.openSequence(record);
        WriteSequences.openSequence(record);
        assertThat(WriteSequences.closeSequence(record, 2)).isTrue();
        assertThat(WriteSequences.closeSequence(record, 2)).isFalse();
        assertThat(LongStream.range(0, 4).mapToObj(sequence -> classifyFile(createName("upload", sequence))))
                .containsExactly(State.PENDING, State.PENDING, State.OBSOLETE, State.PENDING);
        record.setPhase(JobRecord.Phase.QUEUED);
        assertThat(classifyFile(createName("upload", 1))).isEqualTo(State.OBSOLETE);
    }

    @Test
    void keepsTheSegmentsOfTheCheckpointAndLaterCheckpoints() {
        record.setPhase(JobRecord.Phase.EXECUTING)
                .setCheckpoint(createReference(createName("checkpoints", 3), "worker"))
                .addSegmentSequences(1);
        assertThat(LongStream.rangeClosed(1, 4).mapToObj(sequence -> classifyFile(createName("checkpoints", sequence))))
                .containsExactly(State.PENDING, State.OBSOLETE, State.PENDING, State.PENDING);
        record.setCheckpoint(createReference(JobFiles.createName("job", "checkpoints"), "worker"));
        assertThat(classifyFile(createName("checkpoints", 2))).isEqualTo(State.PENDING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoints", "result-1"})
    void keepsFilesWithoutASequenceUntilTheJobEnds(String kind) {
        String name = JobFiles.createName("job", kind);
        record.setPhase(JobRecord.Phase.EXECUTING)
                .setLastWriteSequence(9)
                .setCheckpoint(createReference(createName("checkpoints", 9), "worker"));
        assertThat(classifyFile(name)).isEqualTo(State.PENDING);
        assertThat(classifyFile(createName(kind, 8))).isEqualTo(State.OBSOLETE);
        record.setPhase(JobRecord.Phase.ABORTED);
        assertThat(classifyFile(name)).isEqualTo(State.OBSOLETE);
    }

    @Test
    void keepsReferencedFilesAndReplacedPayloads() {
        record.setPhase(JobRecord.Phase.COMPLETED).setLastWriteSequence(1);
        references.add(createReference(createName("result-1", 1), "worker"));
        references.add(createReference(createName("upload", 1), "other"));
        assertThat(references).map(file -> classifyFile(file.getName())).containsExactly(State.RETAINED, State.SURPLUS);
        assertThat(classifyFile(JobFiles.createName("job", "payload"))).isEqualTo(State.RETAINED);
    }
}

package org.skyshard.coordinator.job;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.RepairOutcome;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.Payload;

/** One check and repair of the files that a record refers to. A file that cannot be repaired delays no other. For one thread. */
final class RecordRepair {
    private static final int CONCURRENT_FILE_COUNT = 8;

    private final JobFiles files;
    private final Set<String> suspectNames;
    private final List<RepairOutcome> outcomes = new ArrayList<>();
    private final Set<String> replacedHolderIds = new TreeSet<>();
    private final JobRecord repairedRecord;
    private boolean hasUnknownFiles;

    /** Runs the repair, which reads only the files in {@code suspectNames} and those with a missing replica. */
    RecordRepair(JobFiles files, JobRecord record, Set<String> suspectNames) {
        this.files = files;
        this.suspectNames = suspectNames;
        JobRecord.Builder repaired = record.toBuilder();
        repaired.setRequest(repairPayload(
                record.getRequest(),
                () -> files.readRequest(record),
                request -> request.toBuilder()
                        .clearUploads()
                        .addAllUploads(repairFiles(request.getUploadsList()))
                        .build(),
                request -> files.writePayload(record.getId(), request)));
        if (record.hasResult()) {
            repaired.setResult(repairPayload(
                    record.getResult(),
                    () -> files.readResult(record),
                    result -> result.toBuilder()
                            .clearParts()
                            .addAllParts(repairFiles(result.getPartsList()))
                            .build(),
                    result -> files.writeResult(
                            record.getId(),
                            result,
                            record.getResult().hasFile()
                                    || !record.getTableName().isEmpty())));
        }
        repairedRecord = repaired.build();
    }

    /** Returns the record with the new references. */
    JobRecord getRecord() {
        return repairedRecord;
    }

    /** Returns the workers that have a replica that {@link #getRecord} no longer names. */
    Set<String> getReplacedHolderIds() {
        return replacedHolderIds;
    }

    /** Returns the workers on which a replica was missing or damaged, although the file was not lost. */
    Set<String> listDamagedHolders() {
        return streamRetainedFiles()
                .flatMap(outcome -> outcome.damagedHolderIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the holders of the files that are not lost. */
    Set<String> listRetainedHolders() {
        return streamRetainedFiles()
                .flatMap(outcome -> outcome.reference().holderIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the files that have the given state after the repair. */
    Set<String> listFileNames(ReplicaState state) {
        return outcomes.stream()
                .filter(outcome -> outcome.state() == state)
                .map(outcome -> outcome.reference().file().name())
                .collect(Collectors.toSet());
    }

    boolean hasLostFiles() {
        return outcomes.stream().anyMatch(outcome -> outcome.state() == ReplicaState.LOST);
    }

    /** Returns whether every file is safe or lost, so that nothing is left to repair. */
    boolean isComplete() {
        return !hasUnknownFiles && streamRetainedFiles().allMatch(outcome -> outcome.state() == ReplicaState.SAFE);
    }

    private Stream<RepairOutcome> streamRetainedFiles() {
        return outcomes.stream().filter(outcome -> outcome.state() != ReplicaState.LOST);
    }

    /** A payload whose files get other holders is written again under a new name. */
    private <T> Payload repairPayload(
            Payload payload, Supplier<T> reader, UnaryOperator<T> repair, Function<T, Payload> writer) {
        T message;
        try {
            message = reader.get();
        } catch (SkyshardException e) {
            if (!payload.hasFile() || !e.getCode().isRetryable()) {
                throw e;
            }
            RepairOutcome outcome = maintainFile(payload.getFile(), true);
            hasUnknownFiles |= outcome.state() != ReplicaState.LOST;
            return payload.toBuilder()
                    .setFile(recordOutcome(payload.getFile(), outcome))
                    .build();
        }
        T repaired = repair.apply(message);
        Payload current = payload;
        if (!repaired.equals(message)) {
            replacedHolderIds.addAll(payload.getFile().getHolderIdsList());
            current = writer.apply(repaired);
        }
        return current.hasFile()
                ? current.toBuilder()
                        .setFile(repairFiles(List.of(current.getFile())).getFirst())
                        .build()
                : current;
    }

    private List<FileReferenceMessage> repairFiles(List<FileReferenceMessage> references) {
        List<RepairOutcome> results = references.stream()
                .gather(Gatherers.mapConcurrent(
                        CONCURRENT_FILE_COUNT, file -> maintainFile(file, suspectNames.contains(file.getName()))))
                .toList();
        return Streams.zip(references.stream(), results.stream(), this::recordOutcome)
                .toList();
    }

    private RepairOutcome maintainFile(FileReferenceMessage file, boolean verifyChecksums) {
        return files.getReplicatedFiles()
                .maintainFile(FileReference.fromMessage(file), files.getReplicaCount(), verifyChecksums);
    }

    private FileReferenceMessage recordOutcome(FileReferenceMessage file, RepairOutcome outcome) {
        outcomes.add(outcome);
        file.getHolderIdsList().stream()
                .filter(id -> !outcome.reference().holderIds().contains(id))
                .forEach(replacedHolderIds::add);
        return outcome.reference().toMessage();
    }
}

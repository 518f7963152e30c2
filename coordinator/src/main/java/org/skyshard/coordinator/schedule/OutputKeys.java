package org.skyshard.coordinator.schedule;

import com.google.common.graph.Traverser;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stages;

/** Hashes everything on which the output of a chunk depends. Tasks of different owners with equal keys can replace each other. */
final class OutputKeys {
    private OutputKeys() {}

    static ByteString computeKey(QuerySpecification query, StageExecution stage) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putUnencodedChars(query.key().getId() + query.getSource(stage).manifestHashes())
                .putBytes(query.plan().toByteArray())
                .putInt(stage.id);
        query.getSource(stage).resultJobIds().forEach(hasher::putUnencodedChars);
        for (StageExecution producer :
                Traverser.<StageExecution>forGraph(consumer -> consumer.inputs).breadthFirst(stage.inputs)) {
            hasher.putLong(producer.consumedChecksum);
            // A table that the owner supplies, such as one of TAP_SCHEMA, can differ when the next owner reads it
            // again.
            if (Stages.hasScan(producer.stage, Scan.Source.ATTACHED)) {
                producer.getOutput().forEach(partial -> hasher.putUnencodedChars(partial.getName()));
            }
        }
        return ByteString.copyFrom(hasher.hash().asBytes());
    }
}

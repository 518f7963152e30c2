# LOSS3: a repair deleted a pinned table

- **Found by.** An independent model-run test of the metadata and job stores.
- **Symptom.** A `DROP TABLE` during a repair deleted all 18 replicas of a table that a queued job had pinned, and the job failed.
- **Cause.** `JobRepairer` deleted the job's directory itself when its commit found a tombstone or no record, without a check of
  the pins or a write barrier. A dropped table that was still pinned was neither repaired nor counted by a drain.
- **Fix.** Only `JobRemover.removeJob` deletes a job's directory, after a tombstone and a check of the pins. A missing record
  counts only after a write barrier. A pinned tombstone is indexed, repaired and drained like a live job.
- **Cost.** One metadata read when a tombstone is indexed.
- **Test.** `ReplicaSafetyTest.keepsAndMovesPinnedResultThatIsDeletedDuringItsRepair`.

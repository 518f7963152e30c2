# FAIL5 and K28: surplus replicas and uncommitted parts stayed

- **Found by.** An independent model-run test of the metadata and job stores. K28 is from the project's own records.
- **Symptom.** After three restarts, every file of a table was on all five workers. Parts of attempts that did not commit stayed
  until the job expired.
- **Cause.** Replaced holders were only noted in the record, for the job's deletion.
- **Fix.** `SurplusFileDeleter` lists the files of an ended job on its former holders, and on all workers if it has recently ended
  and may have had several attempts. After `repair.deletion_delay` it deletes unreferenced parts, and replicas whose recorded
  holders have just matched their checksums. A backup may name deleted replicas, so a repair that finds no intact holder asks all
  workers. The remainder is in k28-files-on-absent-worker.md.
- **Cost.** One new RPC. The recorded replicas are read once before a deletion.
- **Test.** `ReplicaSafetyTest.deletesReplacedReplicasAndUncommittedParts`,
  `ReplicatedFilesTest.findsFileThatHasMovedSinceItsReferenceWasSaved`.

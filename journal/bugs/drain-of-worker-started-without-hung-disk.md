# A drain confirms a worker that started without its hung disk (refuted)

- **Found by.** An independent model-run test of the fix of HANG12, before the drain learned of failed disks.
- **Suspicion.** A worker that starts while its extra disk hangs omits the disk, so the files on it might count as lost, and the drain might succeed.
- **Run.** Both holders of eight tables started during the hang. Health reported none as lost, and both drains waited. After the disk's return and a restart
  both succeeded, and all tables were readable without the two workers.
- **Test.** `ReplicaRepairTest.countsFileAsLostOnlyIfItsHolderHasAllItsDisks`.

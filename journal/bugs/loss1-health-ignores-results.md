# LOSS1: `cluster health` ignored results and personal tables

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** Replacing three disks in turn, each after health had succeeded, lost 78 of 100 personal tables.
- **Cause.** The report covered only releases. A sweep repaired 1,500 jobs one at a time and then paused for 15 s. A repair that
  restored nothing counted as a verification, one unavailable file discarded the repair of the job's others, and reported damage
  was forgotten after one failed repair (part of K16).
- **Fix.** `ReplicaPolicy` defines a safe replica set for health, drain, repair, staging and writes. Health asks each coordinator
  for the state of its share after a sweep that began after the request, and which also checks a sample of verified jobs. Each
  file is repaired on its own and has an outcome; a damaged holder leaves the record, and a reported file is checksummed until it
  is safe. Sweeps handle 16 jobs at a time, and repeat without a pause while a backlog shrinks.
- **Cost.** Health takes up to 10 s longer. It fails during a drain, until a new coordinator has verified its share, and for lost
  results unless `--ignore-lost` is given. One new RPC; coordinators of earlier versions lack it, so the command then checks all
  jobs itself.
- **Test.** `ReplicaSafetyTest.healthSucceedsOnlyAfterResultsAndTablesAreRestored`,
  `ReplicatedFilesTest.reportsRepairThatRestoresNothing`.

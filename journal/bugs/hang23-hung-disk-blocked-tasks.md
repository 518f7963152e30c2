# HANG23: one hung disk of two blocked jobs, or the whole worker

- **Found by:** an independent model-run stress test.
- **Symptom:** Jobs never ended while the worker had other queries. If queries with files on the disk ended, the worker answered nothing and stayed registered.
- **Cause:** A task reported the node's progress, and nothing failed it when the disk was marked. The release of a lease deleted files on a carrier of virtual threads.
- **Fix:** On a worker with several disks, writes of partial results, spill files and replicas run on a second thread, which `HungDisks` abandons when the disk is marked. Scan threads and permits are then free.
  A read cannot be abandoned, since it would later fill a reused buffer, so `TaskExecutor` also fails all tasks at that moment. A task that runs a unit or seals a partial reports only its own progress.
  The RPC methods that access a disk run on platform threads.
- **Cost:** One thread hand-off for each write on a worker with several disks; its time was not measured. Tasks that did not use the hung disk move once too.
  A thread that is blocked in a read stays blocked, and the worker then counts as one with hung scans.
- **Tests:** `HungDisksTest`, `BlockedTaskTest`.

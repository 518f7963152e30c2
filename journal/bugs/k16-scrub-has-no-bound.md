# K16: the time until the scrub read a file had no bound

- **Found by.** The project's own records, and a model's reading of both scrubs.
- **Symptom.** With the defaults, the scrubs read the files of all releases and jobs, except [pinned dropped tables](audit-skips-pinned-dropped-table.md).
  But a pass over 6 TB takes eight days, and each restart of the worker began a new one in a random order.
- **Cause.** The pass's progress was only in memory.
- **Fix.** A worker reads its files in the cyclic order of their names, and stores its position in `skyshard-scrub-cursor` every minute and when it stops.
- **Physical limit.** Damage can happen right after any read, so only the time until the next can be bounded. docs/guarantees.md gives that bound.
  The pass over results, which takes a day for each 90 GB on a worker, still starts again after a restart.
- **Cost.** One small write each minute.
- **Test.** `ReplicaRepairTest.scrubsEveryFileAlthoughRestartsInterruptEachPass`.

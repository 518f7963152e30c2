# One collector for the files of jobs

**Problem.** Seventeen calls in the coordinator deleted job files, one for each failure path, and each depended on a process that
survived long enough to make it. FAIL38 was the remainder: a coordinator that stopped just after a hedged write forgot the slow worker.
To find leftovers, a coordinator also listed the directory of each job that had run for a second, unless it was known to be clean, on every worker.

**Design.** Only a worker knows which files it has, so it reports them (`JobFileCollector`), and any coordinator compares them with the
records (`JobFileClassifier`, `FileRetention`). The cost follows the pairs of a job and a worker that has a file of it. The collector persists
only [a receipt](bugs/old-metadata-disks-delete-job-files.md). These options were compared by reasoning, not by measurement:

| question | rejected | chosen |
| --- | --- | --- |
| Who reads the records? | Workers: each would parse records and lists of parts, and one that did not know a new field would delete what it refers to. | Coordinators. One of the previous release answers UNIMPLEMENTED, which deletes nothing. |
| Is an unlisted file still being written? | A grace period: a paused coordinator outlasts any, and would then commit a deleted file. | Fencing. A file's name has a sequence number that the record opens and closes (`WriteSequences`), in commits that existed already. |
| Was a job without a record deleted, or lost by a restore? | Tombstones that wait for all workers: jobs times workers. Comparing the job's creation time with the restore's: depends on clocks. | The last 32 bits of a job's ID are a hash of the rest and of a token that each recovery replaces (`StoreGeneration`). 64 bits stay random, and clients never see the token. |
| How does a worker learn that a repair has replaced it? | A message, which an absent worker misses. A pass after each reconnection: 3 million reads after an election. | A continuous pass at a rate that is fixed for the whole cluster. |

Every verdict but one is final, so a worker may pause between the answer and the deletion. A surplus replica can be adopted by a repair; the
adoption goes through the worker, and restarts the delay.

**What remains.** `JobRemover` still deletes a job's directory on its recorded holders, because a tombstone needs their confirmation. For a
recently active job of an earlier generation it asks all live workers. An unlisted file of such a job stays if its worker is down from before the job's end until after its
deletion. Uploads of an update whose coordinator crashed stay until the job starts or is deleted. Garbage now lasts seconds to minutes instead of milliseconds.

**Tests.** `JobFileCollectionTest` (with a forced start and a restore), `JobFileCollectorTest`, `FileRetentionTest`.

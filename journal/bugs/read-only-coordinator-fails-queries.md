# A coordinator with a read-only disk failed queries and uploads

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A query on a personal table of 90,000 rows got 503, a job ended in ERROR after 290 s, and an upload got 400.

**Cause.** Output and uploads stayed in memory only if the disk lacked free bytes.

**Fix.** They also do if it cannot be written. An upload that fits in neither gets 503 and the cause.

**Cost.** None. As with a full disk, a stage that must spill on that coordinator fails.

**Tests.** `PartialDirectoriesTest.keepsACoordinatorsOutputInMemoryIfItCannotCreateAFile`, `SyncQueryTest.namesItsOwnDiskIfItCannotStoreAnUpload`.

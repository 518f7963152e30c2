# K7 and K12: a coordinator's full disk failed queries on personal tables

**Found by** the project's fault test (seed 9702).

**How it showed.** With a coordinator's disk full, reading a personal table of 70,000 rows failed with `RESOURCE_EXHAUSTED` after minutes of retries.

**Cause.** Small personal tables and uploads are in a coordinator's memory, so their stages run there. Output beyond the inline limit of about 1 MiB went to a file on its disk.

**Fix.** While a coordinator's disk has less room than a query's memory share, its partial files stay in memory, reserved from that share. Output that fits
neither fails with an error that says so. Workers are unchanged, since another replica takes their work. On real processes with a full 16 MiB file system, four queries on such a table
(all rows, sorted, joined by ID and by position) were each run synchronously and as a job: none answered within 20 s before, and all eight were right afterwards.

**Cost.** Such files do not outlast the coordinator's process; their stage then runs again.

**K12 is a physical limit.** An upload must be somewhere while it is received. One that fits neither the full disk nor a sixteenth of the heap is refused with status 503 and the cause, and nothing is lost.

**Test.** `PartialDirectoriesTest.keepsACoordinatorsOutputInMemoryWhileItsDiskIsFull`.

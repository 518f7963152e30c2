# One user's uploads filled the disks' reserves

- **Found by.** An independent model-run test of the core.
- **Symptom.** Uploads of pending jobs were accepted until no byte was free. No other user's job completed then, not even a `DROP TABLE`.
- **Cause.** Uploads and long requests could use all of `disk.reserved_bytes`, and stay for days.
- **Fix.** They may use only the repair reserve, so that they are still accepted while scans fill the disks. Beyond it the submission fails with 503 and the cause.
- **Limit.** No quota counts uploads, so one user can still take the space of large results and of repair; `max_stored_jobs` bounds that.
- **Cost.** One new field. A worker of an earlier version refuses an upload when it would refuse a result.
- **Test.** `ReplicatedFilesTest.leavesReservedBytesToOtherFilesThanRequests`.
